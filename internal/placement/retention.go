package placement

import (
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Retentions are in milliseconds.
const (
	// KeepForever is the Cluster.Retention of a cluster in which nothing expires.
	KeepForever = model.Forever
	// NoRetentionFlag is the Node.Retention of a node that was started without one.
	NoRetentionFlag = -1

	defaultRetention = 90 * model.Day
)

// RetentionFlag returns the retention that a node was started with, if any.
func (n Node) RetentionFlag() (_ int64, given bool) {
	if n.Retention == 0 {
		return KeepForever, true
	}
	return n.Retention, n.Retention != NoRetentionFlag
}

// KeptFor returns the retention. Until one is recorded, it is the longest that any member asks for.
func (c *Cluster) KeptFor() int64 {
	if c.Retention != 0 {
		return c.Retention
	}
	var longest int64
	for _, n := range c.Nodes {
		if flag, given := n.RetentionFlag(); given {
			longest = max(longest, flag)
		}
	}
	if longest == 0 {
		return defaultRetention
	}
	return longest
}

// NoteRetentionFlags returns the cluster with its retention recorded and its members' flags brought
// up to date, or nil if nothing changes. A flag can only lengthen the retention, and only when it is
// new, so one that was left in a unit file does not undo a confirmed change at each restart.
func (c *Cluster) NoteRetentionFlags(flags map[string]int64) *Cluster {
	next, changed := c.Clone(), c.Retention == 0
	next.Retention = c.KeptFor()
	for i := range next.Nodes {
		n := &next.Nodes[i]
		if flag, reported := flags[n.Name]; reported && flag != n.Retention {
			n.Retention, changed = flag, true
			if asked, given := n.RetentionFlag(); given {
				next.Retention = max(next.Retention, asked)
			}
		}
	}
	if !changed {
		return nil
	}
	return next
}

// SpellRetention writes a retention as the flag takes it.
func SpellRetention(retention int64) string {
	if retention == KeepForever {
		return "forever"
	}
	return wire.Duration(retention).String()
}

// ParseRetention reads what SpellRetention writes.
func ParseRetention(text string) (int64, error) {
	if text == "forever" {
		return KeepForever, nil
	}
	d, err := wire.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%.60q is not a retention: write a duration such as 90d, or forever", text)
	}
	if d < wire.Day {
		return 0, fmt.Errorf("a retention of %v is under a day, and only whole days are dropped: "+
			"m means minutes, so write six months as 183d", d)
	}
	return int64(d), nil
}

// AgreedHorizon returns the oldest day to keep, given the times that the holders which answered are
// sure have passed. A majority of all holders must have passed the time.
func (c *Cluster) AgreedHorizon(clocks []int64) int64 { return c.AgreedHorizonFor(c.KeptFor(), clocks) }

// AgreedHorizonFor is AgreedHorizon for another retention than the cluster's.
func (c *Cluster) AgreedHorizonFor(retention int64, clocks []int64) int64 {
	majority := len(c.Holders())/2 + 1
	if len(clocks) < majority || retention == KeepForever {
		return NoHorizon
	}
	oldest := slices.Sorted(slices.Values(clocks))[len(clocks)-majority] - retention - model.Day
	if oldest < model.Day {
		return NoHorizon
	}
	return model.Floor(oldest, model.Day)
}

// NoHorizon is the horizon of a cluster in which nothing has expired.
const NoHorizon = math.MinInt64
