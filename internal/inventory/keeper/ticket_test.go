package keeper

import (
	"context"
	"errors"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func ticketed(t *testing.T, n *testNode) context.Context {
	t.Helper()
	ticket, err := n.NewTicket(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return WithTicket(t.Context(), ticket)
}

func TestACopyOfARequestHasTheVerdictOfTheFirst(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		n, bg := c.node("n1"), t.Context()
		accepted := ticketed(t, n)
		err := errors.Join(n.SetRetention(accepted, 200*model.Day, true), n.SetRetention(bg, 300*model.Day, true),
			c.node("n2").SetRetention(accepted, 200*model.Day, true))
		if got := c.node("n2").Current().KeptFor(); err != nil || got != 300*model.Day {
			t.Errorf("after a copy of an accepted request, the retention is %d days; %v", got/model.Day, err)
		}
		if err := n.SetRetention(accepted, 400*model.Day, true); !wire.HasCode(err, wire.CodeConflict) {
			t.Errorf("another request with the same ticket: %v", err)
		}

		refused := ticketed(t, n)
		if err := n.SetState(refused, "n3", placement.Leaving); !wire.HasCode(err, wire.CodeConflict) {
			t.Fatalf("removing one of three nodes: %v", err)
		}
		c.start("n4")
		c.awaitReady("n4")
		if err := n.SetState(refused, "n3", placement.Leaving); !wire.HasCode(err, wire.CodeConflict) {
			t.Errorf("a copy of a refused request: %v", err)
		}
	})
}

func TestANodeWithoutAMajorityLeavesNoShorteningBehind(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		n := c.node(c.leader())
		others, ctx := c.others(n.cfg.Name), ticketed(t, n)
		for _, name := range others {
			c.kill(name)
		}
		if err := n.SetRetention(ctx, 2*model.Day, true); !wire.HasCode(err, wire.CodeUnavailable) {
			t.Errorf("got %v", err)
		}
		for _, name := range others {
			c.start(name)
		}
		c.awaitReady(others...)
		if got := c.node(c.leader()).Current().KeptFor(); got != placement.KeepForever {
			t.Errorf("the refused retention of %d days has taken effect", got/model.Day)
		}
	})
}

func TestAChangeThatMayYetBeCommittedIsNotRefused(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var c *cluster
		c = formed(t, 3, func(cfg *Config) {
			cfg.SaveEnds = func(_ context.Context, _ *inventory.Snapshot, ends []model.Fact) ([]error, error) {
				for _, name := range c.others(cfg.Name) { // just before the last commit
					c.freeze(name)
				}
				return make([]error, len(ends)), nil
			}
		})
		c.declare("n1", "a")
		n := c.node(c.leader())
		_, err := n.Declare(t.Context(), wire.Declaration{Machines: []wire.Machine{{Name: "a", End: new(n.now() + model.Hour)}}})
		if !wire.HasCode(err, wire.CodeUnknownOutcome) {
			t.Errorf("got %v", err)
		}
	})
}
