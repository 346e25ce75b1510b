package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// A target's scrape is whole once its up is 1, and as many series have come as its sender has counted. Under --whole-after,
// it also is once no known series is missing (known.go). What becomes of the samples:
//
//	whole                      they are stored as one reading
//	its up is 0                they are set aside
//	it is done with already    the archive is asked whether it has them; if not, the scrape is retracted
//	not whole in time          they wait for the rest or for a flag, and are then set aside
const (
	// They wait for mendWithin after their sender has gone on, and for longMemory if it has not.
	mendWithin = time.Hour
	// maxUnscraped is the most metrics of an instance that get a target because they belong to no scrape.
	maxUnscraped = 256
)

// assembly is one look at a gathering.
type assembly struct {
	*request
	*gathering
	// settled says that nothing has come for a while, and expired that it has waited for long enough.
	settled, expired bool
	// waits says that some view is not done with.
	waits bool
}

// assembleDue looks at the gatherings that have grown, or whose time has come.
func (r *request) assembleDue() {
	seen := map[*gathering]bool{}
	r.due = slices.DeleteFunc(r.due, func(g *gathering) (again bool) {
		again, seen[g] = seen[g], true
		return again || g.closed // by a request, since it was found due
	})
	slices.SortStableFunc(r.due, func(a, b *gathering) int { return cmp.Compare(a.time, b.time) })
	for _, g := range r.due {
		before := *g
		r.undo = append(r.undo, func() { *g = before })
		if g.passed == 0 && g.of.newest > g.time+cadence.Hold(g.interval) {
			g.passed = r.now
		}
		a := &assembly{request: r, gathering: g, settled: r.now-g.arrived >= r.settling()}
		a.expired = a.settled && a.hasExpired()
		a.assemble()
		g.wake = r.now + max(1000, (r.now-g.arrived-r.settling())/4)
		if a.waits {
			r.staying = append(r.staying, g)
		} else {
			r.closing = append(r.closing, g)
		}
	}
}

func (a *assembly) hasExpired() bool {
	patience := time.Minute.Milliseconds()
	if slices.ContainsFunc(a.reports, func(r reported) bool { return r.metric == selection.Up }) || hasSelected(a.samples) {
		patience = patienceAt(a.gathering.interval, mendWithin) + a.Series.LongestEndsAfter()
	}
	return a.evicted || a.passed != 0 && a.now-max(a.passed, a.arrived) > patience || a.now-a.arrived > patience+longMemory.Milliseconds()
}

func hasSelected(samples []gathered) bool {
	return slices.ContainsFunc(samples, func(s gathered) bool { return len(s.names) > 0 })
}

func (a *assembly) assemble() {
	a.storeReports()
	var views []*view
	for _, r := range a.reports {
		if !slices.Contains(views, r.view) {
			views = append(views, r.view)
		}
	}
	mayBeDone := func(v *view) bool {
		return v.target == nil || slices.Contains(v.closed, a.time) || a.said(v, countName) <= float64(len(a.samples))
	}
	if !a.settled && !slices.ContainsFunc(views, mayBeDone) {
		a.waits = true
		return
	}
	a.stamp++
	byView := map[*view][]gathered{}
	for _, s := range a.withoutRetries() {
		v := a.attribute(a.of, s.member, a.settled)
		if len(byView[v]) == 0 && !slices.Contains(views, v) {
			views = append(views, v)
		}
		byView[v] = append(byView[v], s)
	}
	a.samples = nil
	for _, v := range views {
		if !a.conclude(v, byView[v]) {
			a.samples, a.waits = append(a.samples, byView[v]...), true
		}
	}
}

// withoutRetries returns one sample of each member. If one has given two values, its value is unknown.
func (a *assembly) withoutRetries() []gathered {
	kept := make([]gathered, 0, len(a.samples))
	for _, s := range a.samples {
		if s.stamp != a.stamp {
			s.stamp, s.member.value, kept = a.stamp, s.value, append(kept, s)
		} else if s.value != s.member.value {
			s.member.value = math.NaN()
		}
	}
	for i := range kept {
		kept[i].value = kept[i].member.value
	}
	return kept
}

// said returns the value of a view's report, or NaN.
func (g *gathering) said(v *view, metric string) float64 {
	for _, r := range g.reports {
		if r.view == v && r.metric == metric {
			return r.value
		}
	}
	return math.NaN()
}

