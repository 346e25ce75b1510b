package catalog

import (
	"iter"
	"slices"
)

// Alike is the selected machines of a slice that agree in some labels.
type Alike struct {
	// Values has the value of each of the labels.
	Values []string

	slice             *Slice
	members, selected members
}

// Machine returns the first of the machines.
func (a *Alike) Machine() *Machine { return a.slice.Machines[a.members.first()] }

// Sources has a bit for each of the machines' sources, by its index among the selected ones. Those must be of streams.
func (a *Alike) Sources() [SliceSize / 64]uint64 { return a.members.among(&a.selected) }

// Places has those bits by the index among all the slice's sources of a metric.
func (a *Alike) Places(metric uint32) [SliceSize / 64]uint64 {
	return a.members.among(&a.slice.metricSources(metric).members)
}

// Splitter finds the machines that are alike from the indexes of their slices. A look at a machine would wait for memory
// several times. It reuses its memory, and its zero value is ready.
type Splitter struct {
	labels   []string
	postings [][]posting // of each label
	alike    Alike
}

// Split yields the selected machines for each combination of values that they have for some labels. Each lasts until the next.
func (p *Splitter) Split(s *Selected, labels []string) iter.Seq[*Alike] {
	return func(yield func(*Alike) bool) {
		all := p.begin(s, labels)
		if all != (members{}) {
			p.split(all, 0, yield)
		}
	}
}

func (p *Splitter) begin(s *Selected, labels []string) members {
	p.labels, p.postings = labels, p.postings[:0]
	for _, label := range labels {
		if label == SiteLabel || label == MachineLabel {
			p.postings = append(p.postings, nil)
		} else {
			p.postings = append(p.postings, s.Slice.postings(label))
		}
	}
	p.alike = Alike{Values: slices.Grow(p.alike.Values[:0], len(labels))[:len(labels)], slice: s.Slice, selected: s.machines()}
	return p.alike.selected
}

// split yields some machines, which agree in the first few labels, by their values of the others.
func (p *Splitter) split(left members, label int, yield func(*Alike) bool) (more bool) {
	const lookCost = 32 // postings take as long as a look at a machine
	if label == len(p.labels) {
		p.alike.members = left
		return yield(&p.alike)
	}
	name, postings, value := p.labels[label], p.postings[label], &p.alike.Values[label]
	switch {
	case name == SiteLabel:
		*value = p.alike.slice.Site
		return p.split(left, label+1, yield)
	case name == MachineLabel || len(postings) > lookCost*left.count():
		return p.splitByLooks(left, label, yield)
	case len(postings) == 0:
		*value = ""
		return p.split(left, label+1, yield)
	}
	for i := 0; left != (members{}); i++ {
		own := left.common(&postings[i].members)
		*value = postings[i].value
		if own != (members{}) && !p.split(own, label+1, yield) {
			return false
		}
		left.subtract(&own)
	}
	return true
}

// splitByLooks is split for a few machines, or for their names. The terms of a machine lie side by side.
func (p *Splitter) splitByLooks(left members, label int, yield func(*Alike) bool) (more bool) {
	name, machines := p.labels[label], p.alike.slice.Machines
	for left != (members{}) {
		var own members
		value := machines[left.first()].Label(name)
		for i := range left.all {
			if machines[i].Label(name) == value {
				own.add(i)
			} else if name == MachineLabel {
				break
			}
		}
		p.alike.Values[label] = value
		if !p.split(own, label+1, yield) {
			return false
		}
		left.subtract(&own)
	}
	return true
}

// Agree tells whether the selected machines have the same values for some labels, of which none is [MachineLabel].
func (s *Selected) Agree(labels []string) bool {
	all := s.machines()
	return !slices.ContainsFunc(labels, func(label string) bool {
		return label != SiteLabel && slices.ContainsFunc(s.Slice.postings(label), func(p posting) bool {
			own := all.common(&p.members)
			return own != members{} && own != all
		})
	})
}

// machines returns the machines of the sources.
func (s *Selected) machines() (found members) {
	if s.matched.count() == len(s.Sources) { // nobody has taken any away
		return s.matched
	}
	place := 0
	for i := range s.Sources {
		for s.Slice.Machines[place] != s.Sources[i].Machine {
			place++
		}
		found.add(place)
	}
	return found
}
