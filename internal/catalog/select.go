package catalog

import (
	"cmp"
	"slices"
	"strings"
	"sync"
)

// Selected is what a selection matches in one slice.
type Selected struct {
	Slice *Slice
	// Sources is sorted by machine, and never empty.
	Sources []Source
	// Whole says that Sources is all of the slice's sources of the metric.
	Whole bool
	// Terms is false if no machine of the Sources has the metric in another term.
	Terms bool

	ends ends // of the Sources, or of more
	// matched has the machines of the Sources, unless it has another number of members.
	matched members
}

// Select returns the sources of a metric whose machines match, in order of slice id. Equal
// revisions give equal results on all nodes.
func (s *Catalog) Select(metric string, matchers Matchers) []Selected {
	id, ok := s.metricIDs[metric]
	if !ok {
		return nil
	}
	var room [16]sliceTerms
	all := room[:0]
	s.match(matchers, func(slice *Slice, matched members) { all = append(all, sliceTerms{slice, matched}) })
	if len(all) == 0 {
		return nil
	}
	return slices.DeleteFunc(selectInEach(all, id), func(selected Selected) bool { return len(selected.Sources) == 0 })
}

// SelectIn is Select within the slice with that id. Sources is empty if nothing matches there.
func (s *Catalog) SelectIn(slice uint32, metric string, matchers Matchers) Selected {
	in := s.slices[slice]
	return selectIn(in, s.metricIDs[metric], newFilter(matchers).apply(in, firstMembers(len(in.Machines))))
}

// SelectInEach is [Catalog.SelectIn] for each of some slices.
func (s *Catalog) SelectInEach(ids []uint32, metric string, matchers Matchers) []Selected {
	all, f := make([]sliceTerms, len(ids)), newFilter(matchers)
	var named map[uint32]members
	if names := matchers.only(MachineLabel); names != nil && len(names) < SliceSize/8*len(ids) { // quicker than a test of each machine
		named = make(map[uint32]members, len(ids))
		for _, at := range ids {
			named[at] = members{}
		}
		isAsked := func(slice *Slice) bool { _, asked := named[slice.ID]; return asked }
		s.matchWhile(matchers, isAsked, func(slice *Slice, matched members) { named[slice.ID] = matched })
	}
	for first := 0; first < len(ids); first += slicesAhead {
		var room [slicesAhead]*Slice
		some := room[:0]
		for _, at := range ids[first:min(first+slicesAhead, len(ids))] {
			some = append(some, s.slices[at])
		}
		f.prefetch(some)
		for i, slice := range some {
			all[first+i] = sliceTerms{slice, named[slice.ID]}
			if named == nil {
				all[first+i].terms = f.apply(slice, firstMembers(len(slice.Machines)))
			}
		}
	}
	return selectInEach(all, s.metricIDs[metric])
}

// selectInEach returns the sources of a metric that the terms of each slice have.
func selectInEach(all []sliceTerms, metric uint32) []Selected {
	found := make([]Selected, 0, len(all))
	for some := range slices.Chunk(all, slicesAhead) {
		prefetchSources(some, metric)
		for _, own := range some {
			found = append(found, selectIn(own.slice, metric, own.terms))
		}
	}
	return found
}

func selectIn(slice *Slice, metric uint32, matched members) Selected {
	all := slice.metricSources(metric)
	s := Selected{Slice: slice, Sources: all.sources, Terms: all.terms, ends: all.ends, matched: matched.common(&all.members)}
	s.Whole = s.matched == all.members
	if !s.Whole {
		places := s.matched.among(&all.members)
		s.Sources = make([]Source, 0, places.count())
		for i := range places.all {
			s.Sources = append(s.Sources, all.sources[i])
		}
	}
	return s
}

// SelectMachines returns the terms that match, sorted by name and term.
func (s *Catalog) SelectMachines(matchers Matchers) []*Machine {
	var found []*Machine
	s.match(matchers, func(slice *Slice, matched members) {
		for i, m := range slice.Machines {
			if matched.has(i) {
				found = append(found, m)
			}
		}
	})
	slices.SortFunc(found, byName)
	return found
}

// byName orders machines by name, and then by term.
func byName(a, b *Machine) int {
	return cmp.Or(strings.Compare(a.Name, b.Name), a.TermsBefore-b.TermsBefore)
}

// position returns the index of one of the slice's machines.
func (s *Slice) position(m *Machine) (int, bool) {
	at := slices.Index(s.Machines, m) // a search by name would wait for memory twice at each step
	if at >= 0 {
		return at, true
	}
	return slices.BinarySearchFunc(s.Machines, m, byName)
}

