package keeper

import (
	"slices"
	"sync"
	"time"
)

// Clocks that differ by less than this count as equal.
const clockTolerance = 100

// clock tells the time by the median of the members' clocks, so that one wrong clock cannot make
// a source start in the past.
type clock struct {
	local   func() time.Time
	offsets sync.Map // node → how many milliseconds its clock is ahead of ours
}

// heard notes a peer's clock, read during a call that began at the local time sent.
func (c *clock) heard(node string, theirs int64, sent time.Time) {
	earliest, latest := sent.UnixMilli()-clockTolerance, c.local().UnixMilli()+clockTolerance
	c.offsets.Store(node, theirs-min(max(theirs, earliest), latest))
}

// now returns Unix milliseconds.
func (c *clock) now(members []string) int64 {
	offsets := []int64{0}
	for _, name := range members {
		if offset, ok := c.offsets.Load(name); ok {
			offsets = append(offsets, offset.(int64))
		}
	}
	slices.Sort(offsets)
	return c.local().UnixMilli() + offsets[len(offsets)/2]
}

func (k *Keeper) now() int64 { return k.clock.now(k.Current().Names()) }
