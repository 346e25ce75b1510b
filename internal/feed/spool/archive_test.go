package spool_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

func newSite(t *testing.T) site {
	cluster := nodetest.Start(t, 3)
	return site{t, cluster, cluster.Client(), model.Floor(time.Now().UnixMilli(), period)}
}

func (s site) backUp() *bytes.Buffer {
	var file bytes.Buffer
	if _, err := backup.Write(s.Context(), s.archive, &file, func(_, _ int64) {}); err != nil {
		s.Fatal(err)
	}
	return &file
}

func (s site) restore(file *bytes.Buffer) {
	if _, err := backup.Restore(s.Context(), s.archive, file, func(_, _ int64) {}); err != nil {
		s.Fatal(err)
	}
}

// startOf returns a machine's start. An agent declares one before its first reading if the archive's time has reached it a period late.
func (s site) startOf(machine string) int64 {
	listing, err := s.archive.Machines(s.Context(), client.MatchMachines(machine))
	if err != nil || len(listing.Machines) == 0 {
		s.Fatalf("got %+v, %v", listing, err)
	}
	return *listing.Machines[0].Start
}

// expectWait checks that a spool has said that it waits, and has declared nothing.
func (s site) expectWait() {
	s.Helper()
	waittest.Eventually(s, "word that the spool waits", func() bool {
		cluster, err := s.archive.CurrentCluster(s.Context())
		return err == nil && len(cluster.Waits) == 1 && cluster.Waits[0].Site == "ayr"
	})
	if listing, err := s.archive.Machines(s.Context(), ""); err != nil || len(listing.Machines) > 0 {
		s.Errorf("got %+v, %v", listing, err)
	}
}

func downgrade(t *testing.T, cfg spool.Config, latest client.Machine) {
	cfg.Site, cfg.Log = "ayr", feedtest.Log(t)
	if err := spool.Downgrade(cfg, latest); err != nil {
		t.Fatal(err)
	}
}

func TestASpoolDeclaresNothingInAnotherArchiveUntilItIsTold(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a running agent", "a restarted agent", "a relay", "no restore", "an upgraded agent"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost, next := newSite(t), newSite(t)
			var link feedtest.Link
			cfg, from := config(t.TempDir(), name != "a relay"), lost.began-8*period
			f := feedtest.Forward(t, cfg, link.Client(t, lost.cluster.URLs()))
			lost.take(f, "n1", from)
			f.Drained()
			file, start := lost.backUp(), lost.startOf("n1")
			if name == "an upgraded agent" {
				f.Stop()
				downgrade(t, cfg, client.Machine{Name: "n1"})
			}
			if name == "a restarted agent" || name == "an upgraded agent" {
				f.Stop()
				f = feedtest.Forward(t, cfg, next.archive)
			}
			link.Redirect(next.cluster.URL(0))
			next.take(f, "n1", from+period)
			next.take(f, "new", from+period)
			next.expectWait()
			if name == "no restore" {
				feedtest.NoRestore(t, next.archive, feedtest.ArchiveID(t, lost.archive))
			} else {
				next.restore(file)
			}
			f.Drained()
			for _, machine := range []string{"n1", "new"} {
				if held := feedtest.Held(t, next.archive, machine, "jobs", from+period, from+2*period); held.Stored != 1 {
					t.Errorf("got %+v", held)
				}
			}
			got := next.startOf("n1")
			if got > from || got != start && name != "no restore" {
				t.Errorf("the machine starts at %d, and in the backup at %d. Its first reading is at %d", got, start, from)
			}
		})
	}
}

func TestLabelsAreInDoubtAfterARestoreUntilTheSpoolHasSpoken(t *testing.T) {
	t.Parallel()
	for name, isAgent := range map[string]bool{"an agent": true, "a relay": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost, next, cfg := newSite(t), newSite(t), config(t.TempDir(), isAgent)
			f := feedtest.Forward(t, cfg, lost.archive)
			lost.take(f, "n1", lost.began-8*period)
			f.Drained()
			f.Stop()
			next.restore(lost.backUp())
			all := []client.Span{{To: client.MaxTime}}
			if _, err := next.archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{}, Confirmed: all}); err != nil {
				t.Fatal(err)
			}
			isRefused := func(to int64, match string, by ...string) bool {
				_, err := next.archive.Query(t.Context(), client.Query{Metric: "jobs", Over: "sum", From: to - period, To: to, Match: match, By: by})
				return client.HasCode(err, client.CodeExpired)
			}
			soon := time.Now().UnixMilli() + period
			if !isRefused(soon, `gpu="l4"`) || !isRefused(soon, "", "gpu") {
				t.Error("labels are trusted")
			}
			if isRefused(soon, "", "site", "machine") || isRefused(soon, `site!="ayr"`, "gpu") || isRefused(lost.began, "", "gpu") {
				t.Error("the doubt is too wide")
			}
			next.take(feedtest.Forward(t, cfg, next.archive), map[bool]string{true: "n1", false: "another"}[isAgent], lost.began-period)
			waittest.Eventually(t, "the doubt ends", func() bool { return !isRefused(soon, "", "gpu") })
			next.restore(lost.backUp())
			if cluster, err := next.archive.CurrentCluster(t.Context()); err != nil || cluster.Unheard != 0 {
				t.Errorf("a later backup leaves %+v, %v", cluster, err)
			}
		})
	}
}
