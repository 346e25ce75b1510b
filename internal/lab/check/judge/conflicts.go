package judge

import (
	"fmt"
	"slices"
	"time"
)

// anchor says that an epoch had taken count readings before the slot boundary at.
type anchor struct{ epoch, count, at int64 }

// anchors returns what an atom fixes on its two sides. For a mark they are the same.
func (s *source) anchors(a atom) (before, after anchor) {
	if a.mark {
		return anchor{a.epoch, a.seq, a.time}, anchor{a.epoch, a.seq, a.time}
	}
	slot := floor(a.time, s.period)
	return anchor{a.epoch, a.seq - 1, slot}, anchor{a.epoch, a.seq, slot + s.period}
}

// conflict says why no source could have produced all the atoms, which are in order, or returns "".
func (s *source) conflict(atoms []atom) string {
	last := anchor{s.start, 0, s.start}
	for i, a := range atoms {
		before, after := s.anchors(a)
		overlaps := a.epoch != last.epoch && a.epoch < last.at
		if a.epoch != last.epoch {
			last = anchor{a.epoch, 0, a.epoch}
		}
		if skipped := before.count - last.count; overlaps || skipped < 0 || skipped*s.period > before.at-last.at {
			if i == 0 {
				return fmt.Sprintf("%v and the beginning of its epoch", a)
			}
			return fmt.Sprintf("%v and %v", atoms[i-1], a)
		}
		last = after
	}
	return ""
}

// beyond reports whether any of a fact lies after the machine's end.
func (s *source) beyond(f *fact, end int64) bool {
	_, after := s.anchors(f.atoms[len(f.atoms)-1])
	return after.at > ceil(end, s.period)
}

// flaw returns the code with which a fact must be refused whatever else is saved, or "".
func (j *judge) flaw(s *source, f *fact) string {
	first := f.atoms[0]
	switch {
	case first.time > j.events[0].Wall.Add(f.sent+time.Hour).UnixMilli():
		return "future"
	case first.mark && first.time%s.period != 0, s.conflict(f.atoms) != "":
		return "invalid"
	}
	return ""
}

// checkVerdicts checks that the saved facts agree, and that each refusal had its cause.
func (j *judge) checkVerdicts(s *source) {
	ending := s.machine.stages[len(s.machine.stages)-1]
	var saved []*fact
	for _, f := range s.facts {
		flaw := j.flaw(s, f)
		switch {
		case f.accepted != nil && f.refused != nil && f.code != expired:
			j.fail(Conflicts, f.refused, "%v: %v is refused as %s, but line %d saved it", s, f.atoms[0], f.code, f.accepted.Line)
		case f.accepted != nil && flaw != "":
			j.fail(Conflicts, f.accepted, "%v: %v is saved, but is %s", s, f.atoms[0], flaw)
		case f.accepted != nil && ending.accepted != nil && s.beyond(f, ending.end):
			j.fail(Conflicts, f.accepted, "%v: %v is saved, but line %d retired the machine before it", s, f.atoms[0], ending.accepted.Line)
		case f.accepted != nil:
			saved = append(saved, f)
		case f.refused == nil:
			j.fail(Available, f.first, "%v: %v never got a verdict, in %d tries", s, f.atoms[0], f.tries)
		case f.code == expired: // checkExpiry has seen to the cause.
		case flaw != "":
			j.count(Conflicts, "unsound facts refused", 1)
			if f.code != flaw {
				j.fail(Conflicts, f.refused, "%v: %v is refused as %s instead of %s", s, f.atoms[0], f.code, flaw)
			}
		case s.beyond(f, ending.end) && ending.sent < f.refused.End:
			j.count(Conflicts, "runs that lost to a retirement", 1)
		default:
			j.count(Conflicts, "facts that lost to a rival", 1)
			rivals := slices.DeleteFunc(slices.Clone(s.facts), func(r *fact) bool { return r.places == nil || r.sent > f.refused.End })
			if f.code != "conflict" || s.conflict(union(append(rivals, f))) == "" {
				j.fail(Conflicts, f.refused, "%v: %v is refused as %s, but nothing saved stands against it", s, f.atoms[0], f.code)
			}
		}
		if f.tries > 1 {
			j.count(Once, "facts sent more than once", 1)
		}
	}
	j.count(Saved, "facts acknowledged", len(saved))
	if why := s.conflict(union(saved)); why != "" {
		j.fail(Conflicts, saved[0].accepted, "%v: two saved facts conflict: %s", s, why)
	}
}

// checkRetirement checks that a saved fact lies beyond each end that was refused.
func (j *judge) checkRetirement(m *machine) {
	for _, ending := range m.rejected {
		j.count(Conflicts, "retirements that lost to a run", 1)
		cause := false
		for _, s := range m.sources {
			cause = cause || slices.ContainsFunc(s.facts, func(f *fact) bool {
				return f.places != nil && f.sent < ending.refused.End && s.beyond(f, ending.end)
			})
		}
		if !cause {
			j.fail(Conflicts, ending.refused, "the retirement of %s is refused, but nothing saved lies beyond it: %s", m.name, ending.refused.Error)
		}
	}
}
