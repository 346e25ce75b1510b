package relay

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// view is a target as one sender has it: an up.
type view struct {
	// own is the labels of that but the job and the instance. implied says that there is no up, and own only names the
	// machine and the sender.
	own     []scrape.Label
	implied bool
	// It has been scraped from first to last without a silence. closed has the latest times that are done with, and is only replaced.
	first, last int64
	closed      []int64
	// gathers says that its series were gathered, and not only its reports.
	gathers bool
	// gone is the time of the latest stale marker of its up since the start, or zero.
	gone int64
	// connections are the latest that have brought its reports.
	connections []int64
	// feeds is the name of its outlet, in a note.
	feeds string
	// Since the start, it hasReport of any kind, and hasUp or a count. It isLookalike if it has only others, beside a view that does.
	hasReport, hasUp, isLookalike bool

	// The rest follows from the flags. labels are the target's. identity is a text for them, and for those that no target may have.
	machine, spelling, identity string
	labels                      map[string]string
	replica                     int64
	// up is set once a sum has needed it. selectors are those of its exporter.
	up        *arrival
	selectors selection.Set
	// target is nil if only reports are selected.
	target  *spool.Target
	reports map[string]*reportTarget
	outlet  *outlet
	rule    *Rule
	layout  *layout
	// sums is set if its target has nothing but their parts.
	sums []*Rule
}

// reportTarget is the target of one of a view's reports, or nil if that is not selected.
type reportTarget struct {
	target *spool.Target
	rule   *Rule
	list   scrape.List
}

// outlet is a target of the archive. The views that feed it are twins, or follow each other as its labels change.
type outlet struct {
	name, job, instance string
	// identity and labels are those of the views which feed it now, and last is the time of their latest scrape.
	identity string
	labels   map[string]string
	last     int64
	// hasUp says that a sender's up may have given it those labels.
	hasUp bool
	// isEnding says that it is being retired, or has been since the start.
	isEnding bool
	// declared has the labels that the spool has for its series, if it has any.
	declared map[string]string
}

const (
	// maxTargetLabels is the archive's limit. Any further labels stay on the series.
	maxTargetLabels = 64
	// maxClosed is how many scrapes of a view are known to be done with.
	maxClosed     = 16
	maxSuperseded = 4
)

func labelsOf(series scrape.Series) (labels []scrape.Label) {
	for name, value := range series.Labels() {
		labels = append(labels, scrape.Label{Name: name, Value: value})
	}
	return labels
}

func identityOf(target map[string]string) string { return labels.FromMap(target).String() }

// viewOf returns the view of an instance that has some labels. The first up ends those that were implied.
func (r *Relay) viewOf(of *instance, own []scrape.Label, implied bool) *view {
	for _, v := range of.views {
		if v.implied == implied && slices.Equal(v.own, own) {
			return v
		}
	}
	v := &view{own: own, implied: implied}
	r.resolveView(of, v)
	of.views = append(slices.DeleteFunc(of.views, func(other *view) bool { return other.implied && !implied }), v)
	of.generation++
	return v
}

func (r *Relay) resolveView(of *instance, v *view) {
	all := labelSet{{Name: "job", Value: of.job}, {Name: "instance", Value: of.instance}}
	for _, l := range v.own {
		all = append(all, prompb.Label{Name: l.Name, Value: l.Value})
	}
	v.labels, v.replica, v.reports = map[string]string{}, r.identifyAt(of.address, all).replica, map[string]*reportTarget{}
	telling := map[string]string{}
	for _, l := range all {
		if l.Value == "" || r.isReplicaLabel(l.Name) {
			continue
		}
		isValid := model.LegacyValidation.IsValidLabelName(l.Name) && !strings.HasPrefix(l.Name, "__") && len(l.Name) <= wire.MaxNameBytes &&
			wire.CheckText("its value", l.Value, maxLabelBytes) == nil
		if telling[l.Name] = l.Value; isValid && len(v.labels) < maxTargetLabels {
			v.labels[l.Name] = l.Value
		}
	}
	v.identity, v.machine = identityOf(telling), r.Unnamed
	// The second is for an exporter whose series alone have the machine's label.
	for _, given := range []string{all.get(r.MachineLabel), of.instance} {
		if name := r.machineNamed(given); wire.CheckName("machine", name) == nil {
			v.machine, v.spelling = name, given
			break
		}
	}
	v.selectors = r.selectorsOf(of.instanceKey)
	r.defineTarget(v)
	if r.spellings.site != nil && v.isAlwaysStored() {
		r.spellings.add(v.spelling)
	}
	gathers := r.interestOf(of.instanceKey).inSeries
	if gathers && !v.gathers { // its series begin anew
		v.first, v.last = 0, 0
	}
	v.gathers = gathers
}

