package catalog

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Intent announces sources that are about to be declared.
//
// A source that became known only after its start would falsify answers already given. So new
// sources are first announced, and their starts are fixed only once a quorum of every shard holds
// the announcement. Meanwhile, a query that they could change waits.
type Intent struct {
	// Machines holds just the streams that begin, hand over or come into doubt, each with the earliest time at which it can.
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
	return slices.ContainsFunc(s.intent.Machines, func(m *Machine) bool {
		source, ok := m.Source(id)
		return ok && source.Start < to && matchers.Match(m)
	})
}

// AnnouncingUnaware adds to an intent, which may be nil, the sources of which some entries would doubt more.
func (s *Catalog) AnnouncingUnaware(intent *Intent, entries []wire.Machine) *Intent {
	for i := range entries {
		for source, spans := range s.UnawareBySource(&entries[i]) {
			from := source.firstUndoubted(spans)
			if from == model.Forever {
				continue
			}
			if intent == nil {
				intent = new(Intent)
			}
			m, metric := source.Machine, s.MetricName(source.Metric)
			if !slices.Contains(intent.Metrics, metric) {
				intent.Metrics = append(intent.Metrics, metric)
			}
			streams := []Stream{{Metric: uint32(slices.Index(intent.Metrics, metric) + 1), Start: from}}
			intent.Machines = append(intent.Machines, &Machine{Name: m.Name, Site: m.Site, Labels: m.Labels, Streams: streams})
		}
	}
	return intent
}
