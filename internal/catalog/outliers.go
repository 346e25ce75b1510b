package catalog

import (
	"maps"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Outliers is the furthest values that a stream is known to have taken beyond its limits. A limit
// stays false when the reading that broke it expires, so the inventory remembers them.
type Outliers struct {
	Lowest  float64 // below Min, or +Inf
	Highest float64 // above Max, or -Inf
}

var noOutliers = Outliers{math.Inf(1), math.Inf(-1)}

// Extremes is the least and the greatest of some values of a source.
type Extremes struct {
	Source          model.SourceID
	Least, Greatest float64
}

func (s *Stream) outliers() Outliers {
	if s.Outliers == nil {
		return noOutliers
	}
	return *s.Outliers
}

// Limits returns the limits that still hold, given the extremes of the stored values, and whether
// those or any remembered value broke one.
func (s *Stream) Limits(least, greatest float64) (_ model.Limits, broken bool) {
	known := s.outliers()
	return model.Limits{Min: s.Min, Max: s.Max}.Effective(min(least, known.Lowest), max(greatest, known.Highest))
}

// NewlyBrokenBy reports whether such values break a limit that no remembered value breaks.
func (s *Stream) NewlyBrokenBy(least, greatest float64) bool {
	known := s.outliers()
	return least < s.Min && known.Lowest >= s.Min || greatest > s.Max && known.Highest <= s.Max
}

// Covers reports whether such values lie within the limits, or within what is remembered.
func (s *Stream) Covers(least, greatest float64) bool {
	known := s.outliers()
	return least >= min(s.Min, known.Lowest) && greatest <= max(s.Max, known.Highest)
}

// remember widens the outliers to cover such values, and forgets those that the limits now cover.
func (s *Stream) remember(least, greatest float64) {
	known, next := s.outliers(), noOutliers
	if lowest := min(least, known.Lowest); lowest < s.Min {
		next.Lowest = lowest
	}
	if highest := max(greatest, known.Highest); highest > s.Max {
		next.Highest = highest
	}
	if next == noOutliers {
		s.Outliers = nil
	} else if next != known {
		s.Outliers = &next
	}
}

// Covers reports whether some values of a source could be deleted without a limit seeming to hold again.
func (s *Catalog) Covers(id model.SourceID, least, greatest float64) bool {
	m := s.MachineByID(id.Machine())
	if m == nil {
		return s.HasExpired(id.Machine())
	}
	source, ok := m.Source(id.Metric())
	return ok && source.Covers(least, greatest)
}

// Remember returns the change that makes the inventory cover some extremes, or nil if it does
// already. It keeps the version, since it changes no answer.
func (s *Catalog) Remember(seen []Extremes) *Change {
	changed := map[uint32]*Machine{}
	for _, e := range seen {
		old := s.MachineByID(e.Source.Machine())
		if old == nil {
			continue
		}
		if source, ok := old.Source(e.Source.Metric()); !ok || source.Covers(e.Least, e.Greatest) {
			continue
		}
		if changed[old.ID] == nil {
			m := *old
			m.Streams = slices.Clone(old.Streams)
			changed[m.ID] = &m
		}
		source, _ := changed[old.ID].Source(e.Source.Metric())
		source.remember(e.Least, e.Greatest)
	}
	if len(changed) == 0 {
		return nil
	}
	c := s.Next()
	c.Machines = slices.SortedFunc(maps.Values(changed), byName)
	return c
}