// defineTarget gives a view the profile of the selectors that its labels do not rule out.
func (r *Relay) defineTarget(v *view) {
	shared := r.sharedLabels(v.labels)
	if profile := v.selectors.Profile(shared); len(profile) > 0 {
		if v.outlet != nil && v.outlet.declared != nil && r.serves(v.outlet.declared, v) { // so it needs no term
			shared = v.outlet.declared
		}
		v.target, v.sums, v.layout = spool.NewTarget(r.withOwnLabels(shared, v), profile), r.sumsOf(profile), nil
	}
	if v.outlet != nil {
		v.rule = v.ruleFor(v.outlet.name, v.target)
	}
}

// noteReport notes which of an instance's views are only series of its exporter, named like a sender's reports.
func (of *instance) noteReport(v *view, metric string) {
	isProof := metric == selection.Up || metric == countName
	if v.hasUp || v.hasReport && !isProof {
		return
	}
	v.hasReport, v.hasUp = true, isProof
	for _, one := range of.views {
		one.isLookalike = one.hasReport && !one.hasUp &&
			slices.ContainsFunc(of.views, func(other *view) bool { return other.hasUp && other.replica == one.replica })
	}
	of.generation++
}

func (v *view) saw(t, interval int64) {
	if t > v.last+cadence.Hold(interval) || v.first-cadence.Hold(interval) <= t && t < v.first {
		v.first = t
	}
	v.last = max(v.last, t)
}

func (r *Relay) reportOf(v *view, metric string) *reportTarget {
	if v.reports[metric] == nil {
		v.reports[metric] = &reportTarget{}
		if profile := v.selectors.ReportProfile(metric, v.labels); len(profile) > 0 {
			v.reports[metric].target = spool.NewTarget(r.labelsOfReports(v), profile)
		}
	}
	return v.reports[metric]
}

// strip returns a series under some name, without the labels that its target or its sender has put on it.
func (r *Relay) strip(of *instance, v *view, metric string, own []scrape.Label) (scrape.Series, error) {
	all := append(own, scrape.Label{Name: "job", Value: of.job}, scrape.Label{Name: "instance", Value: of.instance})
	fixed := v.labels
	if v.target != nil && !selection.IsReport(metric) {
		fixed = v.target.Labels
	}
	return scrape.NewSeries(metric, slices.DeleteFunc(all, func(l scrape.Label) bool {
		return fixed[l.Name] == l.Value || slices.Contains(v.own, l) && r.isReplicaLabel(l.Name)
	})...)
}

func (v *view) isPlaced() bool { return v.outlet != nil && v.outlet.identity == v.identity }

// place tells whether a view's scrape of time t has an outlet. One with new labels may follow another of its job and
// instance, or stand beside it. So it waits until that has gone on, or has been silent for a hold.
func (r *request) place(of *instance, v *view, t int64) bool {
	if v.machine == r.Unnamed {
		return false
	}
	if !v.isPlaced() {
		o := r.findOutlet(of, v, t)
		if o == nil {
			return false
		}
		r.giveOutlet(v, o)
	}
	if v.isPlaced() {
		v.outlet.isEnding = v.outlet.isEnding && t < v.gone
		v.outlet.last, v.outlet.hasUp = max(v.outlet.last, t), v.outlet.hasUp || !v.implied
	}
	return true
}

func (r *request) giveOutlet(v *view, o *outlet) {
	if v.outlet != o {
		v.outlet = o
		r.defineTarget(v)
		clear(v.reports)
	}
	// Its series get the new labels in the same term as its reports.
	if v.target != nil && r.tx.Interval(v.machine, o.name) != 0 {
		r.deliveryFor(key{v.machine, v.rule})
	}
}

func (r *request) findOutlet(of *instance, v *view, t int64) *outlet {
	outlets, waits := r.outlets[v.machine], false
	if at := slices.IndexFunc(outlets, func(o *outlet) bool { return o.identity == v.identity }); at >= 0 {
		return outlets[at]
	}
	if v.outlet != nil && t < r.firstOf(of, v.outlet.identity) { // another sender has taken it while this one was away
		return v.outlet
	}
	for _, o := range outlets {
		if r.adopts(of, v, o) {
			o.identity, o.labels = v.identity, v.labels
			return o
		}
	}
	for _, o := range r.forerunners(of, v) {
		switch {
		case t > o.last && v.last-o.last > cadence.Hold(r.interval):
			r.followAlike(of, v, o.labels)
			r.succeed(of, v, o)
			return o
		case t < r.firstOf(of, o.identity) && (r.isSuperseded(of, v, o) || !r.wasScrapedAt(of, v.machine, o, t)): // it is late, and belongs to an earlier term
			return o
		}
		waits = true
	}
	if waits {
		return nil
	}
	return r.newOutlet(of, v)
}

