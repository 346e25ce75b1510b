package relay

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// mayHaveMoved tells whether a view's first scrape may be of an exporter that has given the same slot already, under another
// job or instance of its machine. The two would both count there. That ends once the other target goes on.
func (a *assembly) mayHaveMoved(v *view, samples []gathered) bool {
	if a.time != v.first {
		return false
	}
	interval := a.gathering.interval
	slot := model.Span{From: a.time, To: a.time + 1}.Whole(periodFor(interval))
	return slices.ContainsFunc(a.outlets[v.machine], func(o *outlet) bool {
		other := a.instances[instanceKey{a.of.address, o.job, o.instance, ""}]
		isDue := o.last+interval >= slot.From-interval/20 && o.last+interval < slot.To+interval/20 && v.last-a.time <= cadence.Hold(interval)
		if other == nil || other == a.of || o.last >= slot.To || !slot.Contains(o.last) && !isDue {
			return false
		}
		return slices.ContainsFunc(other.views, func(old *view) bool {
			return old.identity == o.identity && old.first < slot.From && old.mayShareMetricWith(samples)
		})
	})
}

// mayShareMetricWith tells whether the view's latest scrape may have had the metric of any of some selected samples.
func (v *view) mayShareMetricWith(samples []gathered) bool {
	if v.layout == nil { // it has had no whole scrape since the start
		return v.target != nil && hasSelected(samples)
	}
	metrics := map[string]bool{}
	for _, m := range v.layout.members {
		metrics[m.series.Metric()] = true
	}
	return slices.ContainsFunc(samples, func(s gathered) bool { return len(s.names) > 0 && metrics[s.series.Metric()] })
}
