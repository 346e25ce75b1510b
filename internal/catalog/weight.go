package catalog

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// seriesPerWeight is the streams of a machine that weighs 1.
	seriesPerWeight = 5
	// Nobody declares a target's series. A rule of its profile is taken to allow so many, unless it says.
	metricSeries, patternSeries = 10, 500
)

// weight returns what the machine counts for in the placement.
func (m *Machine) weight() int {
	series := len(m.Streams)
	for i := range m.Streams {
		if t := m.Streams[i].Target; t != nil && !t.Aside {
			series += t.likelySeries()
		}
	}
	return max((series+seriesPerWeight/2)/seriesPerWeight, 1)
}

func (t *Target) likelySeries() (n int) {
	for _, rule := range t.Profile.Compiled().Rules() {
		if rule.Metric == "" {
			n += patternSeries
		} else {
			n += min(cmp.Or(rule.MaxSeries, metricSeries), wire.DefaultQuota)
		}
	}
	return cmp.Or(t.Quota, min(n, wire.DefaultQuota))
}

func weightOf(machines []*Machine) (weight int) {
	for _, m := range machines {
		weight += m.weight()
	}
	return weight
}
