package keeper

import (
	"cmp"
	"time"
)

// Time returns the cluster's time in Unix milliseconds, unless that is in doubt.
func (k *Keeper) Time() (int64, error) { return k.now(), cmp.Or(k.doubt(), k.futureHorizon()) }

// Now returns what "now" means in a question: the cluster's time or, while that is in doubt, this node's clock.
func (k *Keeper) Now() time.Time {
	if k.doubt() != nil {
		return k.cfg.Now()
	}
	return time.UnixMilli(k.now())
}

// Later returns the later of Now and the cluster's time. They differ only while that is in doubt.
func (k *Keeper) Later() time.Time { return time.UnixMilli(max(k.Now().UnixMilli(), k.now())) }
