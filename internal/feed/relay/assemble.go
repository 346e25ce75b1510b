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
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A target's scrape is whole once its up is 1, and as many series have come as its sender has counted. Under --whole-after,
// it also is once no known series is missing (known.go). What becomes of the samples:
//
//	whole                      they are stored as one reading
//	its up is 0                they are set aside
//	it is done with already    the archive is asked whether it has them; if not, the scrape is retracted
//	not whole in time          they wait for the rest or for a flag, and are then set aside
const (
	// They wait for mendWithin after their sender has gone on, for longMemory if it has not, and for as long as it is held back.
	mendWithin = time.Hour
)

// assembly is one look at a gathering.
type assembly struct {
	*request
	*gathering
	// settled says that nothing has come for a while, and expired that it has waited for long enough.
	settled, expired bool
	// waits says that some view is not done with, and isEarly that it only needs a little time.
	waits, isEarly bool
	// homeless has a selected series that is given to no target, for each view whose it may be.
	homeless map[*view]*member
	// scrapedMetrics says of those of its strays whether their exporter's scrapes have them.
	scrapedMetrics map[string]bool
	// joined has the samples with times of their own that the scrape at hand has.
	joined map[*member]joining
}

// assembleDue looks at the gatherings that have grown, or whose time has come.
func (r *request) assembleDue() {
	for _, g := range r.due {
		g.wakeScrapesBeside()
		for _, before := range g.of.openIn(g.time-3*g.interval, g.time) {
			if before.lackedOutlet { // it may have one now, and must go first
				r.due = append(r.due, before)
			}
		}
	}
	seen := map[*gathering]bool{}
	r.due = slices.DeleteFunc(r.due, func(g *gathering) (again bool) {
		again, seen[g] = seen[g], true
		return again || g.closed // by a request, since it was found due
	})
	slices.SortStableFunc(r.due, func(a, b *gathering) int { return cmp.Compare(a.time, b.time) })
	for _, g := range r.due {
		before := *g
		before.wasUndone = before.wasUndone || g.fresh > 0 // it keeps its samples if the transaction fails, and the books do not
		r.undo = append(r.undo, func() { *g = before })
		if g.passed == 0 && g.of.newest > g.time+cadence.Hold(g.interval) {
			g.passed = r.now
		}
		a := &assembly{request: r, gathering: g}
		a.settled = a.hasWaited(g.arrived, r.settling())
		a.expired = a.settled && a.hasExpired()
		a.assemble()
		g.isJudged = a.settled
		g.wake = r.now + max(1000, one(a.settled && !a.isEarly)*(r.now-g.arrived-r.settling())/4)
		if a.waits {
			r.staying = append(r.staying, g)
		} else {
			r.closing = append(r.closing, g)
		}
	}
}

// hasWaited tells whether its sender has had some length of time, from a moment on.
func (a *assembly) hasWaited(from, length int64) bool {
	return a.now >= a.clock.after(a.of.address, a.time, from, length)
}

func (a *assembly) hasLeft(length int64) bool { return a.clock.hasLeft(a.awaited(), a.now, length) }

func (g *gathering) awaited() awaited {
	return awaited{g.of.instanceKey, g.time, g.interval, g.arrived}
}

// isHeldUp tells whether it has been open for so long that its time must show as a hole, even if it has not settled.
func (a *assembly) isHeldUp() bool {
	return !a.stuck && a.fresh == 0 && a.now-a.opened > 2*a.settling()
}

func (a *assembly) hasExpired() bool {
	patience := patienceAt(a.gathering.interval, mendWithin) + a.Series.LongestEndsAfter()
	if a.passed == 0 || !a.hasLeft(longestStall.Milliseconds()) {
		patience += longMemory.Milliseconds()
	}
	_, isHeldBack := a.horizons[a.of.address] // the rest may be in the very request that is refused
	return a.evicted || !isHeldBack && a.hasWaited(max(a.passed, a.arrived), patience+1)
}

// isWanted tells whether it has any sample that is stored.
func (g *gathering) isWanted() bool {
	return slices.ContainsFunc(g.samples, func(s gathered) bool { return len(s.names)+len(s.sums) > 0 })
}

