package relay

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/model"
)

// A target that gets other labels, or whose job is renamed, is a new one to its sender. If it is down then, no series
// shows that it has a part in a sum. So a sum keeps the targets of its machine, and counts at each instance: while
// fewer new ones have given series than have left with some, a new one that is down may be the heir of a part.

// tenure is what a sum knows of a target whose up it gets.
type tenure struct {
	// instance is the hash of that label.
	target, instance int64
	// Its reports lie from began to end, apart from the latest stale marker.
	began, end, marker int64
	// lastUp is its latest good scrape, and gave the time in which it has had series.
	lastUp int64
	gave   model.Span
	// failed reaches from its first failure to its last. The latest run of them began at fell, and ended at rose, or Forever.
	failed     model.Span
	fell, rose int64
	// unheard is how long the sum has had samples without a report of it, or a failure of its heir.
	unheard int64
}

// maxTenures is how many targets a sum keeps.
const maxTenures = 256

func (p *tenure) heed(r *report, interval int64) {
	switch {
	case r.gone:
		p.marker = max(p.marker, r.time)
	case r.up:
		if p.lastUp = max(p.lastUp, r.time); r.mayGive {
			p.gave = hull(p.gave, instant(r.time))
		}
	default:
		if r.time >= p.rose {
			p.fell, p.rose = r.time, model.Forever
		} else if r.time > p.lastUp {
			p.fell = min(p.fell, r.time)
		}
		p.failed = hull(p.failed, instant(r.time))
	}
	if r.up && r.time >= p.failed.To || r.gone && r.time > p.end-markerSlack(interval) {
		p.rose = min(p.rose, r.time)
	}
	if !r.gone {
		p.began, p.end, p.unheard = min(p.began, r.time), max(p.end, r.time), 0
	}
}

func hull(a, b model.Span) model.Span {
	if a.Empty() {
		return b
	}
	return model.Span{From: min(a.From, b.From), To: max(a.To, b.To)}
}

// noteTenures takes in the reports of the delivery, and which targets have given series.
func (f *feed) noteTenures() {
	for _, r := range f.reports {
		at := slices.IndexFunc(f.tenures, func(p tenure) bool { return p.target == r.target })
		if at < 0 && !r.gone && len(f.tenures) < maxTenures {
			at, f.tenures = len(f.tenures), append(f.tenures, tenure{target: r.target, instance: nameHash(r.instance), began: r.time})
		}
		if at >= 0 {
			f.tenures[at].heed(&r, f.interval)
		}
	}
	for i := range f.tenures {
		p := &f.tenures[i]
		for j := 0; j < len(f.members) && p.lastUp != 0; j++ {
			// A series' first sample may come before the up of its target, and pass for another's.
			m := &f.members[j]
			gave := model.Span{From: max(m.first, p.began-f.together()), To: min(m.last, p.lastUp) + 1}
			if m.last != 0 && (m.last > m.first || len(m.absences) > 0) && mayBeOne(m.target, p.target) && !gave.Empty() {
				p.gave = hull(p.gave, gave)
			}
		}
	}
}

// isDown tells whether its latest scrape has failed.
func (p *tenure) isDown() bool { return p.lastUp < p.end }

// hasLeft tells whether a target has a stale marker, or has long been silent by some time.
func (f *feed) hasLeft(p *tenure, by int64) bool {
	return p.marker > p.end-markerSlack(f.interval) || by-p.end > f.patience(succession)
}

// change is what has come and gone at an instance.
type change struct {
	// givers have left with series, and idlers without. The last report of any was at end.
	givers, idlers, newcomers []*tenure
	end                       int64
}

// changeFor returns the change by which a target came, if one with series left in it.
func (f *feed) changeFor(heir *tenure) (c change, ok bool) {
	hasLeft := func(p *tenure) bool { return p != heir && p.instance == heir.instance && f.hasLeft(p, heir.end) }
	since := int64(model.Forever)
	for i := range f.tenures {
		if p := &f.tenures[i]; hasLeft(p) {
			if c.end = max(c.end, p.end); !p.gave.Empty() {
				// One twin may keep a target that is down for a while after the other.
				c.givers, since = append(c.givers, p), min(since, max(p.gave.To-1, p.end-f.patience(departure)))
			}
		}
	}
	isNew := func(p *tenure) bool { return since < p.began && p.began <= c.end+f.patience(departure) }
	if !isNew(heir) {
		return change{}, false
	}
	for i := range f.tenures {
		switch p := &f.tenures[i]; {
		case p.instance != heir.instance:
		case isNew(p) && (!p.gave.Empty() || !hasLeft(p)):
			c.newcomers = append(c.newcomers, p)
		case p.began <= since && p.gave.Empty() && hasLeft(p) && p.end > since-2*f.interval:
			c.idlers = append(c.idlers, p)
		}
	}
	return c, true
}