// match visits each slice in which machines match, in order of id.
func (s *Catalog) match(matchers Matchers, visit func(*Slice, members)) {
	s.matchWhile(matchers, func(*Slice) bool { return true }, visit)
}

// matchWhile is match, but passes over the slices that are not wanted when their turn comes.
func (s *Catalog) matchWhile(matchers Matchers, wanted func(*Slice) bool, visit func(*Slice, members)) {
	f := newFilter(matchers)
	try := func(slice *Slice, candidates members) {
		if !wanted(slice) {
			return
		}
		if matched := f.apply(slice, candidates); matched != (members{}) {
			visit(slice, matched)
		}
	}
	if names := matchers.only(MachineLabel); names != nil {
		var named []*Machine
		for _, name := range names {
			named = append(named, s.Terms(name)...)
		}
		slices.SortFunc(named, func(a, b *Machine) int { return cmp.Compare(a.Slice, b.Slice) })
		for len(named) > 0 {
			slice := s.slices[named[0].Slice]
			var candidates members
			for isWanted := wanted(slice); len(named) > 0 && named[0].Slice == slice.ID; named = named[1:] {
				if isWanted {
					i, _ := slice.position(named[0])
					candidates.add(i)
				}
			}
			try(slice, candidates)
		}
		return
	}
	values, index := matchers.only(SiteLabel), s.sites
	if values == nil && s.cluster.CellLabel != "" {
		if values = matchers.only(s.cluster.CellLabel); values != nil {
			index = s.slicesByCellLabel()
		}
	}
	if values != nil {
		var ids []uint32
		for _, value := range values {
			ids = append(ids, index[value]...)
		}
		slices.Sort(ids)
		for _, id := range slices.Compact(ids) {
			try(s.slices[id], firstMembers(len(s.slices[id].Machines)))
		}
		return
	}
	for some := range slices.Chunk(s.slices, slicesAhead) {
		f.prefetch(some)
		for _, slice := range some {
			try(slice, firstMembers(len(slice.Machines)))
		}
	}
}

// filter applies matchers to slices. It runs a regular expression once for each distinct value.
type filter []test

type test struct {
	*Matcher
	verdicts map[string]bool
}

func newFilter(matchers Matchers) filter {
	f := make(filter, 0, len(matchers))
	// Machine names come last: each costs a test, so let the others thin them out.
	for _, names := range []bool{false, true} {
		for _, m := range matchers {
			if (m.Name == MachineLabel) == names {
				f = append(f, test{Matcher: m})
			}
		}
	}
	return f
}

func (t *test) passes(value string) bool {
	if t.pattern == nil {
		return t.Matches(value)
	}
	verdict, ok := t.verdicts[value]
	if !ok {
		if t.verdicts == nil {
			t.verdicts = map[string]bool{}
		}
		verdict = t.Matches(value)
		t.verdicts[value] = verdict
	}
	return verdict
}

// apply returns those of the candidates that match.
func (f filter) apply(slice *Slice, left members) members {
	for i := 0; i < len(f) && left != (members{}); i++ {
		switch t := &f[i]; {
		case t.within != nil:
			left = left.common(&t.within[slice.ID])
		case t.Name == SiteLabel:
			if !t.passes(slice.Site) {
				return members{}
			}
		case t.Name == MachineLabel:
			for j := range new(left).all {
				if !t.Matches(slice.Machines[j].Name) {
					left.remove(j)
				}
			}
		default:
			postings := slice.postings(t.Name)
			if len(postings) == 0 && !t.passes("") {
				return members{}
			}
			for j := range postings {
				if left.common(&postings[j].members) != (members{}) && !t.passes(postings[j].value) {
					left.subtract(&postings[j].members)
				}
			}
		}
	}
	return left
}

// regionIndex is shared by the snapshots that have the same slices, and built when a question first needs it.
type regionIndex struct {
	once   sync.Once
	slices map[string][]uint32

	unlabelledOnce sync.Once
	unlabelled     []*Machine // see [Catalog.Unlabelled]
}

// slicesByCellLabel returns the slices in which some machine has each value of the cell label, the empty one
// included. It goes by the labels, since a slice's Region says only why it was put where it is.
func (s *Catalog) slicesByCellLabel() map[string][]uint32 {
	if s.regions == nil {
		return nil
	}
	s.regions.once.Do(func() {
		index := map[string][]uint32{}
		for _, slice := range s.slices {
			postings := slice.postings(s.cluster.CellLabel)
			if len(postings) == 0 {
				index[""] = append(index[""], slice.ID)
			}
			for _, p := range postings {
				index[p.value] = append(index[p.value], slice.ID)
			}
		}
		s.regions.slices = index
	})
	return s.regions.slices
}
