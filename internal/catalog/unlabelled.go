package catalog

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// Unlabelled returns the machines with [wire.LabelsUnknown] whose true labels could change an answer about a metric in some time,
// given the question's matchers and the labels by which it groups.
func (s *Catalog) Unlabelled(metric string, matchers Matchers, by []string, span wire.Span) (found []*Machine) {
	if !GoesByLabels(matchers, by) && !slices.Contains(by, MachineLabel) || s.regions == nil {
		return nil
	}
	s.regions.unlabelledOnce.Do(func() {
		for _, slice := range s.slices {
			if len(slice.postings(wire.LabelsUnknown)) == 0 {
				continue
			}
			for _, m := range slice.Machines {
				if m.Label(wire.LabelsUnknown) != "" {
					s.regions.unlabelled = append(s.regions.unlabelled, m)
				}
			}
		}
	})
	for _, m := range s.regions.unlabelled {
		excludes := func(t *Matcher) bool {
			return t.Name == SiteLabel && !t.Matches(m.Site) || t.Name == MachineLabel && !t.Matches(cmp.Or(m.Label(wire.StandsFor), m.Name))
		}
		if s.mayGive(m, metric, span) && !slices.ContainsFunc(matchers, excludes) {
			found = append(found, m)
		}
	}
	return found
}

// mayGive tells whether a term has a source of a metric in some time.
func (s *Catalog) mayGive(m *Machine, metric string, span wire.Span) bool {
	return slices.ContainsFunc(m.Streams, func(in Stream) bool {
		has := in.Metric == s.metricIDs[metric] || metric == AnyMetric
		if !has && in.Target != nil {
			_, has = in.Target.Limits(metric)
		}
		return has && max(in.Start, span.From) < min(in.End, span.To)
	})
}
