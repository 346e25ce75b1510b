package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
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
			if s.Target != nil && s.Target.Aside || s.Target == nil && wire.IsSubstitute(d.metricName(s.Metric)) {
				continue
			}
			l := lateness{Source: s, described: s.life().Intersect(past), opened: s.admittedLife().Intersect(past)}
			if was, had := before.Source(s.Metric); had {
				l.opened = beyond(l.opened, was.admittedLife())
				if s.countsHolesLike(was.Stream) {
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

// maxLate is how many late descriptions a term keeps apart.
const maxLate = 16

// noteLate records a correction in each changed term whose past a declaration describes. All those of one change and token
// have one id. They count towards no quota, since a limit that is not widened would make bounds wrong.
func (d *Draft) noteLate(changed map[string][]*Machine) {
	if d.base.cluster.Features < wire.DatedFeatures || d.restoring {
		return
	}
	id := fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(d.base.cluster.ID, d.base.Version, " ", d.author.Token)))
	for name, terms := range changed {
		late, old := d.lateSources(terms), d.terms(name)
		var all model.Span
		for _, l := range late {
			all = cover(all, l.described)
		}
		for i := 0; i < len(terms) && len(late) > 0; i++ {
			m, c := *terms[i], Correction{Kind: wire.Late, Void: id, Made: d.now, Token: d.author.Token}
			for _, l := range late {
				if l.Machine != terms[i] {
					continue
				}
				c.Metric = ""
				if c.Empty() {
					c.Metric = d.metricName(l.Metric)
				}
				c.Span = cover(c.Span, l.described)
			}
			if at, kept := termIndex(old, m.Term()); kept && m.End < min(old[at].End, d.now) { // a later term has taken that time
				c.Metric, c.Span = "", cover(c.Span, all.Intersect(model.Span{From: m.End, To: model.Forever}))
			}
			if c.To == d.now { // answers go on until the change has spread
				c.To += defaultLead.Milliseconds()
			}
			if !c.Empty() {
				m.Late, terms[i] = d.withLate(m.Late, c), &m
			}
		}
	}
}

// withLate returns a term's late descriptions with one more, in the order of their dates. Beyond [maxLate], the oldest is joined
// to the next of its token, so that a token cannot push another's name out of the list.
func (d *Draft) withLate(list []Correction, c Correction) []Correction {
	if slices.ContainsFunc(list, c.isCopyOf) || c.To <= d.base.Horizon {
		return list
	}
	list = slices.DeleteFunc(append(slices.Clone(list), c), func(c Correction) bool { return c.To <= d.base.Horizon })
	slices.SortFunc(list, func(a, b Correction) int { return cmp.Or(cmp.Compare(a.Made, b.Made), compareCorrections(a, b)) })
	if len(list) <= maxLate {
		return list
	}
	older, newer := 0, 1
	for i := range list {
		if next := slices.IndexFunc(list[i+1:], func(c Correction) bool { return c.Token == list[i].Token }); next >= 0 {
			older, newer = i, i+1+next
			break
		}
	}
	if list[newer].Metric != list[older].Metric {
		list[newer].Metric = ""
	}
	list[newer].Span = cover(list[older].Span, list[newer].Span)
	return slices.Delete(list, older, older+1)
}

// mergeLate adds the late descriptions of a backup's entry to its term.
func (e *entry) mergeLate() {
	at, _ := termIndex(e.terms, e.in.Term)
	for _, c := range e.in.Corrections {
		if c.Kind == wire.Late && e.base.cluster.Features >= wire.DatedFeatures {
			m := e.edit(at)
			m.Late = e.withLate(m.Late, correctionFrom(c))
		}
	}
}
