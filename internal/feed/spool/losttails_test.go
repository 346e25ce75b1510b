package spool_test

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestALostTailStaysAHoleWhileItsMachineWaitsForTerms(t *testing.T) {
	t.Parallel()
	r := newRecovery(t, false, true)
	r.link.RefusesBackdating.Store(true)
	tail := client.Stream{Period: period, Waiting: r.at(1), Start: r.at(2), End: r.at(2), Target: &client.Target{Profile: []client.Rule{{Metric: "y"}}}}
	r.amend(client.Machine{Streams: map[string]client.Stream{"target/node" + wire.UncountedInfix + "0123abcd": tail}})
	r.relabel(2, 2, "a100")
	r.relabel(3, 3, "l4")
	r.relists(2)
	r.cutOff(3)
	r.lose(r.vouch)
	expectHoleOf := func(match string) {
		waittest.Eventually(t, "a hole of just "+match, func() bool {
			q := client.Query{Metric: "y", From: *r.at(1), To: *r.at(2), Partial: true}
			all, err := r.archive.Query(t.Context(), q)
			q.Match = match
			own, ownErr := r.archive.Query(t.Context(), q)
			return err == nil && ownErr == nil && all.Missing > 0 && all.Missing == own.Missing
		})
	}
	expectHoleOf(`{machine!="n1"}`)
	r.applyLostTerms()
	r.Stop()
	r.Forwarder = feedtest.Forward(r, r.cfg, r.producer)
	expectHoleOf(`{machine="n1"}`)
}
