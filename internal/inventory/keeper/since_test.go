package keeper

import (
	"context"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

// withAnAgent returns a node, and a context with a write token for the site.
func withAnAgent(t *testing.T) (*Keeper, context.Context) {
	n := formed(t, 3, nil).node("n1")
	token := inventory.Token{Name: "agent", Hash: [32]byte{1}, Role: inventory.Write, Sites: []string{"ayr"}}
	if err := n.AddToken(t.Context(), token); err != nil {
		t.Fatal(err)
	}
	return n.Keeper, WithToken(t.Context(), token.Hash)
}

func TestATermFarAheadIsRefused(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		n, agent := withAnAgent(t)
		for name, c := range map[string]struct {
			by            context.Context
			ahead         time.Duration
			isNew, refuse bool
		}{
			"soon":           {agent, 9 * time.Minute, false, false},
			"in a time zone": {agent, time.Hour, false, true},
			"a new name":     {agent, time.Hour, true, true},
			"planned":        {t.Context(), 30 * 24 * time.Hour, false, false},
			"next year":      {t.Context(), 365 * 24 * time.Hour, false, true},
		} {
			d := declaration(name)
			if !c.isNew {
				if _, err := n.Declare(agent, d); err != nil {
					t.Fatal(err)
				}
			}
			d.Machines[0].Term, d.Machines[0].Since = 2, new(time.Now().Add(c.ahead).UnixMilli())
			if _, err := n.Declare(c.by, d); c.refuse != wire.HasCode(err, wire.CodeFuture) || !c.refuse && err != nil {
				t.Errorf("%s: got %v", name, err)
			}
			if _, err := n.Declare(agent, d); !c.refuse && err != nil {
				t.Errorf("%s, as it is listed: got %v", name, err)
			}
		}
	})
}