func hasSelected(samples []gathered) bool {
	return slices.ContainsFunc(samples, func(s gathered) bool { return len(s.names) > 0 })
}

func (a *assembly) assemble() {
	a.storeReports()
	a.bringParts()
	var views []*view
	var lookalikes []gathered
	for _, r := range a.reports {
		switch {
		case r.isLookalike && r.gathers:
			if m := a.lookalikeOf(r); a.settled || m.layout != nil { // or its up may still come
				lookalikes = append(lookalikes, gathered{member: m})
			}
		case !r.isLookalike && !slices.Contains(views, r.view):
			views = append(views, r.view)
		}
	}
	mayBeDone := func(v *view) bool {
		return !v.gathers || slices.Contains(v.closed, a.time) || a.said(v, countName) <= float64(len(a.samples)+len(lookalikes))
	}
	if !a.settled && !a.isHeldUp() && !slices.ContainsFunc(views, mayBeDone) {
		a.waits = true
		return
	}
	a.stamp++
	a.samples = append(a.samples, lookalikes...)
	views, byView := a.attribute(views, a.withoutRetries())
	a.samples, a.hasLooseParts, a.hasLooseSeries = nil, false, false
	for _, v := range views {
		if !a.concludeJoined(v, byView[v]) {
			a.samples, a.waits = append(a.samples, slices.DeleteFunc(byView[v], func(s gathered) bool { return s.isLookalike })...), true
		}
	}
}

