package catalog

import (
	"slices"
)

// Intent announces sources that are about to be declared.
//
// A source that became known only after its start would falsify answers already given. So new
// sources are first announced, and their starts are fixed only once a quorum of every shard holds
// the announcement. Meanwhile, a query that they could change waits.
type Intent struct {
	// Machines holds just the streams that begin or hand over, each with the earliest time at which it can.
	Machines []*Machine
	// Metrics names the metrics of those streams, by id − 1.
	Metrics []string
}

// Intent returns the open announcement, or nil.
func (s *Catalog) Intent() *Intent { return s.intent }

// Undecided reports whether an announced source could match a query whose range ends at to.
func (s *Catalog) Undecided(metric string, matchers Matchers, to int64) bool {
	if s.intent == nil {
		return false
	}
	id := uint32(slices.Index(s.intent.Metrics, metric) + 1)
	targets := newTargetFilter(metric, matchers)
	return slices.ContainsFunc(s.intent.Machines, func(m *Machine) bool {
		for i := range m.Streams {
			if in := &m.Streams[i]; in.Target != nil && in.Start < to && targets.passes(Source{Machine: m, Stream: in}) {
				return true
			} else if in.Target == nil && in.Start < to && metric == AnyMetric && matchers.Match(m) {
				return true
			}
		}
		source, ok := m.Source(id)
		return ok && source.Start < to && matchers.Match(m)
	})
}
