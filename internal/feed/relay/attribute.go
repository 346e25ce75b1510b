package relay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Most series have all the labels of their up. But relabelling may take one off, and an exporter's own value may take its
// place. Such a series is of the nearest target that its exporter had scraped at that time. Its label is then overridden:
// the value that an up of that job has for it rules no selector out, and its target and all new ones leave it on their series.

// attribute sorts samples by their views, which it adds to those that have reports. nil stands for none.
func (a *assembly) attribute(views []*view, samples []gathered) (_ []*view, byView map[*view][]gathered) {
	byView = map[*view][]gathered{}
	give := func(v *view, s gathered) {
		if len(byView[v]) == 0 && !slices.Contains(views, v) {
			views = append(views, v)
		}
		byView[v] = append(byView[v], s)
	}
	scraped := slices.DeleteFunc(slices.Clone(a.of.views), func(v *view) bool { return !a.hasReportOf(v) && !slices.Contains(v.closed, a.time) })
	var loose []gathered
	for _, s := range samples {
		switch fit := a.fitOf(s.member); {
		case s.view != fit && slices.Contains(scraped, s.view):
			give(s.view, s)
		case fit != nil && fit.implied || slices.Contains(scraped, fit) || !a.settled: // a twin's up may be late
			give(fit, s)
		default:
			loose = append(loose, s)
		}
	}
	// A scrape that has failed, or is whole by its count, has no further series.
	scraped = slices.DeleteFunc(scraped, func(v *view) bool {
		return a.said(v, selection.Up) == 0 || a.isCountedWhole(v, byView[v]) || a.WholeAfter == 0 && slices.Contains(v.closed, a.time)
	})
	for _, s := range loose {
		candidates := slices.DeleteFunc(slices.Clone(scraped), func(v *view) bool { return !a.mayHaveGiven(v, s.member) })
		v := nearestView(candidates, s.series.Label, true)
		give(cmp.Or(v, s.fit), s)
		if v != nil && !a.mayBeTwins(v, s.member) { // or only a count can tell
			a.noteOverridden(v, s.member)
			continue
		}
		for i := 0; i < len(candidates) && len(s.names) > 0; i++ {
			if a.homeless == nil {
				a.homeless = map[*view]*member{}
			}
			a.homeless[candidates[i]], s.scraped = s.member, true
		}
	}
	return views, byView
}

// fitOf returns the view whose labels a member has, or nil.
func (a *assembly) fitOf(m *member) *view {
	if m.generation == a.of.generation && m.fit != nil {
		return m.fit
	}
	m.fit = nil
	switch {
	case len(a.of.views) > 0 && !a.of.views[0].implied:
		m.fit = a.of.bestView(m.series.Label, false)
	case len(m.names) > 0 && a.settled && a.hasWaited(a.of.born, a.gathering.interval+a.settling()): // an up has had its time
		m.fit = a.viewOf(a.of, a.impliedBy(labelsOf(m.series)), true)
	}
	m.generation, m.view = a.of.generation, a.stillOf(m)
	return m.fit
}

// stillOf returns the view that last gave a member, unless a new one has come whose labels it has.
func (a *assembly) stillOf(m *member) *view {
	if m.view == nil || m.view.implied || m.fit != nil && m.fit.last >= m.view.first {
		return m.fit
	}
	return m.view
}

// mayHaveGiven tells whether a series that differs from a view's up may still be of that view. A sender puts its replica
// label on everything, and a target whose labels the series does have comes first while it is being scraped.
func (a *assembly) mayHaveGiven(v *view, m *member) bool {
	if m.fit != nil && (m.fit.replica != v.replica || m.fit.last >= min(v.first, a.time-cadence.Hold(a.gathering.interval))) {
		return false
	}
	return !slices.ContainsFunc(v.own, func(l scrape.Label) bool { return a.isReplicaLabel(l.Name) && m.series.Label(l.Name) == "" }) &&
		(!a.mayBeTwins(v, m) || !slices.Contains(v.closed, a.time))
}

// mayBeTwins tells whether a series has another value for a replica label of a view, and so may be another sender's.
func (r *Relay) mayBeTwins(v *view, m *member) bool {
	return slices.ContainsFunc(v.own, func(l scrape.Label) bool {
		return r.isReplicaLabel(l.Name) && cmp.Or(m.series.Label(l.Name), l.Value) != l.Value
	})
}

// mayBeOf tells whether a view's scrape must account for a member.
func (a *assembly) mayBeOf(m *member, v *view) bool {
	fit := a.fitOf(m)
	if known := cmp.Or(m.view, fit); known != nil {
		return known == v
	}
	return (m.scraped || m.resumed) && m.history.last() >= v.first-cadence.Hold(a.gathering.interval) && a.mayHaveGiven(v, m)
}

// impliedBy returns those of a series' labels that are its target's, if there is no up to tell.
func (r *Relay) impliedBy(own []scrape.Label) []scrape.Label {
	return slices.DeleteFunc(own, func(l scrape.Label) bool {
		return l.Name != r.MachineLabel && (r.ReplicaLabels == nil || !r.isReplicaLabel(l.Name))
	})
}