// storeReports stores those that are selected, each as a scrape of its own target.
func (a *assembly) storeReports() {
	a.reports = slices.Clone(a.reports)
	for i := range a.reports {
		r := &a.reports[i]
		if r.stored {
			continue
		}
		placed, of := a.place(a.of, r.view, a.time), a.reportOf(r.view, r.metric)
		if of.target == nil || !placed && !a.expired {
			a.waits = a.waits || of.target != nil
			continue
		}
		r.stored = true
		if of.list == "" {
			series, _ := a.strip(a.of, r.view, r.metric, slices.Clone(r.own)) // labels that no series may have are refused by the archive
			of.list, _ = scrape.NewList([]scrape.Series{series})              // one series is always in order
		}
		taken := scrape.Scrape{List: of.list, Values: []float64{r.value}}
		if !placed {
			samples, _ := taken.Samples() // it has just been packed
			a.setAside(r.view, samples)
			continue
		}
		if of.rule == nil {
			of.rule = r.ruleFor(selection.ReportName(r.outlet.name, r.metric), of.target)
		}
		a.deliver(r.view, of.rule, sample{value: taken.Digest(), scrape: &taken})
	}
}

func (a *assembly) deliver(v *view, rule *Rule, s sample) *delivery {
	s.time, s.series, s.replica = a.time, 1, v.replica
	d := a.deliveryFor(key{v.machine, rule})
	d.samples = append(d.samples, s)
	return d
}

// conclude does what can be done with the samples of a view, which is nil for those that fit none. It tells whether it is done.
func (a *assembly) conclude(v *view, samples []gathered) (done bool) {
	switch {
	case v != nil && v.target == nil:
		a.setAside(v, a.selected(v, samples))
		return true
	case v != nil && slices.Contains(v.closed, a.time):
		return a.concludeLate(v, samples)
	case v == nil || !v.implied && !slices.ContainsFunc(a.reports, func(r reported) bool { return r.view == v }):
		return a.concludeStrays(v, samples)
	}
	if v.implied {
		v.saw(a.time, a.gathering.interval)
	}
	for _, s := range samples {
		s.scraped = true
	}
	placed, failed := a.place(a.of, v, a.time), a.said(v, selection.Up) == 0
	lack := a.lackOf(v, samples)
	switch {
	case lack == nil && placed && a.storeScrape(v, samples):
		a.noteWhole(v)
	case a.expired || failed && placed && (a.settled || len(samples) == 0) || v.machine == a.Unnamed && a.settled:
		a.showHole(v, samples)
		a.giveUp(v, samples, false)
	default:
		if a.settled && placed && (lack == nil || lack.kind != notYet) && !a.isBystander(v, samples, false) {
			a.showHole(v, samples)
			a.explainLack(v, lack)
		}
		return false
	}
	closed := v.closed
	a.undo = append(a.undo, func() { v.closed = closed })
	v.closed = append(slices.Clone(closed[max(len(closed)+1-maxClosed, 0):]), a.time)
	a.of.closedTo, a.changed = max(a.of.closedTo, a.time), append(a.changed, a.of)
	return true
}

func (a *assembly) isCountedWhole(v *view, samples []gathered) bool {
	return a.said(v, selection.Up) == 1 && a.said(v, countName) == float64(len(samples))
}

// concludeLate is conclude for a scrape that is done with. Mostly a request has been sent again.
func (a *assembly) concludeLate(v *view, samples []gathered) (done bool) {
	switch {
	case a.isCountedWhole(v, samples) && a.place(a.of, v, a.time) && a.storeScrape(v, samples):
	case a.settled || len(samples) == 0 && math.IsNaN(a.said(v, selection.Up)) && math.IsNaN(a.said(v, countName)):
		a.giveUp(v, samples, true)
	default:
		return false
	}
	return true
}

// concludeStrays is conclude for samples at whose time nothing says that their target was scraped.
func (a *assembly) concludeStrays(v *view, samples []gathered) (done bool) {
	if a.settled && !a.stuck && hasSelected(samples) && (v != nil && v.wholeAt > a.time || a.expired) {
		a.stuck = true
		for _, s := range samples {
			s.strays = min(s.strays+1, 2)
			if len(s.names) > 0 && !s.scraped && s.strays == 2 && v != nil && v.isPlaced() { // one up may have been lost
				a.showUnscraped(v, s.member)
			}
		}
	}
	if a.expired {
		a.setAside(v, a.selected(v, samples))
	}
	return a.expired
}

