package keeper

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestARevokedTokenChangesNothing(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		leader := c.node(c.leader())
		away := c.node(c.others(leader.cfg.Name)[0])
		token := inventory.Token{Name: "thief", Hash: [32]byte{1}, Role: inventory.Admin}
		other := inventory.Token{Name: "owner", Hash: [32]byte{2}, Role: inventory.Admin}
		if err := errors.Join(leader.AddToken(t.Context(), token), leader.AddToken(t.Context(), other)); err != nil {
			t.Fatal(err)
		}
		if _, err := away.Leased(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.freeze(away.cfg.Name)
		if err := leader.RevokeToken(t.Context(), token.Name); err != nil {
			t.Fatal(err)
		}
		brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if _, err := away.Leased(brief); err == nil {
			t.Error("a node that missed the revocation still trusts its tokens")
		}
		c.thaw(away.cfg.Name)

		ctx := WithToken(t.Context(), token.Hash)
		_, declaring := leader.Declare(ctx, declaration("a"))
		for what, err := range map[string]error{
			"declaring":  declaring,
			"a token":    leader.AddToken(ctx, inventory.Token{Name: "new", Hash: [32]byte{3}, Role: inventory.Admin}),
			"revoking":   leader.RevokeToken(ctx, other.Name),
			"a node":     leader.SetState(ctx, "n1", placement.Active),
			"shortening": leader.SetRetention(ctx, model.Day, true),
		} {
			if !wire.HasCode(err, wire.CodeUnauthorized) {
				t.Errorf("%s: got %v", what, err)
			}
		}
	})
}

func TestAStartFarAheadIsRefused(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		n, agent := withAnAgent(t)
		for name, c := range map[string]struct {
			by               context.Context
			ahead            time.Duration
			backdate, refuse bool
		}{
			"soon":           {agent, 9 * time.Minute, false, false},
			"in a time zone": {agent, time.Hour, false, true},
			"planned":        {t.Context(), 30 * 24 * time.Hour, false, false},
			"next year":      {t.Context(), 365 * 24 * time.Hour, false, true},
			"on purpose":     {t.Context(), 365 * 24 * time.Hour, true, false},
		} {
			d := declaration(name)
			d.Machines[0].Start, d.Backdate = new(time.Now().Add(c.ahead).UnixMilli()), c.backdate
			if _, err := n.Declare(c.by, d); c.refuse != wire.HasCode(err, wire.CodeFuture) || !c.refuse && err != nil {
				t.Errorf("%s: got %v", name, err)
			}
		}
	})
}

// BenchmarkKnowingATokenIsCurrent compares the lease with a barrier for each write.
func BenchmarkKnowingATokenIsCurrent(b *testing.B) {
	n := formed(b, 6, func(cfg *Config) { cfg.Logger = nil }).node("n1")
	for name, know := range map[string]func(context.Context) (*inventory.Snapshot, error){"lease": n.Leased, "barrier": n.Refresh} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := know(b.Context()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