func (of *instance) bestView(label func(name string) string, loosely bool) *view {
	return nearestView(of.views, label, loosely)
}

// nearestView returns the view with which a series shares the most labels, or nil if several do. Unless loosely is set,
// only those count whose labels it all has.
func nearestView(views []*view, label func(name string) string, loosely bool) (found *view) {
	most := -1
	for _, v := range views {
		agreeing := 0
		for _, l := range v.own {
			agreeing += int(one(label(l.Name) == l.Value))
		}
		switch fits := (!v.isLookalike || len(v.closed) > 0) && (loosely || agreeing == len(v.own)); {
		case fits && agreeing > most:
			found, most = v, agreeing
		case fits && agreeing == most:
			found = nil
		}
	}
	return found
}

// jobLabel names a label of a job's targets: of all, unless it has an instance.
type jobLabel struct{ job, instance, name string }

func (r *Relay) isOverridden(job, instance, name string) bool {
	all := r.overridden.Load()
	return all != nil && ((*all)[jobLabel{job, "", name}] || (*all)[jobLabel{job, instance, name}])
}

// sharedLabels returns those of a target's labels that all its series are taken to have.
func (r *Relay) sharedLabels(target map[string]string) map[string]string {
	kept := maps.Clone(target)
	maps.DeleteFunc(kept, func(name, _ string) bool { return r.isOverridden(target["job"], target["instance"], name) })
	return kept
}

// mayFeed tells whether a rule could match a series of a target.
func (r *Relay) mayFeed(rule *Rule, up labelSet) bool {
	return selection.MayMatch(rule.Matchers, func(name string) string {
		if r.isOverridden(up.get("job"), up.get("instance"), name) {
			return ""
		}
		return up.get(name)
	})
}

// noteOverridden notes the labels in which a series that is stored differs from its view, and widens the profiles of its job.
// Only its own target loses those labels, since that takes a term.
func (a *assembly) noteOverridden(v *view, m *member) {
	var found []jobLabel
	var changed []*instance
	for _, l := range v.own {
		if len(m.names)+len(m.sums) == 0 || m.series.Label(l.Name) == l.Value || v.labels[l.Name] == "" {
			continue
		}
		if !a.isOverridden(a.of.job, "", l.Name) {
			found = append(found, jobLabel{a.of.job, "", l.Name})
		}
		if len(m.names) > 0 && v.isPlaced() && v.outlet.declared[l.Name] != "" {
			v.outlet.declared, changed = maps.Clone(v.outlet.declared), a.namesakes[a.of.anywhere()]
			delete(v.outlet.declared, l.Name)
		}
	}
	if len(found) > 0 {
		a.addOverridden(found)
		a.selectorsChanged, changed = true, slices.Collect(maps.Values(a.instances))
	}
	for _, of := range changed {
		for i := 0; i < len(of.views) && of.job == a.of.job; i++ {
			a.defineTarget(of.views[i])
		}
	}
}

// followsLooseSeries tells whether an earlier scrape of a view may be about to take a label off its target. That term could
// not begin before a scrape which is stored with the label.
func (a *assembly) followsLooseSeries(v *view) bool {
	return slices.ContainsFunc(a.of.openIn(0, a.time), func(g *gathering) bool { return g.hasLooseSeries && g.hasReportOf(v) })
}

// adopts tells whether a view takes over an outlet as it is declared, so that no term is needed. One that was made before
// any up had come lacks the labels of that, which then stay on the series.
func (r *request) adopts(of *instance, v *view, o *outlet) bool {
	if o.job != of.job || o.instance != of.instance || slices.ContainsFunc(r.viewsAs(of, o.identity), func(other *view) bool { return !other.implied || v.implied }) {
		return false
	}
	implied := &view{own: r.impliedBy(slices.Clone(v.own))}
	if r.resolveView(of, implied); !o.hasUp && o.identity == implied.identity {
		var lacking []jobLabel
		for name := range v.labels {
			if implied.labels[name] == "" {
				lacking = append(lacking, jobLabel{of.job, of.instance, name})
			}
		}
		r.addOverridden(lacking)
		r.selectorsChanged = true
	}
	return r.serves(o.labels, v)
}

// serves tells whether a target's labels are those of a view, but for some that are overridden.
func (r *Relay) serves(declared map[string]string, v *view) bool {
	kept := maps.Clone(v.labels)
	maps.DeleteFunc(kept, func(name, _ string) bool {
		return declared[name] == "" && r.isOverridden(v.labels["job"], v.labels["instance"], name)
	})
	return maps.Equal(kept, declared)
}

func (r *Relay) addOverridden(labels []jobLabel) {
	all := maps.Clone(*cmp.Or(r.overridden.Load(), &map[jobLabel]bool{}))
	for _, l := range labels {
		all[l] = true
	}
	r.overridden.Store(&all)
}

func (r *request) saveOverridden() {
	if all := r.overridden.Load(); all != nil {
		r.save(0, &note{kind: overriddenNote, overridden: slices.Collect(maps.Keys(*all))})
	}
}
