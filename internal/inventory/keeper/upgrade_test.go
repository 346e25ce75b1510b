package keeper

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// restartAll stops some nodes and then starts them all, as an upgrade from an early release takes.
func (c *cluster) restartAll(names ...string) {
	for _, name := range names {
		c.kill(name)
	}
	for _, name := range names {
		c.start(name)
	}
	for _, name := range names {
		c.awaitReady(name)
	}
}

func TestAnUpgradeDoubtsThePausesAfterAnExpiredTermUntilItIsTold(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, func(cfg *Config) { cfg.features = featureRange{placement.CheckedFeatures, placement.CheckedFeatures} })
		now := c.node("n1").now()
		_, err := c.node("n1").Declare(t.Context(), wire.Declaration{Backdate: true, Machines: []wire.Machine{{
			Name: "m", Term: 2, Site: "ayr", Start: new(now - 9*model.Day), Since: new(now - model.Day),
			Streams: map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: wire.Minute}},
		}}})
		if err != nil {
			t.Fatal(err)
		}
		c.adjust = nil
		c.restartAll(c.running()...)
		n := c.node("n2")
		c.await("the upgrade has ended", func() bool { return n.Current().Features == placement.NewestFeatures })
		state := func() (doubts, warns bool) {
			s, err := n.Refresh(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			stream := s.Machine("m").Streams[0]
			return stream.Doubts(model.Span{From: stream.Start, To: now + model.Day}),
				strings.Contains(strings.Join(n.Warnings(), "\n"), "lacuna upgrade --trust-pauses")
		}
		if doubts, warns := state(); !doubts || !warns {
			t.Fatalf("before a word: doubts %v, warns %v", doubts, warns)
		}
		for _, word := range []wire.Pauses{wire.TrustPauses, wire.TrustPauses, wire.DoubtPauses} { // only the first counts
			if err := n.EndUpgrade(t.Context(), word); err != nil {
				t.Fatal(err)
			}
			if doubts, warns := state(); doubts || warns {
				t.Errorf("after %q: doubts %v, warns %v", word, doubts, warns)
			}
		}
	})
}
