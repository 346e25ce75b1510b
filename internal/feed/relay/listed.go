package relay

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/sender"
)

// A sender's list says which targets it has, and when it last scraped each. A target that has been scraped and not heard
// gets its sources at once, as holes that its samples can still fill. The list also shows which targets stand side by side.

// listAddress is the sender that says, in a sum's book, that a listed target is down until its own sender has spoken.
const listAddress = "list"

// listings is what the senders' lists have shown, and which of their targets have been heard. Only transactions use it.
type listings struct {
	lists []targetList
	lags  lags
	// heard has the targets of each job and instance, and newest is the time of the latest report of any.
	heard  map[instanceKey]map[string]*hearing
	newest int64
}

// targetList is the targets of one sender.
type targetList struct {
	// name stands for the sender in notes. Until the sender has been read, state is nil, and filtering comes from the notes.
	name      name
	state     *sender.State
	filtering sender.Filtering
	// targets has the targets of each job and instance, by identity.
	targets map[instanceKey]map[string]*listedTarget
	// dropped has the identities that have left the list, and when.
	dropped map[string]int64
	// leaving has the targets that left it before they were heard or declared.
	leaving []*listedTarget
}

type listedTarget struct {
	key      instanceKey
	identity string
	labels   map[string]string
	// isNew says that the first list did not have it.
	isNew bool
	// latest is the time of its latest scrape. since is that of the first which this relay should have got, and noticed
	// when the list showed that, by the relay's clock.
	latest, since, noticed int64
	// declared is the latest scrape for which it has been declared unheard. It isSettled once nothing is left to declare.
	declared  int64
	isSettled bool
	note      storedNote
}

// hearing has the times of a target's first up and first count, and when it last came by the relay's clock.
type hearing struct{ up, count, last int64 }

// heardReport is an up or a count of a request.
type heardReport struct {
	key      instanceKey
	identity string
	hearing
}

// identityOfUp returns the identity of the view that a report with some labels gets.
func (r *Relay) identityOfUp(all map[string]string) string {
	telling := maps.Clone(all)
	maps.DeleteFunc(telling, func(name, value string) bool { return value == "" || name == nameLabel || r.isReplicaLabel(name) })
	return identityOf(telling)
}

// hearReport notes a series of a request, if it is an up or a count and there are lists to compare it with.
func (r *request) hearReport(name string, s *sent) {
	if len(r.Senders) == 0 || name != selection.Up && name != countName {
		return
	}
	all, first := map[string]string{}, int64(0)
	for _, l := range s.labels {
		all[l.Name] = l.Value
	}
	for _, given := range s.samples {
		if isReal(given) && r.isPlausible(given.Timestamp) {
			first = earlier(first, given.Timestamp)
		}
	}
	times := hearing{up: first * one(name == selection.Up), count: first * one(name == countName)}
	r.heardReports = append(r.heardReports, heardReport{r.exporterOf("", s.labels), r.identityOfUp(all), times})
}

// noteHeard adds the request's reports. To do so again changes nothing, so only its notes are undone.
func (r *request) noteHeard() {
	for _, report := range r.heardReports {
		h := cmp.Or(r.listings.heard[report.key][report.identity], &hearing{})
		putUnder(r.listings.heard, report.key, report.identity, &hearing{earlier(h.up, report.up), earlier(h.count, report.count), r.now})
		r.saveHeardOf(report.key)
		r.listings.newest = max(r.listings.newest, report.up, report.count)
	}
}

// reviewListings takes in the senders' latest lists, and acts on them.
func (r *request) reviewListings() {
	for i, s := range r.Senders {
		list := &r.listings.lists[i]
		if state := s.Latest(); state != list.state {
			r.updateList(list, state)
		}
		for k, targets := range list.targets {
			r.joinListed(k, targets)
			for _, target := range targets {
				r.reviewListed(list, target)
				r.saveAwaited(list, target, !target.isSettled && (target.isNew || target.since != 0))
			}
		}
		leaving := list.leaving
		r.undo = append(r.undo, func() { list.leaving = leaving })
		list.leaving = slices.DeleteFunc(slices.Clone(leaving), func(target *listedTarget) bool {
			isDone := r.reviewListed(list, target)
			if isDone {
				r.endListedInSums(target, target.latest+r.interval/2)
			}
			r.saveAwaited(list, target, !isDone)
			return isDone
		})
	}
}

