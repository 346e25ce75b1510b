package inventory

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Clock is one node's view of time and retention, in milliseconds.
type Clock struct {
	Now       int64
	Retention int64 // 0: for ever
}

// AgreedHorizon returns the oldest day to keep, given the clocks of those of a cluster's members
// that answered. A majority of all members must have passed the time, and the longest retention
// counts, so no single clock or flag can make data expire early.
func AgreedHorizon(clocks []Clock, members int) int64 {
	majority := members/2 + 1
	if len(clocks) < majority {
		return NoHorizon
	}
	var times []int64
	var retention int64
	for _, c := range clocks {
		if c.Retention == 0 {
			return NoHorizon
		}
		times, retention = append(times, c.Now), max(retention, c.Retention)
	}
	slices.Sort(times)
	oldest := times[len(times)-majority] - retention - model.Day
	if oldest < model.Day {
		return NoHorizon
	}
	return model.Floor(oldest, model.Day)
}

// Expire returns the change that advances the horizon and drops the retired machines that lie
// wholly before it, or nil if the horizon is there already.
func (s *Snapshot) Expire(horizon int64) *Change {
	if horizon <= s.Horizon {
		return nil
	}
	c := s.Next()
	c.Horizon = horizon
	for m := range s.Machines() {
		if !slices.ContainsFunc(m.Streams, func(s Stream) bool { return s.End > horizon }) {
			c.Dropped = append(c.Dropped, m.ID)
		}
	}
	if len(c.Dropped) > 0 {
		c.Version++
	}
	return c
}
