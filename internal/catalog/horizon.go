package catalog

import (
	"slices"
)

// Expire returns the change that advances the horizon and drops the ended terms that lie wholly before
// it, with the metrics that only they had. It returns nil if the horizon is there already.
func (s *Catalog) Expire(horizon int64) *Change {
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
		for i := range m.Corrections {
			if void := &m.Corrections[i]; void.By != "" && s.metricIDs[void.Metric] != 0 {
				inUse[s.metricIDs[void.Metric]-1] = true
			}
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
func (s *Catalog) HasExpired(id uint32) bool { return s.MachineByID(id) == nil && s.hasGiven(id) }