// lookalikeOf returns the member by which an exporter's series is counted that is stored like a report.
func (a *assembly) lookalikeOf(r reported) *member {
	series, _ := scrape.NewSeries(r.metric, slices.Clone(r.own)...) // it has been one
	if a.of.members[series] == nil {
		a.of.members[series] = &member{series: series, isLookalike: true}
	}
	a.of.members[series].heard = a.now
	return a.of.members[series]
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
	a.reports, a.lackedOutlet = slices.Clone(a.reports), false
	for i := range a.reports {
		r := &a.reports[i]
		if r.stored {
			continue
		}
		placed := a.place(a.of, r.view, a.time)
		a.keepOwnLabels(r.view, nil)
		of := a.reportOf(r.view, r.metric)
		a.lackedOutlet = a.lackedOutlet || !placed
		if of.target == nil || !placed && !a.expired {
			a.waits = a.waits || of.target != nil
			continue
		}
		if placed && of.rule == nil {
			of.rule = r.ruleFor(selection.ReportName(r.outlet.name, r.metric), of.target)
		}
		mayCount := placed && !a.withholds(r.view, of.rule, nil)
		if !mayCount && !a.expired {
			a.waits = true
			continue
		}
		r.stored = true
		if of.list == "" {
			series, _ := a.strip(a.of, r.view, r.metric, slices.Clone(r.own)) // labels that no series may have are refused by the archive
			of.list, _ = scrape.NewList([]scrape.Series{series})              // one series is always in order
		}
		taken := scrape.Scrape{List: of.list, Values: []float64{r.value}}
		if !mayCount {
			samples, _ := taken.Samples() // it has just been packed
			a.setAside(r.view, samples)
			continue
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
	if v != nil && a.isCountedWhole(v, samples) {
		a.tellSums(v, samples, whole)
		a.noteUnfiltered(a.of.instanceKey, func() arrival { return a.upOf(a.of, v) }, a.time)
		a.noteSoundScrape()
	}
	switch {
	case v != nil && v.target == nil && slices.Contains(v.closed, a.time):
		a.setAside(v, a.selected(v, samples))
		return true
	case v != nil && slices.Contains(v.closed, a.time):
		return a.concludeLate(v, samples)
	case v == nil || !v.implied && !a.hasReportOf(v):
		return a.concludeStrays(v, samples)
	}
	if v.implied {
		v.saw(a.time, a.gathering.interval)
	}
	for _, s := range samples {
		s.scraped = true
	}
	failed := a.said(v, selection.Up) == 0
	if a.WholeAfter != 0 && a.settled && !failed && !a.isCountedWhole(v, samples) {
		a.tellSums(v, samples, uncounted)
	}
	if failed && a.of.wholeTo != 0 { // its next scrapes must get through
		a.noteSound(a.of.address, a.time)
	}
	if a.settled && !failed && a.WholeAfter == 0 && !v.implied && !a.isCountedWhole(v, samples) {
		short := shortScrape{
			awaited: a.awaited(), up: a.upOf(a.of, v), opened: a.opened, newest: a.of.newest, isBare: len(samples) == 0, isOvertaken: a.of.wholeTo > a.time,
		}
		for _, t := range v.closed {
			if t < a.time {
				short.follows = max(short.follows, t)
			}
		}
		a.dueFor = a.noteShort(short, a.dueFor)
	}
	if v.target == nil { // until all has come, a series may still show that it is selected
		done = a.expired || failed || a.isCountedWhole(v, samples) || a.WholeAfter != 0 && a.settled || !v.gathers
		if done {
			a.setAside(v, a.selected(v, samples))
			a.close(v)
		}
		return done
	}
	placed, lack := a.place(a.of, v, a.time), a.lackOf(v, samples)
	a.keepOwnLabels(v, samples)
	switch {
	case lack == nil && placed && a.followsLooseSeries(v):
		a.isEarly = true
		return false
	case lack == nil && placed && a.withholds(v, v.rule, samples):
		if !a.expired {
			return false
		}
		a.setAside(v, a.selected(v, samples))
	case lack == nil && placed && !a.expired && a.mayHaveMoved(v, samples):
		a.showHole(v, samples)
		return false
	case lack == nil && placed && !a.mayHaveMoved(v, samples) && a.storeScrape(v, samples):
		a.noteWhole(v)
		a.endMovedTargets(v)
		a.noteSoundScrape()
	case a.expired || failed && placed && (a.settled || len(samples) == 0) || v.machine == a.Unnamed && a.settled:
		a.showHole(v, samples)
		a.giveUp(v, samples, false)
	case lack != nil && lack.kind == othersMayBegin, !a.settled && a.isHeldUp():
		if a.isEarly = true; placed && !a.stuck {
			a.showHole(v, samples)
		}
		return false
	default:
		if a.settled && placed && (lack == nil || lack.kind != notYet) && !a.isBystander(v, samples, false) {
			a.showHole(v, samples)
			a.explainLack(v, lack)
		}
		return false
	}
	a.close(v)
	return true
}

// close is the one place where a view's scrape is done with.
func (a *assembly) close(v *view) {
	closed := v.closed
	for _, t := range closed {
		if distance(t, a.time) <= cadence.Hold(a.gathering.interval) {
			for _, g := range a.of.openIn(min(t, a.time)+1, max(t, a.time)) {
				g.between, g.wake = append(slices.Clip(g.between), v.replica), 0
			}
		}
	}
	a.undo = append(a.undo, func() { v.closed = closed })
	v.closed = append(slices.Clone(closed[max(len(closed)+1-maxClosed, 0):]), a.time)
	a.of.closedTo, a.changed = max(a.of.closedTo, a.time), append(a.changed, a.of)
}

func (g *gathering) hasReportOf(v *view) bool {
	return slices.ContainsFunc(g.reports, func(r reported) bool { return r.view == v })
}

func (a *assembly) isCountedWhole(v *view, samples []gathered) bool {
	return a.said(v, selection.Up) == 1 && a.said(v, countName) == float64(len(samples))
}

// concludeLate is conclude for a scrape that is done with. Mostly a request has been sent again.
func (a *assembly) concludeLate(v *view, samples []gathered) (done bool) {
	switch {
	case a.isCountedWhole(v, samples) && a.place(a.of, v, a.time) && a.doubleOf(v, "") == nil && !a.doubtsSite(v, samples) && a.storeScrape(v, samples):
	case a.settled || len(samples) == 0 && math.IsNaN(a.said(v, selection.Up)) && math.IsNaN(a.said(v, countName)):
		a.giveUp(v, samples, true)
	default:
		return false
	}
	return true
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
