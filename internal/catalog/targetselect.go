package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// Targets returns the slice's targets, sorted by machine and term. A machine may have several.
func (s *Slice) Targets() []Source {
	s.targetsOnce.Do(func() {
		for _, m := range s.Machines {
			for i := range m.Streams {
				if stream := &m.Streams[i]; stream.Target != nil {
					s.targets = append(s.targets, Source{ID: model.NewSourceID(stream.Metric, m.ID), Machine: m, Stream: stream})
				}
			}
		}
	})
	return s.targets
}

// Fixed returns the labels that all series of a target have, sorted by name: the site, the machine, the machine's labels
// and its own.
func (s Source) Fixed() []Label {
	return s.FixedIn(make([]Label, 0, 2+len(s.Machine.Labels)+len(s.Target.Labels)))
}

// FixedIn is [Source.Fixed] in the memory of dst.
func (s Source) FixedIn(dst []Label) []Label {
	fixed := append(dst[:0], s.Machine.Labels...)
	fixed = slices.DeleteFunc(fixed, func(l Label) bool { return s.Target.keepsOwn(l.Name) })
	fixed = withLabel(withLabel(fixed, Label{MachineLabel, s.Machine.Name}), Label{SiteLabel, s.Machine.Site})
	for _, l := range s.Target.Labels {
		if l.Name != wire.OwnLabels {
			fixed = withLabel(fixed, l)
		}
	}
	return fixed
}

// FixedLabel returns the value of one of [Source.Fixed], or "" if the label is open.
func (s Source) FixedLabel(name string) string {
	mayBecome := func(l Label) bool { return strings.HasSuffix(name, l.Name) }
	renamed := strings.HasPrefix(name, Exported) && (slices.ContainsFunc(s.Machine.Labels, mayBecome) || slices.ContainsFunc(s.Target.Labels, mayBecome))
	if renamed || name == wire.OwnLabels || s.Target.keepsOwn(name) {
		return fixedIn(s.Fixed(), name)
	}
	return cmp.Or(s.Machine.Label(name), fixedIn(s.Target.Labels, name))
}

func fixedIn(labels []Label, name string) string {
	if i := slices.IndexFunc(labels, func(l Label) bool { return l.Name == name }); i >= 0 {
		return labels[i].Value
	}
	return ""
}

// SeriesLabels returns, in the memory of dst, all the labels of a series whose target has some fixed ones.
func SeriesLabels(dst, fixed []Label, series scrape.Series) []Label {
	dst = append(dst[:0], fixed...)
	for name, value := range series.Labels() {
		dst = WithOwnLabel(dst, Label{name, value})
	}
	return dst
}

// WithOwnLabel adds a series' own label to sorted ones, under the name that answers give it.
func WithOwnLabel(sorted []Label, l Label) []Label {
	if l.Name == VariantLabel {
		l.Name = Exported + l.Name
	}
	return withLabel(sorted, l)
}

// VariantLabel tells a bound from a value in the Prometheus API, so no series keeps a label of that name.
const VariantLabel = "__lacuna__"

// Exported comes before the name of a label that disagrees with an earlier one.
const Exported = "exported_"

// withLabel adds a label to sorted ones. It is renamed for as long as it disagrees with one of them.
func withLabel(sorted []Label, l Label) []Label {
	for ; ; l.Name = Exported + l.Name {
		at := len(sorted) // they are few
		for at > 0 && isAfter(sorted[at-1].Name, l.Name) {
			at--
		}
		if at == 0 || sorted[at-1].Name != l.Name {
			sorted = append(sorted, l)
			for i := len(sorted) - 1; i > at; i-- {
				sorted[i] = sorted[i-1]
			}
			sorted[at] = l
			return sorted
		}
		if sorted[at-1].Value == l.Value {
			return sorted
		}
	}
}

// isAfter is a > b. Most names differ in their first byte.
func isAfter(a, b string) bool {
	if a != "" && b != "" && a[0] != b[0] {
		return a[0] > b[0]
	}
	return a > b
}

// SelectTargets returns the targets that answer for a metric, unless a fixed label fails a matcher. They are in order of
// slice id, and Whole is never set. The matchers must not be narrowed.
func (s *Catalog) SelectTargets(metric string, matchers Matchers) []Selected {
	return s.selectTargets(newTargetFilter(metric, matchers))
}

func (s *Catalog) selectTargets(f *targetFilter) (found []Selected) {
	if !s.hasTargets {
		return nil
	}
	f.in = s
	s.match(f.always, func(slice *Slice, _ members) {
		if selected := f.apply(slice); len(selected.Sources) > 0 {
			found = append(found, selected)
		}
	})
	return s.withPools(found, f)
}