// showUnscraped makes a hole for a series that belongs to no scrape. Those that are stored would show it as certainly absent.
func (a *assembly) showUnscraped(v *view, m *member) {
	for _, metric := range m.names {
		name := selection.ReportName(v.outlet.name, metric)
		a.warn("unscraped", "a selected series comes between its target's scrapes, as that of a recording rule does, so its metric is unknown: "+
			"leave it out of --series or relay it with --metric, and end the stream that stands for it",
			"machine", v.machine, "series", m.series, "stream", name)
		if a.of.unscraped == nil {
			a.of.unscraped = map[string]*Rule{}
		}
		if a.of.unscraped[metric] == nil && len(a.of.unscraped) < maxUnscraped && wire.CheckName("its name", name) == nil {
			a.of.unscraped[metric] = targetRule(name, spool.NewTarget(v.labels, []scrape.Rule{{Metric: metric}}))
		}
		if rule := a.of.unscraped[metric]; rule != nil {
			a.deliveryFor(key{v.machine, rule}).noteRan(model.Span{From: max(a.time-2*a.gathering.interval, min(v.first, a.time)), To: a.time + 1})
		}
	}
}

// showHole sees to it that the time of a scrape which is not stored is a hole, also if its target has never had one.
func (a *assembly) showHole(v *view, samples []gathered) {
	a.stuck = true
	switch {
	case a.isBystander(v, samples, false):
	case v.machine == a.Unnamed:
		set := slices.DeleteFunc(slices.Clone(a.Series), func(s *selection.Selector) bool {
			return v.implied && !slices.ContainsFunc(samples, func(one gathered) bool { return s.Selects(one.series, v.labels) })
		})
		if profile := set.Profile(v.labels); len(profile) > 0 {
			a.deliveryFor(key{a.Unnamed, targetRule(spool.NewTarget(nil, profile).Anonymous())}).noteRan(instant(a.time))
		}
		a.warn("unnamed series", "selected series name no machine (see --machine-label), so totals are incomplete until that is mended, "+
			"or a selector leaves them out, and the machine that stands for them is retired", "target", v.identity, "machine", a.Unnamed)
	case v.isPlaced():
		d := a.deliver(v, v.rule, sample{value: math.Float64frombits(value.StaleNaN)})
		if a.said(v, selection.Up) == 0 {
			d.downSince = earlier(d.downSince, a.time)
		} else {
			d.noteRan(instant(a.time))
		}
	}
}

// giveUp has samples set aside, unless a twin has given their scrape, or they are late and the archive has them.
func (a *assembly) giveUp(v *view, samples []gathered, late bool) {
	selected := a.selected(v, samples)
	part, err := scrape.New(selected...)
	if len(selected) == 0 || err != nil || !a.place(a.of, v, a.time) {
		a.setAside(v, selected)
		return
	}
	d := a.deliveryFor(key{v.machine, v.rule})
	d.remnants = append(d.remnants, remnant{sample{time: a.time, value: part.Digest(), series: 1, replica: v.replica, scrape: &part}, late})
}

// setAside keeps samples of a view, which may be nil.
func (a *assembly) setAside(v *view, samples []scrape.Sample) {
	if len(samples) == 0 {
		return
	}
	if v == nil {
		v = &view{own: []scrape.Label{{Name: a.MachineLabel, Value: a.of.machine}}}
		a.resolveView(a.of, v)
	}
	name := selection.TargetName(a.of.job, func(string) bool { return false })
	if v.outlet != nil {
		name = v.outlet.name
	}
	a.tx.SetAside(v.machine, name, a.time, v.labels, samples)
	a.counts[aside] += len(samples)
}

// selected returns the samples that are, as they are stored for a view. That may be nil.
func (a *assembly) selected(v *view, samples []gathered) (selected []scrape.Sample) {
	for _, s := range samples {
		for i := 0; i < len(s.names) && !s.flawed; i++ {
			if series, err := a.strip(a.of, cmp.Or(v, &view{}), s.names[i], labelsOf(s.series)); err == nil {
				selected = append(selected, scrape.Sample{Series: series, Value: s.value})
			}
		}
	}
	return selected
}

// remnant is samples of a scrape that is not whole. late says that the scrape was done with when they came.
type remnant struct {
	sample
	late bool
}

// takeRemnants keeps those of a delivery.
func (f *feed) takeRemnants() {
	for _, r := range f.remnants {
		switch {
		case !f.isAmongOwn(r.sample) && f.isSpare(r.sample):
		case r.late:
			f.tx.InquireAbout(f.source, r.time, f.rule.target, *r.scrape)
		default:
			f.keepAside(r.sample)
		}
	}
}

// keepAside keeps the samples of a scrape that is not numbered.
func (f *feed) keepAside(s sample) {
	if s.scrape != nil {
		samples, _ := s.scrape.Samples() // it has just been packed
		f.tx.SetAside(f.machine, f.rule.As, s.time, f.rule.target.Labels, samples)
		f.counts[aside] += len(samples)
	}
}

// count leaves out scrapes, whose samples were counted as they came.
func (f *feed) count(o outcome) {
	if f.rule.target == nil {
		f.request.count(o)
	}
}
