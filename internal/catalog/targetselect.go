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
	fixed := append(make([]Label, 0, 2+len(s.Machine.Labels)+len(s.Target.Labels)), s.Machine.Labels...)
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
		if name == VariantLabel {
			name = Exported + name
		}
		dst = withLabel(dst, Label{name, value})
	}
	return dst
}

// VariantLabel tells a bound from a value in the Prometheus API, so no series keeps a label of that name.
const VariantLabel = "__lacuna__"

// Exported comes before the name of a label that disagrees with an earlier one.
const Exported = "exported_"

// withLabel adds a label to sorted ones. It is renamed for as long as it disagrees with one of them.
func withLabel(sorted []Label, l Label) []Label {
	for ; ; l.Name = Exported + l.Name {
		at, taken := slices.BinarySearchFunc(sorted, l.Name, func(l Label, name string) int { return strings.Compare(l.Name, name) })
		if !taken {
			return slices.Insert(sorted, at, l)
		}
		if sorted[at].Value == l.Value {
			return sorted
		}
	}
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
	s.match(f.always, func(slice *Slice, _ members) {
		if selected := f.apply(slice); len(selected.Sources) > 0 {
			found = append(found, selected)
		}
	})
	return found
}

// SelectTargetsIn is SelectTargets within the slice with that id.
func (s *Catalog) SelectTargetsIn(slice uint32, metric string, matchers Matchers) Selected {
	return newTargetFilter(metric, matchers).apply(s.slices[slice])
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
	allows map[Profile]bool
	// candidates, unless it is nil, narrows [AnyMetric].
	candidates func(Profile) Candidates
}

func newTargetFilter(metric string, matchers Matchers) *targetFilter {
	always := slices.DeleteFunc(slices.Clone(matchers), func(m *Matcher) bool { return m.Name != SiteLabel && m.Name != MachineLabel })
	return &targetFilter{metric, newFilter(matchers), always, map[Profile]bool{}, nil}
}

func (f *targetFilter) apply(slice *Slice) Selected {
	all := f.answering(slice)
	if !slices.ContainsFunc(f.tests, func(t test) bool { return t.Name != SiteLabel || !t.Matches(slice.Site) }) {
		return all
	}
	return selectTargets(slice, all.Sources, f.matches)
}

func selectTargets(slice *Slice, among []Source, passes func(Source) bool) Selected {
	selected := Selected{Slice: slice}
	for _, target := range among {
		if passes(target) {
			selected.Sources = append(selected.Sources, target)
			selected.Terms = selected.Terms || target.Machine.Term() > 1 || target.Resumes != 0 || target.Ended
		}
	}
	if len(selected.Sources) == len(among) {
		selected.Sources = among
	}
	selected.ends = endsOf(selected.Sources)
	return selected
}

// metricTargets is those of a slice that answer for a metric.
type metricTargets struct {
	metric string
	Selected
}

// keptMetrics is for how many a slice remembers them. A pattern allows any number.
const keptMetrics = 16

func (f *targetFilter) answering(slice *Slice) Selected {
	if len(slice.Targets()) == 0 || len(f.metric) > scrape.MaxNameBytes {
		return Selected{Slice: slice}
	}
	if f.candidates != nil { // which the metric does not tell
		return selectTargets(slice, slice.Targets(), f.answers)
	}
	known := *cmp.Or(slice.targetsByMetric.Load(), new([]metricTargets))
	for i := range known {
		if known[i].metric == f.metric {
			return known[i].Selected
		}
	}
	found := metricTargets{strings.Clone(f.metric), selectTargets(slice, slice.Targets(), f.answers)}
	slice.targetsByMetric.Store(new(append([]metricTargets{found}, known[:min(len(known), keptMetrics-1)]...)))
	return found.Selected
}

func (f *targetFilter) passes(s Source) bool { return f.matches(s) && f.answers(s) }

func (f *targetFilter) matches(s Source) bool {
	for i := range f.tests {
		if value := s.FixedLabel(f.tests[i].Name); value != "" && !f.tests[i].passes(value) {
			return false
		}
	}
	return true
}

func (f *targetFilter) answers(s Source) bool {
	if f.metric == AnyMetric {
		return f.answersForAny(s.Target)
	}
	allows, known := f.allows[s.Target.Profile]
	if !known {
		_, allows = s.Target.Profile.Limits(f.metric)
		f.allows[s.Target.Profile] = allows
	}
	return allows && s.Target.answersFor(f.metric)
}
