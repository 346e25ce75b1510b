package catalog

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// A hole is taken to have the last description that the archive was told. A description of time that has passed is late,
// and may change answers already given. See journal/late-descriptions.md.

// lateness is what a declaration says anew of the past of one source.
type lateness struct {
	Source
	// described covers the past time in which the source is new, takes readings anew, or has other limits or another pace.
	described model.Span
	// opened covers the past time in which the source takes readings anew.
	opened model.Span
}

// lateSources compares a machine's changed terms with those that the draft had before.
func (d *Draft) lateSources(terms []*Machine) (late []lateness) {
	old, past := d.terms(terms[0].Name), model.Span{To: d.now}
	for _, m := range terms {
		before := &noMachine
		if at, kept := termIndex(old, m.Term()); kept {
			before = old[at]
		}
		for i := 0; i < len(m.Streams) && m != before; i++ {
			s := Source{Machine: m, Stream: &m.Streams[i]}
			if s.Target != nil && s.Target.Aside {
				continue
			}
			l := lateness{Source: s, described: s.life().Intersect(past), opened: s.admittedLife().Intersect(past)}
			if was, had := before.Source(s.Metric); had {
				if l.opened = beyond(l.opened, was.admittedLife()); s.countsHolesLike(was.Stream) {
					l.described = cover(beyond(l.described, was.life()), l.opened)
				}
			}
			if !l.described.Empty() {
				late = append(late, l)
			}
		}
	}
	return late
}

// admittedLife returns the time in which the source takes readings.
func (s Source) admittedLife() model.Span {
	return model.Span{From: max(s.Start, s.Admitted()), To: s.End}
}

// countsHolesLike tells whether two descriptions of a source give the same facts the same counts and bounds.
func (s *Stream) countsHolesLike(other *Stream) bool {
	a, b := cmp.Or(s.Target, new(Target)), cmp.Or(other.Target, new(Target))
	return s.Min == other.Min && s.Max == other.Max && s.Hold == other.Hold && s.FormerHold == other.FormerHold &&
		max(s.Interval, s.Period) == max(other.Interval, other.Period) && a.Profile == b.Profile && slices.Equal(a.LeftOut, b.LeftOut)
}

// beyond returns the span that covers what a span has outside another.
func beyond(span, other model.Span) (all model.Span) {
	if other.Empty() {
		return span
	}
	return cover(span.Intersect(model.Span{To: other.From}), span.Intersect(model.Span{From: other.To, To: model.Forever}))
}

// cover returns the least span that holds two spans, of which either may be empty.
func cover(a, b model.Span) model.Span {
	switch {
	case a.Empty():
		return b
	case b.Empty():
		return a
	}
	return model.Span{From: min(a.From, b.From), To: max(a.To, b.To)}
}
