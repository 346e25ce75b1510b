package spool_test

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// The stream load takes over from a target in a planned term, and its first reading under a new label comes after that has got its stand-in.
func TestAStreamOfAPlannedTermGetsItsMachinesStandIn(t *testing.T) {
	t.Parallel()
	playUpgrade(t, false, func(u *upgrading) {
		begins := u.run("ayr", "t4", true) + 12*period
		series := &client.Target{Labels: map[string]string{}, Profile: []client.Rule{{Pattern: "load.*"}}}
		_, err := u.archive.Declare(u.Context(), client.Declaration{Machines: []client.Machine{
			{Name: "n1", Term: 1, Streams: map[string]client.Stream{"target/x": {Period: period, Hold: period, Start: new(begins - 10*period), End: &begins, Target: series}}},
			{Name: "n1", Term: 2, Since: &begins, Streams: map[string]client.Stream{"load": {Period: period, Hold: period}}},
			{Name: "n1", Term: 3, Since: new(begins + 40*period)},
		}})
		if err != nil {
			u.Fatal(err)
		}
		u.cfg.Labels = map[string]string{"gpu": "l4"}
		f := feedtest.Forward(u, u.cfg, u.link.Client(u, u.cluster.URLs()))
		use := func(at int64, metric string, takes bool) {
			time.Sleep(time.Until(time.UnixMilli(at + 1)))
			if err := f.Update(func(tx *spool.Tx) {
				if target, _ := tx.Source("n1", "target/x", period); at < begins {
					tx.Define(target, spool.NewTarget(series.Labels, series.Profile))
				}
				source, _ := tx.Source("n1", metric, period)
				if source.Broken {
					tx.Restart(source, at)
				}
				if takes && tx.Take(source, at, 5) != nil {
					u.Error("the slot is used")
				}
			}); err != nil {
				u.Fatal(err)
			}
		}
		use(begins-8*period, "load", false)
		use(begins-4*period, "jobs", true)
		f.Drained()
		at := begins + 20*period
		use(at, "load", true)
		f.Drained()
		a, err := u.archive.Query(u.Context(), client.Query{Metric: "load", Match: `{gpu="l4"}`, From: at, To: at + period})
		if err != nil || a.Stored != 1 {
			u.Errorf("got %+v, %v", a, err)
		}
	})
}
