package catalog

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// AnyMetric stands for all metrics, in a selection of targets and in the checks of a question.
const AnyMetric = ""

// Pass tells whether a value passes every matcher, whatever their labels.
func (ms Matchers) Pass(value string) bool {
	return !slices.ContainsFunc(ms, func(m *Matcher) bool { return !m.Matches(value) })
}

// MatchLabels tells whether a series with some labels passes every matcher.
func (ms Matchers) MatchLabels(all []Label) bool {
	return !slices.ContainsFunc(ms, func(m *Matcher) bool { return !m.Matches(fixedIn(all, m.Name)) })
}

// Prefix returns how all values begin that pass every matcher, as far as their patterns show at a glance.
func (ms Matchers) Prefix() (prefix string) {
	const longestPattern = 256 // that is worth compiling for this
	for _, m := range ms {
		if m.Type == labels.MatchRegexp && len(m.Value) <= longestPattern {
			prefix = max(prefix, scrape.Prefix(m.Value))
		}
	}
	return prefix
}

// Listed returns in order all the values that pass every matcher, if one of them is a list.
func (ms Matchers) Listed() (values []string, isList bool) {
	for _, m := range ms {
		if list := m.values(); list != nil {
			return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(list))), func(v string) bool { return !ms.Pass(v) }), true
		}
	}
	return nil, false
}

// StreamMetrics returns the metrics of streams whose names pass some matchers.
func (s *Catalog) StreamMetrics(names Matchers) []string {
	if listed, isList := names.Listed(); isList {
		return listed
	}
	return slices.DeleteFunc(slices.Clone(s.Metrics()), func(metric string) bool {
		return s.hasTargets && wire.IsTarget(metric) || !names.Pass(metric)
	})
}

// Candidates are the metrics that a profile allows, of those whose names pass some matchers.
type Candidates struct {
	Named []string
	// Others tells that there may be more, whose names neither spells out.
	Others bool
}

// CandidatesOf returns a function that finds them, and remembers those of each profile.
func CandidatesOf(names Matchers) func(Profile) Candidates {
	listed, isList := names.Listed()
	known := map[Profile]Candidates{}
	return func(profile Profile) Candidates {
		c, found := known[profile]
		if found {
			return c
		}
		c.Named = slices.Clone(listed)
		if !isList {
			for _, rule := range profile.Compiled().Rules() {
				c.Named, c.Others = append(c.Named, rule.Metric), c.Others || rule.Pattern != ""
			}
			slices.Sort(c.Named)
		}
		c.Named = slices.DeleteFunc(slices.Compact(c.Named), func(metric string) bool {
			_, allowed := profile.Limits(metric)
			return !allowed || metric == AnyMetric || !names.Pass(metric)
		})
		known[profile] = c
		return c
	}
}

// SelectTargetsNamed is [Catalog.SelectTargets] for the metrics whose names pass some matchers.
func (s *Catalog) SelectTargetsNamed(names, matchers Matchers) []Selected {
	return s.selectTargets(newNamesFilter(names, matchers))
}

// SelectTargetsNamedIn is SelectTargetsNamed within the slices with some ids.
func (s *Catalog) SelectTargetsNamedIn(ids []uint32, names, matchers Matchers) (found []Selected) {
	f := newNamesFilter(names, matchers)
	f.in = s
	for _, id := range ids {
		found = append(found, f.apply(s.slices[id]))
	}
	return found
}

func newNamesFilter(names, matchers Matchers) *targetFilter {
	if listed, _ := names.Listed(); len(listed) == 1 && listed[0] != AnyMetric {
		return newTargetFilter(listed[0], matchers)
	}
	f := newTargetFilter(AnyMetric, matchers)
	f.candidates = CandidatesOf(names)
	return f
}

// answersForAny tells whether a target answers for any metric of a filter for [AnyMetric].
func (f *targetFilter) answersForAny(t *Target) bool {
	if t.Aside || f.candidates == nil {
		return !t.Aside
	}
	c := f.candidates(t.Profile)
	return c.Others || slices.ContainsFunc(c.Named, t.answersFor)
}
