package raftgroup

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

func TestALostLeaderIsReplacedWithoutTheLibrarysTimers(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		change := reign.group.cfg.Ledger.Current().Next()
		change.Cluster = reign.group.cfg.Ledger.Current().Clone()
		change.Cluster.Features, change.Metrics = placement.ToldFeatures, []string{"before"}
		c.must(reign.Commit(change))
		c.awaitMetrics("before")
		for _, g := range c.groups {
			r := g.running.Load()
			config := r.ReloadableConfig()
			config.HeartbeatTimeout, config.ElectionTimeout = time.Hour, time.Hour
			if g != reign.group {
				c.must(r.ReloadConfig(config))
			}
		}
		c.stop(reign.group.name)
		c.commit(c.lead(), "after")
		c.awaitMetrics("before", "after")
	})
}

func TestOnlyTheBestOfAMajorityStandsEarly(t *testing.T) {
	voters, short, long := []string{"a", "b", "c", "d", "e"}, position{Term: 2, Last: entryID{2, 7}}, position{Term: 2, Last: entryID{2, 8}}
	for _, c := range []struct {
		heard map[string]position
		want  string
	}{
		{map[string]position{"b": short, "c": short, "d": short}, "b"},
		{map[string]position{"b": short, "c": long, "d": long}, "c"},
		{map[string]position{"b": short, "c": short, "d": {}, "e": {}}, ""},
		{map[string]position{"a": {}, "b": short, "c": short, "d": short}, ""},
	} {
		if got := successor("a", voters, c.heard); got != c.want {
			t.Errorf("%v: got %q", c, got)
		}
	}
}
