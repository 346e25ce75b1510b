package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A void goes by a machine's name. If two machines turn out to share that name, and one takes another, nobody can tell which of them
// was meant. So the voided time is unknown under the new name. An administrator ends that by reversing the void, and making it again.

// voidsOfSharedName returns the standing voids that a term's machine may have been meant by, before it took another name.
func (s *Catalog) voidsOfSharedName(m *Machine) []Correction {
	holder := s.Machine(m.Label(wire.SharedName))
	if !holder.hasVoids() || m.Label(wire.HistoryOf) != "" {
		return nil
	}
	first := s.Terms(m.Name)[0]
	if first.Name == holder.Name || !slices.ContainsFunc(s.Terms(holder.Name), func(term *Machine) bool { return term.Site == first.Site }) {
		return nil
	}
	declared := first.Start
	if at := slices.IndexFunc(first.Late, func(c Correction) bool { return c.From <= first.Start }); at >= 0 {
		declared = max(declared, first.Late[at].Made)
	}
	return slices.DeleteFunc(standingVoids(holder.Corrections), func(void Correction) bool { return void.Made > declared })
}

// doubtSharedVoids returns what is corrected of a term's stream, with the time of [Catalog.voidsOfSharedName] as retracted.
func (s *Catalog) doubtSharedVoids(m *Machine, in *Stream) *Corrected {
	var doubted []model.Span
	for _, void := range s.voidsOfSharedName(m) {
		span := void.slots(in.Period).Intersect(model.Span{From: in.Start, To: min(in.End, model.Floor(model.MaxTime, in.Period))})
		if void.isOf(s.MetricName(in.Metric)) && !span.Empty() {
			doubted = append(doubted, span)
		}
	}
	if doubted == nil {
		return in.Corrected
	}
	corrected := *cmp.Or(in.Corrected, &uncorrected)
	corrected.Retracted = model.Union(append(doubted, corrected.Retracted...), math.MaxInt)
	return &corrected
}
