package keeper

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

func TestAnEarlyInventoryIsConvertedBeforeAnyAnswerThoughANodeStaysDown(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		early := func(cfg *Config) { cfg.features = featureRange{placement.FirstFeatures, placement.FirstFeatures} }
		c := formed(t, 3, early)
		c.declare("n1", "m")
		c.kill("n3")
		c.await("both others know that its vote is gone", func() bool {
			return !slices.ContainsFunc(c.running(), func(name string) bool {
				n := c.node(name)
				return len(n.Current().Voters) != 2 || n.Durable() < n.Current().Revision
			})
		})
		c.kill("n1")
		c.kill("n2")
		c.adjust = nil
		for _, n := range []*testNode{c.start("n1"), c.start("n2")} {
			if err := n.Await(t.Context()); err != nil || n.Current().Features != placement.OldestFeatures {
				t.Fatalf("it takes requests with set %d: %v", n.Current().Features, err)
			}
		}
		c.knows("n2", "m")

		c.adjust = early
		c.start("n3")
		c.awaitRefusal("n1", "n3", "stop all nodes, upgrade them")
		c.kill("n3")
		c.adjust = nil
		c.start("n3")
		c.await("the newest set is on", func() bool { return c.node("n3").Current().Features == placement.NewestFeatures })
	})
}
