package relay

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// mayHaveMoved tells whether a view's first scrape may be of an exporter that has given the same slot already, at another
// address of its machine. The two would both count there. That ends once the other target goes on, since it is then another exporter.
func (a *assembly) mayHaveMoved(v *view) bool {
	interval := a.gathering.interval
	slot := model.Span{From: a.time, To: a.time + 1}.Whole(periodFor(interval))
	if a.time != v.first {
		return false
	}
	return slices.ContainsFunc(a.outlets[v.machine], func(o *outlet) bool {
		if o.job != a.of.job || o.instance == a.of.instance || o.last >= slot.To || !a.wasScrapedBefore(o, slot.From) {
			return false
		}
		isDue := o.last+interval >= slot.From-interval/20 && o.last+interval < slot.To+interval/20 && v.last-a.time <= cadence.Hold(interval)
		return slot.Contains(o.last) || isDue
	})
}

// wasScrapedBefore tells whether the sender at hand has had an outlet's target since before some time.
func (a *assembly) wasScrapedBefore(o *outlet, t int64) bool {
	other := a.instances[instanceKey{a.of.address, o.job, o.instance, ""}]
	return other != nil && slices.ContainsFunc(other.views, func(v *view) bool { return v.identity == o.identity && v.first < t })
}
