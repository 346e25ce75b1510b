package keeper

import (
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
)

func TestEveryNodeKnowsOfAnAdminTokenThatOneOfThemHas(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		old, renewed := [32]byte{1}, [32]byte{2}
		var holder atomic.Value
		c := formed(t, 3, func(cfg *Config) {
			name := cfg.Name
			cfg.FirstAdmin = func() *inventory.Token {
				if holder.Load() == name {
					return &inventory.Token{Name: "renewed", Hash: renewed, Role: inventory.Admin}
				}
				return &inventory.Token{Name: "old", Hash: old, Role: inventory.Admin}
			}
		})
		for _, has := range c.running() {
			holder.Store(has)
			for _, name := range c.running() {
				c.await(name+" knows of the token of "+has, func() bool { return c.node(name).IsFirstAdmin(t.Context(), renewed) })
				if c.node(name).IsFirstAdmin(t.Context(), [32]byte{3}) {
					t.Errorf("%s expects a token that no node has", name)
				}
			}
		}
	})
}
