package catalog

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Every import and every relayed target is described late, so most questions about the past meet late descriptions of most
// of their machines. An answer therefore names them all in one entry, which is worked out slice by slice from sets of terms.

// lateIndex has the late descriptions of a slice's terms.
type lateIndex struct {
	once   sync.Once
	groups []lateGroup // the latest last
	// whole joins all groups. A span touches each of them if it begins before core ends, and ends after core begins.
	whole lateGroup
	core  model.Span
	// hasLater tells that some term is not its machine's first. Earlier is nil until a question has counted the machines.
	hasLater bool
	earlier  atomic.Pointer[knownEarlier]
	// first is the least name of the slice's machines.
	first string
}

// lateGroup is the terms of a slice that have one and the same late description.
type lateGroup struct {
	// The fields of the description are copied, since a wide question reads every group.
	model.Span
	id   string
	made int64
	// reach is the time in which the description can change an answer.
	reach  model.Span
	metric uint32 // 0 for all
	terms  members
}

func (s *Catalog) lateIndexOf(slice *Slice) *lateIndex {
	index := &slice.late
	index.once.Do(func() {
		places := map[Correction]int{}
		for i, m := range slice.Machines {
			index.hasLater = index.hasLater || m.Term() > 1
			for _, c := range m.Late {
				at, known := places[c]
				if !known {
					at, places[c] = len(index.groups), len(index.groups)
					index.groups = append(index.groups, lateGroup{Span: c.Span, id: c.Void, made: c.Made, metric: s.metricIDs[c.Metric]})
				}
				group, reach := &index.groups[at], model.Span{From: c.From, To: c.To + reachIn(m)}
				if m.Term() > 1 { // a term cannot see what was held before its seam
					reach.From -= reachIn(m)
				}
				group.terms.add(i)
				index.whole.terms.add(i)
				group.reach = cover(group.reach, reach)
			}
		}
		if len(slice.Machines) > 0 {
			index.first = slice.Machines[0].Name
		}
		slices.SortStableFunc(index.groups, func(a, b lateGroup) int { return cmp.Or(cmp.Compare(a.made, b.made), cmp.Compare(a.id, b.id)) })
		index.core = model.Span{To: model.Forever}
		for i := range index.groups {
			group := &index.groups[i]
			index.whole.join(group)
			index.whole.reach, index.core = cover(index.whole.reach, group.reach), model.Span{
				From: max(index.core.From, group.reach.From), To: min(index.core.To, group.reach.To),
			}
			if group.metric != 0 { // which a question may not ask for
				index.core.From = model.Forever
			}
		}
	})
	return index
}

// touch joins to a group all those of the index that touch some asked terms in a span, and returns the terms that they touch.
func (x *lateIndex) touch(all *lateGroup, asked []askedTerms, span model.Span) (touched members) {
	if x.core.From < span.To && span.From < x.core.To && x.whole.addAsked(&touched, asked) && touched == x.whole.terms {
		all.join(&x.whole)
		return touched
	}
	isLatest := true
	for i := range slices.Backward(x.groups) {
		group := &x.groups[i]
		switch {
		case group.reach.From >= span.To || span.From >= group.reach.To || !group.addAsked(&touched, asked):
		case isLatest:
			all.join(group)
			isLatest = false
		default:
			all.widen(group)
		}
	}
	return touched
}

// askedTerms is the terms of a slice in which a question selects the stream or the target with some id.
type askedTerms struct {
	metric uint32
	terms  members
}

// LateAmong returns one entry for all the late descriptions that touch what the machines that match have of some metrics in a
// span. The entry has the id and the date of the latest. The matchers must not be narrowed.
func (s *Catalog) LateAmong(names, matchers Matchers, span model.Span) (named wire.Correction, found bool) {
	s = cmp.Or(s.declared, s)
	targets := newTargetFilter(AnyMetric, matchers)
	if only := names.only("__name__"); len(only) == 1 {
		targets.metric = only[0]
	} else {
		targets.candidates = CandidatesOf(names)
	}
	var asked []askedTerms
	var all lateGroup
	var bySlice []sliceTerms
	var known, passed []uint32 // the metrics of the last slice, and those that the names pass
	s.matchWhile(targets.always, func(slice *Slice) bool { return !s.lateIndexOf(slice).whole.reach.Intersect(span).Empty() }, func(slice *Slice, matched members) {
		if !slices.Equal(slice.Metrics(), known) {
			known = slice.Metrics()
			passed = slices.DeleteFunc(append(passed[:0], known...), func(id uint32) bool { return !names.Pass(s.MetricName(id)) })
		}
		asked = s.appendAsked(asked[:0], slice, matched, passed, targets)
		touched := slice.late.touch(&all, asked, span)
		if touched == (members{}) {
			return
		}
		bySlice = append(bySlice, sliceTerms{slice, touched})
		if len(bySlice) == 1 {
			named.Machine = slice.Machines[touched.first()].Name
		} else if slice.late.first < named.Machine {
			named.Machine = min(named.Machine, slice.Machines[touched.first()].Name)
		}
	})
	named.ID, named.Kind, named.From, named.To, named.Made = all.id, wire.Late, all.From, all.To, all.made
	named.Machines = s.countMachines(bySlice)
	if all.metric != 0 {
		named.Metric = s.MetricName(all.metric)
	}
	return named, len(bySlice) > 0
}

