package catalog

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// The number of a term does not tell it from others: a reset puts a term before the planned ones, and two archives may
// each have begun a second. Its since does. So a restore first gives the terms of both sides the numbers of their common order.

// slot is one term in that order, as one side has it, or both.
type slot struct {
	known *Machine
	in    *wire.Machine
}

func sinceOf(in *wire.Machine) int64 { return *cmp.Or(in.Since, new(int64)) }

func (s slot) since() int64 {
	if s.known != nil {
		return s.known.Since
	}
	return sinceOf(s.in)
}

// align renumbers a backup's entries of a machine, and returns the archive's terms with their new numbers.
func (d *Draft) align(terms []*Machine, entries []wire.Machine, match wire.TermMatch) ([]*Machine, error) {
	slots := make([]slot, len(terms))
	for at, m := range terms {
		slots[at].known = m
	}
	var others []*wire.Machine
	for i := range entries {
		in := &entries[i]
		at := slices.IndexFunc(slots, func(s slot) bool { return s.in == nil && s.known.Since == sinceOf(in) })
		if at < 0 {
			others = append(others, in)
		} else {
			slots[at].in = in
		}
	}
	for _, in := range others {
		at, found := termIndex(terms, in.Term)
		switch rival := found && slots[at].in == nil; {
		case rival && d.isSameTerm(terms[at], in):
			slots[at].in = in
		case rival && match == wire.TermsAgree:
			return nil, conflictf("machine %q has another term %d, which begins at %s", in.Name, in.Term, spell(terms[at].Since))
		default:
			slots = append(slots, slot{in: in})
		}
	}
	slices.SortStableFunc(slots, func(a, b slot) int { return cmp.Compare(a.since(), b.since()) })
	return number(slots), nil
}

// number gives each slot the lowest number that lowers none, and returns the archive's terms.
func number(slots []slot) (terms []*Machine) {
	n := 0
	for _, s := range slots {
		n++
		if s.known != nil {
			n = max(n, s.known.Term())
		}
		if s.in != nil {
			n = max(n, s.in.Term)
			s.in.Term = n
		}
		if s.known != nil {
			terms = append(terms, s.known.numbered(n))
		}
	}
	return terms
}

// numbered returns the term with some number.
func (m *Machine) numbered(term int) *Machine {
	if m.Term() == term {
		return m
	}
	other := m.clone()
	other.TermsBefore = term - 1
	return other
}

// isSameTerm tells whether a term with another since is that of an entry, as when a producer has asked for it again.
func (d *Draft) isSameTerm(m *Machine, in *wire.Machine) bool {
	if sinceOf(in) >= m.End || m.Since >= *cmp.Or(in.End, new(int64(NoEnd))) || in.Site != m.Site {
		return false
	}
	for metric, s := range in.Streams {
		known, shared := m.Source(d.knownMetricID(metric))
		if shared && (known.Period != int64(s.Period) || known.Hold != int64(s.Hold) || !known.Target.describe().AnswersAs(s.Target)) {
			return false
		}
	}
	return isDeclaredAgain(m, in) || slices.Equal(sortedLabels(in.Labels), m.Labels)
}
