package replica

import "time"

// Lags returns how far the quicker and the slower peer are behind this node, each on the shard where
// that is furthest. Only peers that are present count.
func (set *Set) Lags() (quicker, slower time.Duration) {
	q, s := set.engine.Lags()
	return time.Duration(q) * tick, time.Duration(s) * tick
}
