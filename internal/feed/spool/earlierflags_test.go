package spool_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// upgrading is a spool that is started again and again, in virtual time.
type upgrading struct {
	site
	link feedtest.Link
	cfg  spool.Config
}

func playUpgrade(t *testing.T, ownMachine bool, story func(*upgrading)) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		cluster := nodetest.StartInMemory(t, 3)
		u := &upgrading{site: site{T: t, cluster: cluster, archive: cluster.Client()}, cfg: config(t.TempDir(), ownMachine)}
		u.link.Via, u.cfg.Log = cluster.Transport, feedtest.Log(t)
		story(u)
	})
}

// run takes three readings under some flags, and returns the slot of the second.
func (u *upgrading) run(site, gpu string, hasLink bool) (slot int64) {
	if u.cfg.Site, u.cfg.Labels = site, nil; gpu != "" {
		u.cfg.Labels = map[string]string{"gpu": gpu}
	}
	u.link.Down.Store(!hasLink)
	f := feedtest.Forward(u, u.cfg, u.link.Client(u, u.cluster.URLs()))
	defer f.Stop()
	for range 3 {
		slot = model.Floor(time.Now().UnixMilli(), period) + period
		time.Sleep(time.Until(time.UnixMilli(slot + 1)))
		u.take(f, "n1", slot+1)
	}
	if hasLink {
		f.Drained()
	}
	return slot - period
}

// runEarlier is run for an earlier release, without a link.
func (u *upgrading) runEarlier(site, gpu string) int64 {
	slot := u.run(site, gpu, false)
	if err := spool.ForgetSpells(u.cfg); err != nil {
		u.Fatal(err)
	}
	return slot
}

var errDoesNotCount = errors.New("the reading does not count there")

func (u *upgrading) counts(slot int64, match string) error {
	a, err := u.archive.Query(u.Context(), client.Query{Metric: "jobs", Match: match, From: slot, To: slot + period})
	if client.HasCode(err, client.CodeNoMatch) || err == nil && (a.Stored != 1 || !a.Complete) {
		return errDoesNotCount
	}
	return err
}

func TestTheFlagsOfAnUpgradeDoNotDescribeTheBacklog(t *testing.T) {
	t.Parallel()
	for _, was := range [][2]string{{"ayr", "t4"}, {"ayr", ""}, {"troon", "l4"}, {"ayr", "l4"}} {
		for _, ownMachine := range []bool{true, false} {
			playUpgrade(t, ownMachine, func(u *upgrading) {
				before := u.runEarlier(was[0], was[1])
				after := u.run("ayr", "l4", false)
				u.run("ayr", "l4", true)
				if err := errors.Join(u.counts(before, `{site="`+was[0]+`"}`), u.counts(after, `{site="ayr",gpu="l4"}`)); err != nil {
					u.Errorf("after %q: %v", was, err)
				}
				if err := u.counts(before, `{gpu="l4",machine="n1"}`); was[1] == "l4" && err != nil || was[1] != "l4" && !client.HasCode(err, client.CodeExpired) {
					u.Errorf("asking by label about the time of %q gives %v", was, err)
				}
			})
		}
	}
}

func TestOpenAnEarlierReleaseDoesNotDateItsFlags(t *testing.T) {
	t.Parallel()
	playUpgrade(t, true, func(u *upgrading) {
		u.run("ayr", "t4", true)
		slot := u.runEarlier("ayr", "l4")
		u.run("ayr", "l4", true)
		knowntest.Open(u.T, errDoesNotCount.Error(), u.counts(slot, `{gpu="l4"}`))
	})
}