// SelectTargetsIn is SelectTargets within the slice with that id.
func (s *Catalog) SelectTargetsIn(slice uint32, metric string, matchers Matchers) Selected {
	f := newTargetFilter(metric, matchers)
	f.in = s
	return f.apply(s.slices[slice])
}

// MayHaveTargets is false only if no machine has one.
func (s *Catalog) MayHaveTargets() bool { return s.hasTargets }

func hasTarget(m *Machine) bool {
	for i := range m.Streams {
		if m.Streams[i].Target != nil {
			return true
		}
	}
	return false
}

type targetFilter struct {
	metric string
	tests  filter
	always Matchers // those of the labels that every target fixes
	// hashes has, for each test that lists the values which pass, their hashes in order.
	hashes [][]uint32
	// candidates, unless it is nil, narrows [AnyMetric].
	candidates func(Profile) Candidates
	// testsNames says that a matcher is of machines. Pools then pass by the machines of the catalog that it is in, if that is set.
	testsNames bool
	in         *Catalog
}

func newTargetFilter(metric string, matchers Matchers) *targetFilter {
	always := slices.DeleteFunc(slices.Clone(matchers), func(m *Matcher) bool { return !IsAlwaysFixed(m.Name) })
	f := &targetFilter{metric: metric, tests: newFilter(matchers), always: always, hashes: make([][]uint32, len(matchers))}
	for i, t := range f.tests {
		f.testsNames = f.testsNames || t.Name == MachineLabel
		for _, value := range t.values() {
			f.hashes[i] = append(f.hashes[i], hashOfValue(value))
		}
		slices.Sort(f.hashes[i])
	}
	return f
}

func (f *targetFilter) apply(slice *Slice) Selected {
	none, all := Selected{Slice: slice}, slice.Targets()
	if len(all) == 0 || len(f.metric) > scrape.MaxNameBytes {
		return none
	}
	if f.needsEachOf(slice) {
		return f.applyToEach(slice)
	}
	narrowest, hashes, first := f.narrowestColumn(slice)
	if first == len(all) {
		return none
	}
	index := slice.targetKinds()
	answers := make([]byte, 0, 32)
	for _, t := range index.kinds {
		answers = append(answers, 0)
		if f.answersFor(t) {
			answers[len(answers)-1] = 1
		}
	}
	find := func() Selected {
		selected := none
		for i := first; i < len(all); i = narrowest.next(i+1, hashes) {
			if answers[index.kindOf[i]] != 0 && (narrowest == nil || f.matches(all[i])) {
				selected.add(all[i])
			}
		}
		if len(selected.Sources) == len(all) {
			selected.Sources = all
		}
		selected.ends = endsOf(selected.Sources)
		return selected
	}
	if narrowest != nil {
		return find()
	}
	return index.ofKinds.get(string(answers), find)
}

// narrowestColumn returns the column of the test that passes over the most targets of a slice at its beginning, the test's hashes, and
// the first target that may pass. The column is nil if all of them pass every test, or if none does.
func (f *targetFilter) narrowestColumn(slice *Slice) (narrowest column, hashes []uint32, first int) {
	for i := range f.tests {
		t := &f.tests[i]
		if t.Name == SiteLabel {
			if !t.passes(slice.Site) {
				return nil, nil, len(slice.Targets())
			}
			continue
		}
		c := slice.column(t.Name)
		next := c.next(0, f.hashes[i])
		if c != nil && (narrowest == nil || next > first) {
			narrowest, hashes, first = c, f.hashes[i], next
		}
	}
	return narrowest, hashes, first
}

func (s *Selected) add(target Source) {
	s.Sources = append(s.Sources, target)
	s.Terms = s.Terms || target.Machine.Term() > 1 || target.Resumes != 0 || target.Ended
}

func (f *targetFilter) passes(s Source) bool { return f.matches(s) && f.answersFor(s.Target) }

func (f *targetFilter) matches(s Source) bool {
	for i := range f.tests {
		if value := s.FixedLabel(f.tests[i].Name); value != "" && !f.tests[i].passes(value) && !f.mayHide(s, f.tests[i].Matcher) {
			return false
		}
	}
	return true
}

func (f *targetFilter) answersFor(t *Target) bool {
	if f.metric == AnyMetric {
		return f.answersForAny(t)
	}
	_, answers := t.Limits(f.metric)
	return answers
}
