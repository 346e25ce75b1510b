package relay

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

func TestSamplesFromAFastClockAreKeptAndDoNotCount(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sender, relay, nodes, interval time.Duration
		retracted, cutOff              bool
	}{
		"a sender that is minutes ahead": {sender: 5 * time.Minute, retracted: true},
		"over an interval ahead":         {sender: 25 * time.Second, interval: 5 * time.Second, retracted: true},
		"ordinary skew":                  {sender: 20 * time.Second},
		"a relay that is behind":         {relay: -4 * time.Minute},
		"nodes that are behind":          {nodes: -4 * time.Minute},

		"a sender that is ahead, without a link": {sender: 5 * time.Minute, retracted: true, cutOff: true},
		"ordinary skew, without a link":          {sender: 20 * time.Second, cutOff: true},
		"a relay that is behind, without a link": {sender: 4 * time.Minute, nodes: 4 * time.Minute, cutOff: true},
		"nodes that are behind, without a link":  {nodes: -4 * time.Minute, cutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Now = func() time.Time { return time.Now().Add(c.nodes) } })
			s := &site{t: t, cluster: cluster, dir: t.TempDir(), spool: spool.Config{Site: "ayr"}, ahead: c.relay}
			s.flags = func(cfg *Config) { cfg.Interval = cmp.Or(client.Duration(c.interval.Milliseconds()), cfg.Interval) }
			s.link.Down.Store(c.cutOff)
			s.start()
			waittest.Eventually(t, "the archive's time", func() (known bool) {
				return c.cutOff || s.Update(func(tx *spool.Tx) { _, known = tx.ArchiveTime() }) == nil && known
			})
			scrape, at := s.series(0, ""), time.Now().Add(c.sender).UnixMilli()
			scrape.Samples = []prompb.Sample{{Timestamp: at, Value: 8}}
			if s.send(scrape); c.cutOff {
				s.restart("")
				s.link.Down.Store(false)
			}
			s.Drained()
			if held := feedtest.Held(t, cluster.Client(), t.Name(), "load", at, at+1); !c.retracted && held.Stored != 1 {
				t.Errorf("the sample does not count: %+v", held.Report)
			}
			listing, err := cluster.Client().Machines(t.Context(), "")
			if err != nil {
				t.Fatal(err)
			}
			m := listing.Machines[0]
			covers := func(span client.Span) bool { return span.From <= at && at < span.To }
			if slices.ContainsFunc(m.Retracted["load"], covers) != c.retracted {
				t.Errorf("the sample of %d has the retractions %v", at, m.Retracted)
			}
			if c.retracted {
				s.awaitHole(at - c.sender.Milliseconds()/2) // the machine ran before the time that it gave
			}
		})
	}
}
