package selection

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A selector's limits are those of its own series, but a rule of a profile limits all series of its metrics. So a rule
// must also leave room for the series that other selectors add to those metrics.

// ruleAmong returns a selector's rule for a target, beside some others.
func (s *Selector) ruleAmong(set Set, target map[string]string) scrape.Rule {
	rule := s.Rule
	for _, other := range set {
		if other == s || !s.mayShareMetric(other) || s.includes(other, target) {
			continue
		}
		theirs := other.Rule
		rule.Min = combine(rule.Min, theirs.Min, func(a, b float64) float64 { return min(a, b) })
		rule.Max = combine(greatest(&rule), greatest(&theirs), func(a, b float64) float64 { return max(a, b) })
		rule.TotalMax = combine(rule.TotalMax, theirs.TotalMax, func(a, b float64) float64 { return a + b })
		if rule.MaxSeries > 0 && theirs.MaxSeries > 0 {
			rule.MaxSeries = max(rule.MaxSeries+theirs.MaxSeries, 0)
		} else {
			rule.MaxSeries = 0
		}
	}
	return rule
}

// greatest returns the limit of one sample, which a limit of their total is too.
func greatest(r *scrape.Rule) *float64 {
	if r.Max == nil {
		return r.TotalMax
	}
	return r.Max
}

// combine returns no limit unless both have one.
func combine(a, b *float64, both func(a, b float64) float64) *float64 {
	if a == nil || b == nil || !scrape.IsKnown(both(*a, *b)) {
		return nil
	}
	return new(both(*a, *b))
}

// mayShareMetric tells whether two selectors may store series under one name.
func (s *Selector) mayShareMetric(other *Selector) bool {
	switch a, b := s.Rule, other.Rule; {
	case a.Metric != "" && b.Metric != "":
		return a.Metric == b.Metric
	case a.Metric != "":
		return other.mayGive(a.Metric)
	case b.Metric != "":
		return s.mayGive(b.Metric) && !IsReport(b.Metric)
	}
	return strings.HasPrefix(s.prefix, other.prefix) || strings.HasPrefix(other.prefix, s.prefix)
}

// includes tells whether, in the metrics that they share, a selector takes every series of a target that another takes.
func (s *Selector) includes(other *Selector, target map[string]string) bool {
	return s.as == other.as && !slices.ContainsFunc(s.others, func(m *labels.Matcher) bool {
		return target[m.Name] == "" && !slices.ContainsFunc(other.others, func(theirs *labels.Matcher) bool {
			return theirs.Name == m.Name && (theirs.Type == m.Type && theirs.Value == m.Value || theirs.Type == labels.MatchEqual && m.Matches(theirs.Value))
		})
	})
}