func (r *request) updateList(list *targetList, state *sender.State) {
	next := map[instanceKey]map[string]*listedTarget{}
	for _, t := range state.Targets {
		k, identity := r.exporterOf("", seriesWith(selection.Up, t.Labels)), r.identityOfUp(t.Labels)
		// An earlier relay may have got the scrapes that the first list shows.
		target := cmp.Or(list.targets[k][identity], &listedTarget{
			key: k, identity: identity, labels: t.Labels, isNew: list.state != nil, latest: t.Scraped * one(list.state == nil),
		})
		if target.since == 0 && t.Scraped != target.latest && r.isPlausible(t.Scraped) {
			target.since, target.noticed = t.Scraped, r.now
		}
		target.latest = cmp.Or(t.Scraped, target.latest) // a sender that has restarted shows none
		putUnder(next, k, identity, target)
	}
	patience := patienceAt(r.interval, keepMember)
	dropped := map[string]int64{}
	for identity, at := range list.dropped {
		if at > r.now-patience {
			dropped[identity] = at
		}
	}
	for k, targets := range list.targets {
		for identity, target := range targets {
			if next[k][identity] == nil {
				dropped[identity], list.leaving = r.now, append(list.leaving, target)
			}
		}
	}
	*list = targetList{list.name, state, state.Filtering, next, dropped, list.leaving}
	maps.DeleteFunc(r.listings.heard, func(_ instanceKey, targets map[string]*hearing) bool {
		maps.DeleteFunc(targets, func(_ string, h *hearing) bool { return h.last < r.now-patience })
		return len(targets) == 0
	})
}

func seriesWith(metric string, labels map[string]string) (series labelSet) {
	all := withLabel(labels, nameLabel, metric)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		series = append(series, prompb.Label{Name: name, Value: all[name]})
	}
	return series
}

func (r *Relay) isListed(k instanceKey, identity string) bool {
	return slices.ContainsFunc(r.listings.lists, func(l targetList) bool { return l.targets[k][identity] != nil })
}

// joinListed records that the targets which one sender lists for an exporter are no copies of each other.
func (r *request) joinListed(k instanceKey, targets map[string]*listedTarget) {
	for i := 0; len(targets) > 1 && i < len(r.namesakes[k]); i++ {
		var first *view
		for _, v := range r.namesakes[k][i].views {
			if targets[v.identity] == nil {
				continue
			}
			first = cmp.Or(first, v)
			if v.identity != first.identity {
				r.join(r.namesakes[k][i], first, v)
			}
		}
	}
}

// firstHeard returns the time of the first scrape of a listed target that has come, or zero. A sender that drops nothing
// must bring the count too. A target that no list has may be the listed one under other labels.
func (r *request) firstHeard(list *targetList, k instanceKey, identity string) (first int64) {
	timeOf := func(h *hearing) int64 {
		if list.filtering == sender.DropsNone {
			return max(h.up, h.count) * one(h.up != 0 && h.count != 0)
		}
		return h.up
	}
	if h := r.listings.heard[k][identity]; h != nil {
		return timeOf(h)
	}
	for other, h := range r.listings.heard[k] {
		if list.state != nil && !r.isListed(k, other) {
			first = earlier(first, timeOf(h))
		}
	}
	return first
}

// reviewListed declares a target that has not been heard in time. It tells whether all is done for the scrapes that the list has shown.
func (r *request) reviewListed(list *targetList, target *listedTarget) (isDone bool) {
	if target.since == 0 || target.isSettled {
		return true
	}
	before, first := *target, r.firstHeard(list, target.key, target.identity)
	r.undo = append(r.undo, func() { *target = before })
	switch {
	case first != 0 && first <= target.since+r.interval/2, r.scraped[[2]string{target.key.job, target.key.instance}]:
		target.isSettled = true
	case first == 0 && list.filtering == sender.Hidden, target.declared == target.latest:
		return true
	case r.now < target.noticed+r.settling(): // it may be on its way
		return false
	case !target.isNew && r.listings.newest < target.since+r.settling(): // its sender may not write here yet, or be behind with all that it had
		return false
	default:
		r.warn("unheard", "a sender has scraped a target whose samples have not come, so their time is unknown", "target", target.identity)
		r.declareListed(target, first)
		// Its streams may begin a little after its up.
		target.declared, target.isSettled = target.latest, first != 0 && target.latest > first+cadence.Hold(r.interval)
	}
	if first != 0 {
		r.endListedInSums(target, first)
	}
	return true
}

