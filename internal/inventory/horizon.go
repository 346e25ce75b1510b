package inventory

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// AgreedHorizon returns the oldest day to keep, given the clocks of those members that answered.
// A majority of all members must have passed the time, and the longest retention of any member
// counts, even a silent one's. So no single clock or flag can make data expire early.
func AgreedHorizon(members []Node, clocks []int64) int64 {
	majority := len(members)/2 + 1
	if len(clocks) < majority {
		return NoHorizon
	}
	var retention int64
	for _, n := range members {
		if n.Retention == 0 {
			return NoHorizon
		}
		retention = max(retention, n.Retention)
	}
	oldest := slices.Sorted(slices.Values(clocks))[len(clocks)-majority] - retention - model.Day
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
		if !slices.ContainsFunc(m.Streams, func(s Stream) bool { return s.End > horizon-s.Reach() }) {
			c.Dropped = append(c.Dropped, m.ID)
		}
	}
	if len(c.Dropped) > 0 {
		c.Version++
	}
	return c
}