// appendAsked appends the terms that a question selects in a slice, among those that match its sites and machines.
func (s *Catalog) appendAsked(asked []askedTerms, slice *Slice, matched members, metrics []uint32, targets *targetFilter) []askedTerms {
	matched = targets.tests.apply(slice, matched)
	for _, id := range metrics {
		asked = append(asked, askedTerms{id, matched.common(&slice.metricSources(id).members)})
	}
	if !s.hasTargets {
		return asked
	}
	term, streams := 0, len(asked)
	for _, target := range targets.apply(slice).Sources {
		for slice.Machines[term] != target.Machine {
			term++
		}
		at := streams + slices.IndexFunc(asked[streams:], func(a askedTerms) bool { return a.metric == target.ID.Metric() })
		if at < streams {
			at, asked = len(asked), append(asked, askedTerms{metric: target.ID.Metric()})
		}
		asked[at].terms.add(term)
	}
	return asked
}

// join makes a group, which may be empty, name another group too, as [wire.JoinLate] does. It leaves the terms as they are.
func (g *lateGroup) join(other *lateGroup) {
	if g.id == "" {
		g.metric = other.metric
	}
	if other.made > g.made || other.made == g.made && other.id > g.id {
		g.id, g.made = other.id, other.made
	}
	g.widen(other)
}

// widen is join for another group that is not later.
func (g *lateGroup) widen(other *lateGroup) {
	if g.metric != other.metric {
		g.metric = 0
	}
	g.Span = cover(g.Span, other.Span)
}

// addAsked adds to a set the group's terms in which a question selects what was described, and tells whether there are any.
func (g *lateGroup) addAsked(touched *members, asked []askedTerms) (isAsked bool) {
	for i := range asked {
		if g.metric != 0 && g.metric != asked[i].metric {
			continue
		}
		for word := range touched {
			both := g.terms[word] & asked[i].terms[word]
			touched[word], isAsked = touched[word]|both, isAsked || both != 0
		}
	}
	return isAsked
}

// sliceTerms is some terms of a slice.
type sliceTerms struct {
	slice *Slice
	terms members
}

// countMachines counts the machines to which some terms belong. The terms are in the order of their slices' ids.
func (s *Catalog) countMachines(bySlice []sliceTerms) (n int) {
	for _, own := range bySlice {
		firsts := own.terms
		for _, earlier := range s.earlierTermsOf(own.slice) {
			i, found := slices.BinarySearchFunc(bySlice, earlier.id, func(other sliceTerms, id uint32) int { return cmp.Compare(other.slice.ID, id) })
			if found {
				firsts.subtract(new(earlier.after(&bySlice[i].terms)))
			}
		}
		n += firsts.count()
	}
	return n
}

// earlierTerms pairs terms of a slice with the earlier terms of their machines that lie in some slice, which may be the same.
type earlierTerms struct {
	id             uint32 // of that slice
	pairs          []termPair
	later, earlier members // of all the pairs
}

type termPair struct{ later, earlier uint8 }

// after returns the later terms that are paired with any of some earlier ones.
func (e *earlierTerms) after(some *members) (later members) {
	if e.earlier.common(some) == e.earlier {
		return e.later
	}
	for _, pair := range e.pairs {
		if some.has(int(pair.earlier)) {
			later.add(int(pair.later))
		}
	}
	return later
}

// knownEarlier is all the earlier terms of a slice. They rest on other slices, and so are true only of one catalog.
type knownEarlier struct {
	in  weak.Pointer[Catalog]
	all []earlierTerms
}

// earlierTermsOf returns the earlier terms of a slice that has a [lateIndex].
func (s *Catalog) earlierTermsOf(slice *Slice) []earlierTerms {
	if !slice.late.hasLater {
		return nil
	}
	known := slice.late.earlier.Load()
	if known != nil && known.in.Value() == s {
		return known.all
	}
	var all []earlierTerms
	for later, m := range slice.Machines {
		for _, term := range s.termsBefore(m) {
			other := s.slices[term.Slice]
			i := slices.IndexFunc(all, func(e earlierTerms) bool { return e.id == other.ID })
			if i < 0 {
				i, all = len(all), append(all, earlierTerms{id: other.ID})
			}
			earlier, _ := other.position(term)
			all[i].pairs = append(all[i].pairs, termPair{uint8(later), uint8(earlier)})
			all[i].later.add(later)
			all[i].earlier.add(earlier)
		}
	}
	slice.late.earlier.Store(&knownEarlier{weak.Make(s), all})
	return all
}

// termsBefore returns the kept terms of a machine that precede one.
func (s *Catalog) termsBefore(m *Machine) []*Machine {
	if m.Term() == 1 {
		return nil
	}
	all := s.Terms(m.Name)
	at, _ := termIndex(all, m.Term())
	return all[:at]
}

// ListLate returns the late descriptions of some terms, which are in order. Each has one entry for all its machines. Given an id,
// the list has only that description, with an entry for each term.
func (s *Catalog) ListLate(terms []*Machine, id string) (list []wire.Correction) {
	type place struct {
		at   int
		last string // the machine that was counted last
	}
	places := map[string]place{}
	for _, m := range terms {
		for _, c := range m.Late {
			if c.To <= s.Horizon || cmp.Or(id, c.Void) != c.Void {
				continue
			}
			entry := c.describe()
			entry.Machine = m.Name
			p, known := places[c.Void]
			if !known || id != "" {
				p, list = place{at: len(list)}, append(list, entry)
			}
			list[p.at] = wire.JoinLate(list[p.at], entry)
			list[p.at].Machines += one(p.last != m.Name)
			places[c.Void] = place{p.at, m.Name}
		}
	}
	slices.SortStableFunc(list, func(a, b wire.Correction) int { return cmp.Compare(a.Made, b.Made) })
	return list
}