// declareListed sees to it that the sources which a target feeds, or would, begin with its first scrape. It has been heard
// from the time first on, or not at all if that is zero.
func (r *request) declareListed(target *listedTarget, first int64) {
	up := r.listedUp(target)
	due := func(k key) *delivery {
		d := r.deliveryFor(k)
		d.downSince = earlier(d.downSince, target.since)
		return d
	}
	if v := r.placeListed(up.labels, first != 0); v != nil {
		if v.target != nil && v.sums == nil {
			due(key{v.machine, v.rule})
		}
		if report := r.reportOf(v, selection.Up); report.target != nil {
			due(key{v.machine, v.ruleFor(selection.ReportName(v.outlet.name, selection.Up), report.target)})
		}
	}
	if first == 0 {
		r.sight(&sent{labels: up.labels, samples: []prompb.Sample{{Timestamp: target.since}}}, exporterWitness(target.key.job, target.key.instance))
	}
	for t := max(target.since, target.declared+r.interval); t < cmp.Or(first, target.latest+r.interval)-r.interval/2; t += r.interval {
		up.samples = append(up.samples, prompb.Sample{Timestamp: t})
	}
	for i := range r.Rules {
		k := key{r.machineOfUp(&up), &r.Rules[i]}
		isExpected := r.targets.feeds(k) || first == 0 && r.targets.hasGiven(up.labels.get("job"), k.rule)
		if k.machine == "" || !isExpected || !r.mayFeed(k.rule, up.labels) {
			continue
		}
		d := due(k)
		isKnown := func(s series) bool {
			return s.isTarget && s.series == up.series && s.address != listAddress && s.history.begunBy(target.since) > 0
		}
		if k.rule.Sum && len(up.samples) > 0 && !slices.ContainsFunc(cmp.Or(r.books[k], &book{}).series, isKnown) {
			d.arrivals = append(d.arrivals, up)
		}
	}
}

func (r *Relay) listedUp(target *listedTarget) arrival {
	labels := seriesWith(selection.Up, target.labels)
	return arrival{address: listAddress, labels: labels, identity: r.identifyAt(listAddress, labels), isTarget: true}
}

// placeListed returns a view of a listed target with the outlet that its scrapes have or will get, or nil. The view is no instance's.
func (r *request) placeListed(up labelSet, isHeard bool) *view {
	of, v := &instance{instanceKey: r.exporterOf(listAddress, up)}, &view{own: ownLabels(up)}
	r.resolveView(of, v)
	outlets := r.outlets[v.machine]
	switch at := slices.IndexFunc(outlets, func(o *outlet) bool { return o.identity == v.identity }); {
	case v.machine == r.Unnamed:
		return nil
	case at >= 0:
		v.outlet = outlets[at]
	case isHeard || v.target == nil && r.reportOf(v, selection.Up).target == nil || v.sums != nil,
		slices.ContainsFunc(outlets, func(o *outlet) bool {
			return o.job == of.job && o.instance == of.instance && !r.isListedBeside(of, v, o)
		}):
		return nil // in the last case it may follow that outlet, which is a hole meanwhile
	default:
		v.outlet = r.newOutlet(of, v)
	}
	r.defineTarget(v)
	return v
}

// endListedInSums takes back, from a time on, that a listed target is down in the books of its machine.
func (r *request) endListedInSums(target *listedTarget, from int64) {
	for _, rule := range r.sums {
		up := r.listedUp(target)
		k := key{r.machineOfUp(&up), rule}
		isDown := func(s series) bool {
			return s.address == listAddress && s.series == up.series && len(s.history) > 0 && s.history[len(s.history)-1].state == down
		}
		isOwn := func(a arrival) bool { return a.series == up.series }
		if slices.ContainsFunc(cmp.Or(r.bySource[k], &delivery{}).arrivals, isOwn) || slices.ContainsFunc(cmp.Or(r.books[k], &book{}).series, isDown) {
			up.samples = []prompb.Sample{{Timestamp: max(from, target.since+1), Value: math.Float64frombits(value.StaleNaN)}}
			r.deliveryFor(k).arrivals = append(r.deliveryFor(k).arrivals, up)
		}
	}
}

// isListedBeside tells whether the lists have both a view and an outlet's labels, so that the view does not take over from
// the outlet. Of a pair, one sender may only have yet to follow the other.
func (r *Relay) isListedBeside(of *instance, v *view, o *outlet) bool {
	hasView, hasOutlet, mayFollow := false, false, len(r.replicaLabelsOf(v)) > 0
	for _, list := range r.listings.lists {
		targets := list.targets[of.anywhere()]
		if targets[v.identity] != nil && targets[o.identity] != nil {
			return true
		}
		hasView, hasOutlet = hasView || targets[v.identity] != nil, hasOutlet || targets[o.identity] != nil
		mayFollow = mayFollow || targets[v.identity] != nil && list.dropped[o.identity] != 0
	}
	return hasView && hasOutlet && !mayFollow
}

// isUnfiltered tells whether an exporter's sender shows that it sends all that it scrapes.
func (r *Relay) isUnfiltered(k instanceKey) (is bool) {
	for _, list := range r.listings.lists {
		if len(list.targets[k.anywhere()]) > 0 && list.filtering != sender.DropsNone {
			return false
		}
		is = is || len(list.targets[k.anywhere()]) > 0
	}
	return is
}
