package keeper

// Time returns the time by the members' clocks, in Unix milliseconds.
func (k *Keeper) Time() int64 { return k.now() }
