package keeper

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

func TestARemovalBeforeKeysWereRecordedStillRevokesTheSharedOne(t *testing.T) {
	t.Parallel()
	for _, removed := range []bool{false, true} {
		waittest.InVirtualTime(t, func(t *testing.T) {
			upgraded := false
			c := formed(t, 4, func(cfg *Config) {
				cfg.Key = func() placement.Key { return placement.SharedKey }
				if !upgraded {
					cfg.features = featureRange{placement.CheckedFeatures, placement.CheckedFeatures}
				}
			})
			names := c.running()
			if removed {
				c.await("n4 leaves", func() bool { return c.node("n1").SetState(t.Context(), "n4", placement.Leaving) == nil })
				c.await("n4 has left", func() bool { return len(c.node("n1").Current().Nodes) == 3 })
				c.kill("n4")
				names = c.running()
			}
			upgraded = true
			c.restartAll(names...)
			c.await("the upgrade ends", func() bool { return c.node("n1").Current().Features == placement.NewestFeatures })
			if err := c.node("n1").Current().CheckKey("stranger", placement.SharedKey); removed != (err != nil) {
				t.Errorf("after a removal (%v), a stranger with the shared key gets %v", removed, err)
			}
		})
	}
}