func (r *Relay) newOutlet(of *instance, v *view) *outlet {
	name := selection.TargetName(of.job, func(name string) bool { return r.outletNamed(v.machine, name) != nil })
	return r.addOutlet(v.machine, name, v.labels)
}

// succeed gives an outlet the labels of a view.
func (r *request) succeed(of *instance, v *view, o *outlet) {
	// Labels that only one other sender has had may be of a target that goes on once that is back.
	if had := r.viewsAs(of, o.identity); !areOneOther(had, v) {
		of.superseded = append(of.superseded[max(len(of.superseded)+1-maxSuperseded, 0):], o.identity)
	}
	o.identity, o.labels, r.changed = v.identity, v.labels, append(r.changed, of)
}

// followAlike has a machine's other exporters change with a view, if their sender has changed the same labels alike. A target
// can resume only in the latest term, so one that came an interval later would lose its first scrapes.
func (r *request) followAlike(of *instance, v *view, old map[string]string) {
	for _, o := range r.outlets[v.machine] {
		other := r.instances[instanceKey{of.address, o.job, o.instance, of.machine}]
		for i := 0; other != nil && other != of && i < len(other.views); i++ {
			next := other.views[i]
			if !next.isPlaced() && next.machine == v.machine && next.first > o.last && !r.isBeside(other, next, o) &&
				maps.Equal(changesOf(o.labels, next.labels), changesOf(old, v.labels)) {
				r.succeed(other, next, o)
				r.giveOutlet(next, o)
			}
		}
	}
}

// changesOf returns the old and the new value of each label that differs.
func changesOf(old, next map[string]string) map[string][2]string {
	changes := map[string][2]string{}
	for _, labels := range []map[string]string{old, next} {
		for name := range labels {
			if old[name] != next[name] {
				changes[name] = [2]string{old[name], next[name]}
			}
		}
	}
	return changes
}

// areOneOther tells whether some views are of one sender, at one address after the other, and not that of v.
func areOneOther(views []*view, v *view) bool {
	return len(views) > 0 && !slices.ContainsFunc(views, func(a *view) bool {
		return a.replica == v.replica || slices.ContainsFunc(views, func(b *view) bool { return a != b && a.first <= b.last && b.first <= a.last })
	})
}

// forerunners returns the outlets that a view may follow. Of several, as when the modules of one exporter all get a new
// label, those are the ones that share the most labels with it.
func (r *Relay) forerunners(of *instance, v *view) (nearest []*outlet) {
	most := 0
	for _, o := range r.outlets[v.machine] {
		if o.job != of.job || o.instance != of.instance || o.isEnding || r.isBeside(of, v, o) {
			continue
		}
		shared := 0
		for name, value := range v.labels {
			shared += int(one(o.labels[name] == value))
		}
		if shared > most {
			nearest, most = nil, shared
		}
		if shared == most {
			nearest = append(nearest, o)
		}
	}
	return nearest
}

// isBeside tells whether an outlet's labels have been scraped since a view began. Twins change theirs at different times, so
// the view's own sender decides, if it has had them.
func (r *Relay) isBeside(of *instance, v *view, o *outlet) bool {
	if r.isListedBeside(of, v, o) {
		return true
	}
	own := slices.DeleteFunc(r.viewsAs(of, o.identity), func(other *view) bool { return !r.shareSender(v, other) })
	if len(own) > 0 {
		return slices.ContainsFunc(own, v.overlaps)
	}
	return o.last >= v.first && !r.isSuperseded(of, v, o)
}

func (v *view) overlaps(other *view) bool { return other.last >= v.first && v.last >= other.first }

// shareSender tells whether two views are of one. A sender with a replica label is the same at any address.
func (r *Relay) shareSender(a, b *view) bool {
	own := r.replicaLabelsOf(a)
	return a.replica == b.replica || len(own) > 0 && slices.Equal(own, r.replicaLabelsOf(b))
}

