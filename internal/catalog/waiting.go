package catalog

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A machine may run before it is declared, or come back before its next term, as when its link is down. A write token
// may put figures only into the recent past; see author.go. But an answer that left the machine out must not be called
// complete. So any token may say that readings wait: the source's Start moves back, which makes the time a tail, and
// readings are refused there until an administrator admits them. See journal/waiting-readings.md.

// TakesFrom returns the earliest time at which the source takes a fact like f: its origin, or its seam if that is
// later. A mark of no readings, which only says that nothing was taken after all, may also lie where readings wait.
func (s Source) TakesFrom(f *model.Fact) int64 {
	if !s.Waits() || f.Kind == model.Mark && f.Seq == 0 {
		return s.Start
	}
	return s.Admitted()
}

// Waits tells whether readings wait for an administrator.
func (s *Stream) Waits() bool { return s.Waiting != 0 || s.Stranded != 0 }

// Admitted returns the time before which readings wait, or 0 if none do. No gap counts that begins before it.
func (s Source) Admitted() int64 {
	if !s.Waits() {
		return 0
	}
	return max(model.Floor(s.Origin(), s.Period), s.Machine.seamOf(s.Stream))
}

// isAllTail tells whether a declaration is of a new target that only waits, and ends where it starts. It can take no
// scrape, so any token may put it into the past.
func (e *entry) isAllTail(metric uint32, in wire.Stream) bool {
	if in.Target == nil || in.Target.Quota != 0 || in.Waiting == nil || in.History != nil || in.Start == nil || in.End == nil {
		return false
	}
	_, known := e.sourceAfter(-1, metric)
	return !known && *in.Start == *in.End && in.Period > 0 && *in.End%int64(in.Period) == 0
}

// declareWaiting notes that readings of a metric wait from a time on, in each stretch before a term. If they begin
// before the term with some index, which the entry names, that is only up to there: a listing says so of each term.
func (e *entry) declareWaiting(named int, metric uint32, waiting int64) *wire.Error {
	s, _ := e.terms[named].Source(metric)
	last, _ := e.sourceBefore(len(e.terms), metric)
	if waiting >= last.End && last.End > last.Start {
		return conflictf("it ended at %s, before the readings that wait; begin a new term, and declare them with it",
			spell(last.End))
	}
	end, listed := named+1, e.in.Term != 0 && waiting < s.Origin() && waiting >= s.Origin()-s.Waiting
	if e.in.Term == 0 || waiting >= max(s.Origin(), s.Machine.seamOf(s.Stream)) {
		end = len(e.terms)
	}
	for at, m := range e.terms[:end] {
		if s, ok := m.Source(metric); ok {
			e.declareStranded(at, s.Stream, waiting)
			if listed && waiting < s.End { // each term lists the readings that wait before the start, and means only the first with time for them
				break
			}
		}
	}
	return nil
}

// declareStranded notes that readings wait from a time on, as far as they lie before the seam of the term with some
// index, and in no earlier term.
func (e *entry) declareStranded(at int, s *Stream, waiting int64) {
	from := max(model.Floor(waiting, s.Period), s.Period) // a Stranded of 0 is none
	if before, ok := e.sourceBefore(at, s.Metric); ok {
		from = max(from, model.Ceil(before.End, s.Period))
	}
	if seam := e.terms[at].seamOf(s); from < min(seam, cmp.Or(s.Stranded, seam)) {
		source, _ := e.edit(at).Source(s.Metric)
		source.Machine.strand(source.Stream, from)
		e.handOver(at, source.Stream)
	}
}

func (m *Machine) strand(s *Stream, from int64) {
	if s.Stranded = from; from >= m.seamOf(s) {
		s.Stranded = 0
	}
	m.setOrigin(s, s.Origin())
}
