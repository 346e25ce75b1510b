package inventory

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Holders returns the sorted names of the members that hold a replica. The others may be stopped.
func (c *Cluster) Holders() []string {
	holds := map[string]bool{}
	for i := range c.Shards {
		for _, seat := range c.Shards[i].Seats {
			holds[seat.Node] = true
		}
	}
	return slices.DeleteFunc(c.Names(), func(name string) bool { return !holds[name] && len(c.Shards) > 0 })
}

// AgreedHorizon returns the oldest day to keep, given the times that the holders which answered are
// sure have passed. A majority of all holders must have passed the time.
func (c *Cluster) AgreedHorizon(clocks []int64) int64 {
	majority, retention := len(c.Holders())/2+1, c.KeptFor()
	if len(clocks) < majority || retention == KeepForever {
		return NoHorizon
	}
	oldest := slices.Sorted(slices.Values(clocks))[len(clocks)-majority] - retention - model.Day
	if oldest < model.Day {
		return NoHorizon
	}
	return model.Floor(oldest, model.Day)
}

// ExpiredAt returns the earliest time at which the horizon can have been set, or 0 if that is not known.
func (s *Snapshot) ExpiredAt() int64 {
	if s.Horizon == NoHorizon || s.KeptFor() == KeepForever {
		return 0
	}
	return s.Horizon + s.KeptFor() + model.Day
}

// Expire returns the change that advances the horizon and drops the ended terms that lie wholly before
// it, with the metrics that only they had. It returns nil if the horizon is there already.
func (s *Snapshot) Expire(horizon int64) *Change {
	if horizon <= s.Horizon {
		return nil
	}
	c := s.Next()
	c.Horizon = horizon
	inUse := make([]bool, len(s.metrics))
	for m := range s.Machines() {
		// Terms leave in order, so that the latest stays the latest.
		if !m.outlasts(horizon) && !slices.ContainsFunc(s.Terms(m.Name), func(earlier *Machine) bool {
			return earlier.Term() < m.Term() && earlier.outlasts(horizon)
		}) {
			c.Dropped = append(c.Dropped, m.ID)
			continue
		}
		for i := range m.Streams {
			inUse[m.Streams[i].Metric-1] = true
		}
	}
	for i, name := range s.metrics {
		if name != "" && !inUse[i] {
			c.DroppedMetrics = append(c.DroppedMetrics, uint32(i+1))
		}
	}
	if len(c.Dropped) > 0 {
		c.Version++
	}
	return c
}

func (m *Machine) outlasts(horizon int64) bool {
	return slices.ContainsFunc(m.Streams, func(s Stream) bool { return s.HeldTo() > horizon })
}

// HasExpired tells whether the term with some id has left the inventory, rather than being in it or yet to come.
// That is final, since no id is given twice.
func (s *Snapshot) HasExpired(id uint32) bool { return s.MachineByID(id) == nil && s.hasGiven(id) }
