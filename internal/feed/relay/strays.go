package relay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// A stray is a sample at whose time nothing says that its target was scraped. Its up may be late or lost, its request may be
// a retry, or it may belong to no scrape, as a recording rule's does. If it is selected, its time must not pass for complete.

// maxUnscraped is the most metrics of an instance that each get a target because they belong to no scrape. Others share one.
const maxUnscraped = 256

// concludeStrays is conclude for those. v is the view whose labels they have, or nil.
func (a *assembly) concludeStrays(v *view, samples []gathered) (done bool) {
	a.hasLooseParts = a.hasLooseParts || v == nil && slices.ContainsFunc(samples, func(s gathered) bool { return len(s.sums) > 0 && s.view == nil })
	a.hasLooseSeries = a.hasLooseSeries || v == nil && !a.settled && hasSelected(samples)
	if !a.settled || !hasSelected(samples) {
		return a.expired
	}
	if !slices.ContainsFunc(samples, func(s gathered) bool { return len(s.names) > 0 && !s.isCovered }) {
		a.setAside(v, a.selected(v, samples))
		return true
	}
	a.stuck, a.scrapedMetrics = true, map[string]bool{}
	var hosts []*view
	byHost := map[*view][]gathered{}
	for _, s := range samples {
		if len(s.names) == 0 {
			continue
		}
		host := a.hostOf(v, s.member)
		switch {
		case host == nil:
		case s.isCovered || (s.hasOwnTimes || a.isUnscraped(host, s.member)) && a.isStampedStray(host, s.member):
			host = nil
		case !a.isUnscraped(host, s.member):
		case s.scraped && host.target != nil: // the scrapes around it must not pass for all there was
			a.showHole(host, samples)
		case !s.scraped && !a.awaitsUp(host, s.member):
			s.resumed = false
			a.showUnscraped(host, s.member)
			host = nil
		}
		if byHost[host] = append(byHost[host], s); len(byHost[host]) == 1 {
			hosts = append(hosts, host)
		}
	}
	for _, host := range hosts {
		switch isStored := host != nil && host.target != nil && host.isPlaced(); {
		case isStored && a.expired:
			a.giveUp(host, byHost[host], true)
		case isStored && a.time < host.first: // the source must reach back to it
			a.deliveryFor(key{host.machine, host.rule}).noteRan(instant(a.time))
		case a.expired:
			a.setAside(v, a.selected(v, byHost[host]))
		}
	}
	return a.expired
}

// hostOf returns the view that is nearest to a stray, or nil if its exporter has none.
func (a *assembly) hostOf(fit *view, m *member) *view {
	if len(a.of.views) == 0 {
		return nil
	}
	return cmp.Or(m.view, fit, a.of.bestView(m.series.Label, true), a.of.views[len(a.of.views)-1])
}

// awaitsUp tells whether a stray is likelier to be of a twin or a new target, whose first up is late, than of a rule: it has
// other labels than a view's up, and a metric that the view's scrapes have.
func (a *assembly) awaitsUp(v *view, m *member) bool {
	if m.fit == v || v.layout == nil || a.expired || a.hasLeft(longestPause.Milliseconds()) {
		return false
	}
	metric := m.series.Metric()
	if _, known := a.scrapedMetrics[metric]; !known {
		a.scrapedMetrics[metric] = slices.ContainsFunc(v.layout.members, func(other *member) bool { return other.series.Metric() == metric })
	}
	return a.scrapedMetrics[metric]
}

// isUnscraped tells whether the scrapes of a view leave no room for one at the gathering's time. A twin has its own times, so
// its scrapes say nothing of a series with this view's labels.
func (a *assembly) isUnscraped(v *view, m *member) bool {
	if slices.ContainsFunc(a.of.views, func(other *view) bool { return slices.Contains(other.closed, a.time) }) {
		return false
	}
	interval := a.gathering.interval
	before, after, inStep := int64(0), int64(model.Forever), false
	for _, t := range v.closed {
		if past := distance(t, a.time) % interval; min(past, interval-past) <= interval/20 {
			inStep = true
		}
		if t < a.time {
			before = max(before, t)
		} else {
			after = min(after, t)
		}
	}
	isBetween := slices.Contains(a.between, v.replica) || len(a.between) > 0 && m.fit != v
	// Of time before the scrapes that it remembers, only their rhythm tells.
	return isBetween || after-before <= cadence.Hold(interval) || before == 0 && len(v.closed) == maxClosed && !inStep
}

// showUnscraped makes a hole for a series that belongs to no scrape. Those that are stored would show it as certainly absent.
func (a *assembly) showUnscraped(v *view, m *member) {
	target, labels := selection.TargetName(a.of.job, func(string) bool { return false }), v.labels
	if v.outlet != nil {
		target = v.outlet.name
	}
	if m.fit != v {
		labels = map[string]string{"job": a.of.job, "instance": a.of.instance}
		maps.DeleteFunc(labels, func(name, _ string) bool { return v.labels[name] == "" })
	}
	if a.of.unscraped == nil {
		a.of.unscraped = map[string]*Rule{}
	}
	for _, metric := range m.names {
		name, profile := selection.ReportName(target, metric), []scrape.Rule{{Metric: metric}}
		if a.of.unscraped[metric] == nil && (len(a.of.unscraped) >= maxUnscraped || wire.CheckName("its name", name) != nil) {
			metric, name, profile = "", selection.ReportName(target, "unscraped"), a.Series.Profile(a.of.labels())
		}
		if known := a.of.unscraped[metric]; known == nil || len(labels) < len(known.target.Labels) {
			a.of.unscraped[metric] = targetRule(name, spool.NewTarget(labels, profile))
		}
		a.warn("unscraped", "a selected series comes between its target's scrapes, as that of a recording rule does, so its metric is unknown: "+
			"leave it out of --series or relay it with --metric, and end the stream that stands for it",
			"machine", v.machine, "series", m.series, "stream", name)
		a.deliveryFor(key{v.machine, a.of.unscraped[metric]}).noteRan(model.Span{From: max(a.time-2*a.gathering.interval, min(v.first, a.time)), To: a.time + 1})
	}
}
