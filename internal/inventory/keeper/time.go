package keeper

// Time returns the cluster's time in Unix milliseconds, unless that is in doubt.
func (k *Keeper) Time() (int64, error) { return k.now(), k.ClockTrouble() }
