package keeper

import "cmp"

// Time returns the cluster's time in Unix milliseconds, unless that is in doubt.
func (k *Keeper) Time() (int64, error) { return k.now(), cmp.Or(k.doubt(), k.futureHorizon()) }