// wasScrapedAt tells whether an outlet is known to have had its present labels around time t.
func (r *request) wasScrapedAt(of *instance, machine string, o *outlet, t int64) bool {
	hasReport := func(g *gathering) bool {
		return slices.ContainsFunc(g.reports, func(one reported) bool { return one.identity == o.identity })
	}
	numbered := &feed{memo: loadMemo(&spool.Source{Memo: r.tx.Memo(machine, o.name)})}
	return numbered.covers(t, 0) || slices.ContainsFunc(of.openIn(t-r.interval, t+1), hasReport) && slices.ContainsFunc(of.openIn(t, t+r.interval), hasReport)
}

func (r *Relay) replicaLabelsOf(v *view) []scrape.Label {
	return slices.DeleteFunc(slices.Clone(v.own), func(l scrape.Label) bool { return !r.isReplicaLabel(l.Name) })
}

// isSuperseded tells whether a twin has gone from a view's labels to those of an outlet. A sender that only began after
// that is no twin, unless it has a replica label, or may have moved from an address that had yet to follow.
func (r *Relay) isSuperseded(of *instance, v *view, o *outlet) bool {
	changed := r.firstOf(of, o.identity)
	isTwin := v.outlet != nil || len(v.closed) > 0 || v.first < changed || len(r.replicaLabelsOf(v)) > 0 ||
		slices.ContainsFunc(r.viewsAs(of, v.identity), func(former *view) bool { return former != v && former.last >= changed })
	hasLeft := func(other *instance) bool { return slices.Contains(other.superseded, v.identity) }
	return isTwin && (slices.ContainsFunc(r.namesakes[of.anywhere()], hasLeft) || r.hadInTurn(of, v, o))
}

// hadInTurn tells whether another sender has had the labels of both, and never at once. The view's may have been too brief to get an outlet.
func (r *Relay) hadInTurn(of *instance, v *view, o *outlet) bool {
	return slices.ContainsFunc(r.viewsAs(of, v.identity), func(a *view) bool {
		return a != v && slices.ContainsFunc(r.viewsAs(of, o.identity), func(b *view) bool { return r.shareSender(a, b) && !a.overlaps(b) })
	})
}

// viewsAs returns the views that any sender has of an exporter under some identity.
func (r *Relay) viewsAs(of *instance, identity string) (all []*view) {
	for _, other := range r.namesakes[of.anywhere()] {
		for _, v := range other.views {
			if v.identity == identity {
				all = append(all, v)
			}
		}
	}
	return all
}

// firstOf returns since when any of those has been scraped, or zero.
func (r *Relay) firstOf(of *instance, identity string) (first int64) {
	for _, v := range r.viewsAs(of, identity) {
		first = earlier(first, v.first)
	}
	return first
}

func (v *view) ruleFor(name string, target *spool.Target) *Rule {
	return &Rule{Name: name, As: name, target: target, view: v}
}

func (r *Relay) outletNamed(machine, name string) *outlet {
	if at := slices.IndexFunc(r.outlets[machine], func(o *outlet) bool { return o.name == name }); at >= 0 {
		return r.outlets[machine][at]
	}
	return nil
}

// addOutlet returns the outlet of a source, which may be that of one of its reports.
func (r *Relay) addOutlet(machine, source string, labels map[string]string) *outlet {
	job, _, _ := strings.Cut(strings.TrimPrefix(source, wire.TargetPrefix), "/")
	o := r.outletNamed(machine, wire.TargetPrefix+job)
	if o == nil {
		o = &outlet{name: wire.TargetPrefix + job, job: labels["job"], instance: labels["instance"], identity: identityOf(labels), labels: labels}
		r.outlets[machine] = append(r.outlets[machine], o)
	}
	return o
}

// resumeOutlet takes up a target of the spool. Of an outlet's sources, the latest has its labels.
func (r *Relay) resumeOutlet(machine string, source *spool.Source) {
	target := source.Target()
	if target == nil || target.Aside || machine == r.Unnamed {
		return
	}
	labels := wire.WithOwnLabels(target.Labels)
	o := r.addOutlet(machine, source.Metric, labels)
	if source.Metric == o.name {
		o.declared = labels
	}
	if last := loadMemo(source).newest; last > o.last && !r.scraped[[2]string{o.job, o.instance}] {
		o.job, o.instance, o.last = target.Labels["job"], target.Labels["instance"], last
		o.identity, o.labels, o.hasUp = identityOf(labels), labels, true
	}
}

func targetRule(name string, target *spool.Target) *Rule {
	return &Rule{Name: name, As: name, target: target}
}
