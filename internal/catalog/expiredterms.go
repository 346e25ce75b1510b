package catalog

import (
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// Before there were former holds, a longer hold left no trace once its term had expired. So an upgrade doubts the pauses
// of each stream that has outlived a term, until an administrator says that they are true.

// untoldFormerHold is the former hold of such a stream while nobody has said.
const untoldFormerHold = int64(wire.AnyFormerHold + wire.Day)

// unknownFormerHolds returns one for each metric with a hold that a machine had in a term that has expired. Where the
// hold is known to have been longer than the kept terms show, nobody is asked.
func unknownFormerHolds(terms []*Machine) map[uint32]int64 {
	first, former := terms[0], map[uint32]int64{}
	for i := 0; first.Term() > 1 && i < len(first.Streams); i++ {
		s := &first.Streams[i]
		sources := timesOf(terms, s.Metric)
		switch held := slices.ContainsFunc(sources, func(s timedSource) bool { return s.Hold != 0 }); {
		case !held || s.FirstEpoch >= first.Seam(s.Period):
		case recallLongerHold(sources):
			former[s.Metric] = int64(wire.AnyFormerHold)
		default:
			former[s.Metric] = untoldFormerHold
		}
	}
	return former
}

// recallLongerHold tells whether one of a metric's sources has a former hold that none before it accounts for.
func recallLongerHold(sources []timedSource) bool {
	var longest int64
	for _, s := range sources {
		if s.FormerHold > longest {
			return true
		}
		longest = max(longest, s.longestHold())
	}
	return false
}

func (m *Machine) hasUntoldPauses() bool {
	return m.Term() > 1 && slices.ContainsFunc(m.Streams, func(s Stream) bool { return s.FormerHold == untoldFormerHold })
}

// CheckPausesKnown says which pauses are doubted for want of an administrator's word, if any are.
func (s *Catalog) CheckPausesKnown() *wire.Error {
	var names []string
	for m := range s.Machines() {
		if m.hasUntoldPauses() {
			names = append(names, m.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return conflictf("the pauses of some machines are unknown since the upgrade (%d in all, such as %q). Their earlier terms have "+
		"expired, so nothing says whether a hold was shortened under a producer that kept its pace. If none was, run "+
		"lacuna upgrade --trust-pauses. Otherwise run lacuna upgrade --doubt-pauses", len(slices.Compact(names)), names[0])
}

// TellPauses returns the change that takes an administrator's word on those pauses, or nil if none waits for it.
func (s *Catalog) TellPauses(told wire.Pauses, now int64) *Change {
	c := s.migrate(now, func(e *entry) {
		longest := map[uint32]int64{} // hold, in the kept terms so far
		for at, m := range e.terms {
			for i := range m.Streams {
				was := m.Streams[i]
				if was.FormerHold == untoldFormerHold {
					was = e.tellPauses(at, was.Metric, told, longest[was.Metric])
				}
				longest[was.Metric] = max(longest[was.Metric], was.longestHold())
			}
		}
		e.applyCorrections()
	})
	if len(c.Machines) == 0 {
		return nil
	}
	return c
}

// tellPauses gives a stream of the term with some index its former hold, given that which the kept terms show.
func (e *entry) tellPauses(at int, metric uint32, told wire.Pauses, known int64) Stream {
	s, _ := e.edit(at).Source(metric)
	switch {
	case told == wire.DoubtPauses:
		s.FormerHold = int64(wire.AnyFormerHold)
	case known > max(s.Hold, s.Period):
		s.FormerHold = known
	default:
		s.FormerHold = 0
		e.cancel(s, wire.Doubted)
	}
	return *s.Stream
}
