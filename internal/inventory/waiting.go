package inventory

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/model"
)

// A machine may run before it is declared, or come back before its next term, as when its link is down. Only an
// administrator may put figures into that past. But an answer that left the machine out must not be called
// complete. So any token may say that readings wait: the source's Start moves back, which makes the time a tail, and
// readings are refused there until an administrator admits them. See journal/waiting-readings.md.

// TakesFrom returns the earliest time at which the source takes a fact like f: its origin, or its seam if that is
// later. A mark of no readings, which only says that nothing was taken after all, may also lie where readings wait.
func (s Source) TakesFrom(f *model.Fact) int64 {
	if s.Waiting == 0 && s.Stranded == 0 || f.Kind == model.Mark && f.Seq == 0 {
		return s.Start
	}
	return max(model.Floor(s.Origin(), s.Period), s.Machine.Seam(s.Period))
}

// declareStranded notes that readings wait from a time on, as far as they lie before the seam of the term with some
// index, and in no earlier term.
func (e *entry) declareStranded(at int, s *Stream, waiting int64) {
	from := model.Floor(waiting, s.Period)
	if before, ok := e.sourceBefore(at, s.Metric); ok {
		from = max(from, model.Ceil(before.End, s.Period))
	}
	if m := e.terms[at]; from < m.Seam(s.Period) {
		m.strand(s, min(from, cmp.Or(s.Stranded, from)))
		e.handOver(at, s)
	}
}

func (m *Machine) strand(s *Stream, from int64) {
	s.Stranded = from
	m.setOrigin(s, s.Origin())
}
