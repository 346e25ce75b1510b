package catalog

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// The machine [wire.Unnamed] stands for any number of others, with any labels. That is what a target's tail hides. So for questions,
// it has no labels, and each of its streams is a target that allows only that metric.
// That has an id which nothing stores, so all its time is a tail.

// StandsForMany tells whether a machine's name is that of a [wire.Unnamed], a [wire.RefusedMachine] or a [wire.PoolMachine].
func StandsForMany(name string) bool {
	return strings.HasPrefix(name, wire.Unnamed("")) || strings.HasPrefix(name, wire.RefusedMachine("")) || wire.IsPoolMachine(name)
}

// unnamedTerms returns those that have a stream or a label.
func (s *Catalog) unnamedTerms() (terms []*Machine) {
	for _, site := range slices.Sorted(maps.Keys(s.sites)) {
		for _, m := range s.Terms(wire.Unnamed(site)) {
			if len(m.Labels) > 0 || slices.ContainsFunc(m.Streams, func(in Stream) bool { return in.Target == nil }) {
				terms = append(terms, m)
			}
		}
	}
	return terms
}

// unnamingChange makes targets of their streams.
func (s *Catalog) unnamingChange() *Change {
	c := s.Next()
	for _, term := range s.unnamedTerms() {
		m := new(*term)
		m.Streams, m.Labels, c.Machines = slices.Clone(m.Streams), nil, append(c.Machines, m)
		for i := range m.Streams {
			in := &m.Streams[i]
			rule := wire.Rule{Metric: s.MetricName(in.Metric), Min: finiteLimit(in.Min), Max: finiteLimit(in.Max)}
			profile, err := newProfile([]wire.Rule{rule})
			if in.Target != nil || err != nil {
				continue
			}
			name := wire.TargetPrefix + "unnamed/" + rule.Metric
			if in.Metric = s.metricIDs[name]; in.Metric == 0 {
				if !slices.Contains(c.Metrics, name) {
					c.Metrics = append(c.Metrics, name)
				}
				in.Metric = uint32(len(s.metrics) + 1 + slices.Index(c.Metrics, name))
			}
			in.Target, in.Summed, in.isPart = &Target{Profile: profile}, "", false
		}
	}
	return c
}

func finiteLimit(limit float64) *float64 {
	if math.IsInf(limit, 0) {
		return nil
	}
	return &limit
}
