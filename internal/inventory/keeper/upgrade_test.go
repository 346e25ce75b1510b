package keeper

import (
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAnUpgradeWaitsForAWordOnThePausesOfAnExpiredTerm(t *testing.T) {
	t.Parallel()
	c := formed(t, 3, func(cfg *Config) { cfg.features = featureRange{placement.OldestFeatures, placement.CheckedFeatures} })
	now := c.node("n1").now()
	_, err := c.node("n1").Declare(t.Context(), wire.Declaration{Backdate: true, Machines: []wire.Machine{{
		Name: "m", Term: 2, Site: "ayr", Start: new(now - 9*model.Day), Since: new(now - model.Day),
		Streams: map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: wire.Minute}},
	}}})
	if err != nil {
		t.Fatal(err)
	}
	c.adjust = nil
	for _, name := range c.running() {
		c.kill(name)
		c.start(name)
		c.awaitReady(name)
	}
	c.await("the leader has asked", func() bool {
		return slices.ContainsFunc(c.running(), func(name string) bool {
			l := c.node(name).leader.Load()
			return l != nil && l.askedForPauses.Load()
		})
	})
	n := c.node("n2")
	if warnings := strings.Join(n.Warnings(), "\n"); n.Current().Features != placement.CheckedFeatures || !strings.Contains(warnings, "lacuna upgrade --trust-pauses") {
		t.Fatalf("with set %d, the warnings are %q", n.Current().Features, warnings)
	}
	if err := n.EndUpgrade(t.Context(), wire.DoubtPauses); err != nil {
		t.Fatal(err)
	}
	s := n.Current()
	if stream := s.Machine("m").Streams[0]; s.Features != placement.ToldFeatures || !stream.Doubts(model.Span{From: stream.Start, To: now + model.Day}) {
		t.Errorf("with set %d, it doubts %v", s.Features, stream.Doubted())
	}
	if err := n.EndUpgrade(t.Context(), wire.TrustPauses); !wire.HasCode(err, wire.CodeConflict) {
		t.Errorf("a second word: got %v", err)
	}
}
