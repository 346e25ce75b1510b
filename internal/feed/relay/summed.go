package relay

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// A sum's stream says which labels its parts have had, so that the archive can refuse questions about them. One in which
// they differ describes no machine, and is not passed on.

// declareLabels declares those of the series that have just come.
func (j *judge) declareLabels(all []news) {
	var parts []*series
	for _, n := range all {
		if s := &j.book.series[n.place]; !s.isTarget && !s.excluded && (len(parts) == 0 || parts[len(parts)-1] != s) {
			parts = append(parts, s)
		}
	}
	if len(parts) > 0 {
		j.declareSummed(parts, j.latestDifferences(j.book))
	}
}

// declareParts declares the labels of a sum that is about to be stored.
func (j *judge) declareParts(s *addition) {
	parts := make([]*series, len(s.parts))
	for i, p := range s.parts {
		parts[i] = p.series
	}
	if !slices.Equal(parts, j.declared) {
		j.declared = parts
		j.declareSummed(parts, j.differences(parts))
	}
}

// declareKind defines a target, and spares a series that is no sum the refusals of one that may be. An earlier release may have fed it a sum, though.
func (f *feed) declareKind() {
	switch {
	case f.rule.view != nil && !f.rule.view.isPlaced() && f.source.Target() != nil: // its labels are of the past
		if _, _, next := f.around(f.begins()); next != nil && f.begins() != 0 {
			f.tx.Outdate(f.source, next.first)
		}
	case f.rule.target != nil:
		f.tx.DefineSince(f.source, f.rule.target, cmp.Or(f.rule.view, new(view)).first)
		if v := f.rule.view; v != nil && f.rule == v.rule {
			v.outlet.declared = wire.WithOwnLabels(f.rule.target.Labels)
		}
	case f.rule.Sum:
		f.declareRecorded()
	case slices.ContainsFunc(f.former.members, func(m formerMember) bool { return m.series != 0 }):
		f.tx.Sum(f.source, &wire.Summed{Labels: []string{wire.AnyLabel}})
	case f.declareRecorded():
		f.tx.Plain(f.source)
	}
}

// declareSummed declares the labels of some parts. One that their machine has is not summed away, in whichever terms that lacks it.
func (f *feed) declareSummed(parts []*series, mixed []string) {
	names := f.namesOf(parts)
	for i := 0; i < len(f.PassLabels) && f.machine != f.Unnamed; i++ {
		l := &f.relabellingOf(f.machine).passed[i]
		if slices.Contains(mixed, l.name) {
			f.warn("mixed "+l.name, "a label is not passed on, because the parts of a sum differ in it", "label", l.name, "machine", f.machine)
			l.shown, l.mixed = nil, f.book.newest+f.relabellingOf(f.machine).lapse()
		}
		isKeptBack := func(s *series) bool {
			_, err := passedValue(s.labels.get(l.name))
			return err != nil || l.mixed != 0
		}
		if !slices.ContainsFunc(parts, isKeptBack) {
			names = slices.DeleteFunc(names, func(name string) bool { return name == l.name })
		}
	}
	f.tx.Sum(f.source, &wire.Summed{Labels: names, Mixed: mixed})
}

// resumeMixed keeps other series from giving such a label back after a start, before the parts have come again.
func (r *Relay) resumeMixed(k key, b *book, now int64) {
	if !k.rule.Sum || len(r.PassLabels) == 0 {
		return
	}
	for _, name := range r.latestDifferences(b) {
		if l := r.labelsOf(k.machine).label(name); l != nil {
			l.mixed = now + patienceAt(int64(r.Interval), succession)
		}
	}
}

// latestDifferences returns the labels in which the parts of each sender's latest scrape differ. A change of labels
// is no difference.
func (r *Relay) latestDifferences(b *book) (names []string) {
	latest := map[int64][]*series{}
	for i := range b.series {
		s := &b.series[i]
		if s.isTarget || s.excluded || len(s.history) == 0 || s.history[len(s.history)-1].state != present {
			continue
		}
		switch others := latest[s.replica]; {
		case len(others) == 0 || s.history.last() > others[0].history.last():
			latest[s.replica] = []*series{s}
		case s.history.last() == others[0].history.last():
			latest[s.replica] = append(others, s)
		}
	}
	for _, parts := range latest {
		names = append(names, r.differences(parts)...)
	}
	return names
}

// differences returns the names of the labels in which some series differ.
func (r *Relay) differences(parts []*series) []string {
	parts = slices.DeleteFunc(slices.Clone(parts), func(s *series) bool { return s.labels == nil })
	return slices.DeleteFunc(r.namesOf(parts), func(name string) bool {
		return !slices.ContainsFunc(parts, func(s *series) bool { return s.labels.get(name) != parts[0].labels.get(name) })
	})
}

// namesOf returns the names of the labels that some series have, apart from their own name and their sender's labels.
func (r *Relay) namesOf(parts []*series) (names []string) {
	for _, s := range parts {
		for _, label := range s.labels {
			if label.Name == nameLabel || slices.Contains(names, label.Name) || s.unproved == 0 && r.isReplicaLabel(label.Name) {
				continue
			}
			if wire.CheckName("a label", label.Name) == nil { // or no question can name it
				names = append(names, label.Name)
			}
		}
	}
	return names
}