// parts returns how many of the newcomers may have a part.
func (f *feed) parts(c change) int {
	if !slices.ContainsFunc(c.givers, (*tenure).isDown) {
		return min(len(c.givers), len(c.newcomers)-len(c.idlers))
	}
	// A giver was down as it left, so its heir is likely to be. Only labels show that a newcomer is an idler's instead.
	var followed, surplus int64
	for _, idler := range c.idlers {
		followed += one(slices.ContainsFunc(c.newcomers, func(p *tenure) bool { return f.follows(p, idler, c.givers) }))
		surplus -= one(idler.isDown())
	}
	// If more have come than have left, those with series may be the additions.
	for _, p := range c.newcomers {
		surplus += one(!p.gave.Empty() || p.lastUp == 0)
	}
	return min(max(len(c.givers), int(surplus)), len(c.newcomers)-int(followed))
}

// follows tells whether a target's labels are more like an idler's than like any giver's.
func (f *feed) follows(p, idler *tenure, givers []*tenure) bool {
	return anySibling(p.target) == anySibling(idler.target) && !slices.ContainsFunc(givers, func(giver *tenure) bool {
		return anySibling(giver.target) == anySibling(p.target) && !f.siblings.isNearer(p.target, idler.target, giver.target)
	})
}

// inheritance returns the time in which a target may have had the part of one that has left, and no series.
func (f *feed) inheritance(heir *tenure) model.Span {
	c, ok := f.changeFor(heir)
	parts := f.parts(c)
	if !ok || parts <= 0 {
		return model.Span{}
	}
	// It begins where those before it end, if that is just before its first scrape was due.
	due := heir.began - f.interval + f.jitter()
	span := model.Span{From: min(due, max(c.end+f.interval/2, due-settling.Milliseconds())), To: model.Forever}
	var firstSeries []int64
	for _, p := range c.newcomers {
		if !p.gave.Empty() {
			firstSeries = append(firstSeries, p.gave.From)
		}
	}
	slices.Sort(firstSeries)
	if n := len(c.givers); n <= len(firstSeries) && firstSeries[n-1] < due-f.interval-settling.Milliseconds() {
		return model.Span{} // all had been replaced before it came
	}
	if parts <= len(firstSeries) {
		span.To = firstSeries[parts-1] - f.together()
	}
	if !heir.gave.Empty() {
		span.To = min(span.To, heir.gave.From-f.together())
	}
	return span
}

// missHeirs finds the time in which heirs were down, and retracts the sums that have been stored for it.
func (f *feed) missHeirs() {
	for i := range f.tenures {
		p := &f.tenures[i]
		if p.failed.Empty() {
			continue
		}
		inherited := f.inheritance(p)
		downFrom := func(failure int64) model.Span {
			if failure == p.began {
				return inherited.Intersect(model.Span{To: p.rose - f.together()})
			}
			return inherited.Intersect(model.Span{From: failure - f.interval + f.jitter(), To: p.rose - f.together()})
		}
		if inherited.Empty() || p.failed.From >= inherited.To {
			continue
		}
		f.lacking = append(f.lacking, downFrom(p.failed.From))
		if p.fell < inherited.To {
			f.retractSums(downFrom(p.fell))
		}
		if slices.ContainsFunc(f.reports, func(r report) bool { return r.target == p.target && r.failed() && r.time < inherited.To }) {
			for j := range f.tenures {
				if other := &f.tenures[j]; other.instance == p.instance && other.end < p.end && f.hasLeft(other, p.end) {
					other.unheard = 0
				}
			}
		}
	}
}

// dismissReplaced takes a target for gone that was down and has fallen silent, if a later one at its instance has series.
// Prometheus gives no stale markers for a job that is renamed.
func (f *feed) dismissReplaced() {
	for i := range f.tenures {
		p := &f.tenures[i]
		replaces := func(other tenure) bool {
			return other.instance == p.instance && other.began > p.end && !other.gave.Empty() && other.end-p.end > f.patience(succession)
		}
		if !p.isDown() || p.gave.Empty() || !slices.ContainsFunc(f.tenures, replaces) {
			continue
		}
		for j := range f.members {
			if m := &f.members[j]; m.series != 0 && m.target == p.target && m.upUntil != model.Forever {
				m.heed(&report{time: p.end + f.interval/2, gone: true}, f.interval)
			}
		}
	}
}

// lacksHeir tells whether a target was down at time t which may have had the part of one that has left.
func (f *feed) lacksHeir(t int64) bool {
	return slices.ContainsFunc(f.lacking, func(span model.Span) bool { return span.From <= t && t < span.To })
}

// forgetTenures forgets the targets that are no longer heard of. Those without series stay longer, lest their successors
// pass for heirs.
func (f *feed) forgetTenures() {
	before := len(f.tenures)
	f.tenures = slices.DeleteFunc(f.tenures, func(p tenure) bool {
		return p.unheard >= f.patience(departure)*(1+one(p.gave.Empty() && p.rose != model.Forever))
	})
	for i := 0; i < len(f.scrapes) && len(f.tenures) < before; i++ {
		if f.lacksHeir(f.scrapes[i].time) {
			f.scrapes[i].spoil()
		}
	}
}

func nameHash(name string) int64 { return int64(xxh3.HashString(name)) }
