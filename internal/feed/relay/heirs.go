package relay

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// A target that gets other labels, or whose job is renamed, is a new one to its sender. If it is down then, no series
// shows that it has a part in a sum. So a sum keeps the targets of its machine. One that leaves with series makes
// a vacancy at its instance. Until a later one has given series, any new one that is down may be the heir of its part.

// tenure is what a sum knows of a target whose up it gets.
type tenure struct {
	// instance is the hash of that label.
	target, instance int64
	// Its reports lie from began to end, apart from the latest stale marker.
	began, end, marker int64
	// lastUp is its latest good scrape, and shown the time in which it has had series.
	lastUp int64
	shown  model.Span
	// failed reaches from its first failure to its last. The latest run of them began at fell, and ended at rose, or Forever.
	failed     model.Span
	fell, rose int64
	// unheard is how long the sum has had samples without a report of it, or a failure of its heir.
	unheard int64
	// replaced is the target whose successor it is, once that is forgotten.
	replaced int64
	// opener is the sender of its first report, and latest has the last report of each of two senders.
	opener int64
	latest [2]struct{ replica, time int64 }
	// gave adds to shown the time of series that may yet turn out to be a sibling's. It is not stored.
	gave model.Span
}

// maxTenures is how many targets a sum keeps.
const maxTenures = 256

func (p *tenure) heed(r *report, interval int64) {
	switch {
	case r.gone:
		p.marker = max(p.marker, r.time)
	case r.up:
		if p.lastUp = max(p.lastUp, r.time); r.mayGive {
			p.shown = hull(p.shown, instant(r.time))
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
		if p.latest[0].replica != r.replica {
			p.latest[0], p.latest[1] = p.latest[1], p.latest[0]
		}
		if last := &p.latest[0]; last.replica != r.replica || last.time < r.time {
			last.replica, last.time = r.replica, r.time
		}
	}
}

func (p *tenure) hasMarker(interval int64) bool { return p.marker > p.end-markerSlack(interval) }

// wasBeside tells whether the sender that first had a target has gone on scraping another.
func (f *feed) wasBeside(p, other *tenure) bool {
	for _, last := range other.latest {
		if last.replica == p.opener && last.time > p.began+f.interval/2 {
			return true
		}
	}
	return false
}

func hull(a, b model.Span) model.Span {
	if a.Empty() {
		return b
	}
	return model.Span{From: min(a.From, b.From), To: max(a.To, b.To)}
}

// noteTenures takes in the reports of the delivery. A target that has been away begins another tenure.
func (f *feed) noteTenures() {
	for _, r := range f.reports {
		p := f.tenureAt(r.target, r.time)
		if !r.gone && len(f.tenures) < maxTenures && (p == nil || f.wasAway(p, &r)) {
			if p != nil {
				p.heed(&report{time: p.end + f.interval, gone: true}, f.interval)
			}
			f.tenures = append(f.tenures, tenure{target: r.target, instance: nameHash(r.instance), began: r.time, opener: r.replica})
			p = &f.tenures[len(f.tenures)-1]
		}
		if p != nil {
			p.heed(&r, f.interval)
		}
	}
}

// tenureAt returns the tenure of a target to which a report of time t belongs, or nil.
func (f *feed) tenureAt(target, t int64) (found *tenure) {
	for i := range f.tenures {
		if p := &f.tenures[i]; p.target == target && (found == nil || p.began-f.interval/2 <= t) {
			found = p
		}
	}
	return found
}

// wasAway tells whether the senders were without a target before a report. Prometheus gives no stale markers for a job
// that is renamed, so a silence counts in which another target has come.
func (f *feed) wasAway(p *tenure, r *report) bool {
	if r.replica != p.latest[0].replica && r.replica != p.latest[1].replica { // a twin that is late has it for the first time
		return false
	}
	cameMeanwhile := func(other tenure) bool { // where neither has had series, it may just be scraped less often
		return (!p.shown.Empty() || !other.shown.Empty()) &&
			other.instance == p.instance && p.end < other.began && other.began < min(other.end, r.time-f.interval/2)
	}
	return cadence.Silent(r.time-p.end, f.interval) && (p.hasMarker(f.interval) || slices.ContainsFunc(f.tenures, cameMeanwhile))
}

// noteGivers works out which targets have given series.
func (f *feed) noteGivers() {
	for i := range f.tenures {
		p := &f.tenures[i]
		p.gave = p.shown
		for j := range f.members {
			// A series' first sample may come before the up of its target, and pass for another's.
			if m := &f.members[j]; m.last != 0 && (m.last > m.first || len(m.absences) > 0) && mayBeOne(m.target, p.target) {
				f.credit(p, m)
				f.tellFailure(p, m)
			}
		}
	}
}

// credit notes the time in which a series may have been a target's. That is for good once no more can be learnt of it.
func (f *feed) credit(p *tenure, m *member) {
	gave := model.Span{From: max(m.first, p.began-f.together()), To: min(m.last, p.lastUp) + 1}
	if gave.Empty() {
		return
	}
	if p.gave = hull(p.gave, gave); m.target == p.target || m.unheard >= f.patience(departure) {
		p.shown = hull(p.shown, gave)
	}
}

// tellFailure tells a member of a failure of its target that was reported before the series came.
func (f *feed) tellFailure(p *tenure, m *member) {
	if m.target == p.target && m.first < p.fell && m.down.To+f.together() <= p.fell {
		down := model.Span{From: p.fell - f.interval + f.jitter(), To: min(p.rose-f.together(), p.end+1)}
		m.down = hull(m.down, down)
		f.retractSums(down)
	}
}

// isDown tells whether its latest scrape has failed.
func (p *tenure) isDown() bool { return p.lastUp < p.end }

// cameDown tells whether it failed before it had series.
func (p *tenure) cameDown() bool { return !p.failed.Empty() && p.failed.From < p.gave.From }

// hasLeft tells whether a target has a stale marker, or has long been silent by some time.
func (f *feed) hasLeft(p *tenure, by int64) bool {
	return p.hasMarker(f.interval) || by-p.end > f.patience(succession)
}

// A vacancy is left by a target with series. Its successor is a later one that has given some, or nil.
type vacancy struct{ giver, successor *tenure }

// vacancies pairs each target that has series with one that had left before it, the nearest in time.
func (f *feed) vacancies() (all []vacancy) {
	var latest int64
	var newcomers []*tenure
	for i := range f.tenures {
		latest = max(latest, f.tenures[i].end)
	}
	for i := range f.tenures {
		if p := &f.tenures[i]; !p.gave.Empty() && f.hasLeft(p, latest) {
			all = append(all, vacancy{giver: p})
		}
	}
	for i := 0; i < len(f.tenures) && all != nil; i++ {
		if p := &f.tenures[i]; !p.gave.Empty() && p.replaced == 0 {
			newcomers = append(newcomers, p)
		}
	}
	slices.SortStableFunc(newcomers, func(a, b *tenure) int { return cmp.Compare(a.began, b.began) })
	for _, p := range newcomers {
		var nearest *vacancy
		distance := func(v *vacancy) int64 { // of those in one reload, a target that was down is likely to be so still
			return max(p.began-v.giver.end, v.giver.end-p.began) + one(v.giver.isDown() != p.cameDown())*f.patience(departure)
		}
		for i := range all {
			v := &all[i]
			if f.follows(p, v.giver) && v.successor == nil && (nearest == nil || distance(v) < distance(nearest)) {
				nearest = v
			}
		}
		if nearest != nil && p.began <= f.lastLeft(p)+f.patience(departure) {
			nearest.successor = p
		}
	}
	return all
}

// lastLeft returns the last report of any other target that has left an instance, up to about when one came.
func (f *feed) lastLeft(newcomer *tenure) (end int64) {
	for i := range f.tenures {
		p := &f.tenures[i]
		if p != newcomer && p.instance == newcomer.instance && f.hasLeft(p, newcomer.end) && f.cameAfter(newcomer, p) {
			end = max(end, p.end)
		}
	}
	return end
}

// cameAfter tells whether a target came too late to have been beside another, but for a twin's lag.
func (f *feed) cameAfter(p, other *tenure) bool {
	return p.began > other.began+f.interval/2 && p.began > other.end-f.patience(succession)
}

// follows tells whether a target may be another under new labels.
func (f *feed) follows(p, other *tenure) bool {
	return p.instance == other.instance && f.cameAfter(p, other) && !f.wasBeside(p, other)
}

// newSince returns from when an heir may have come in the place of one that has left with series. Its sender may have
// let that go before a twin did.
func (f *feed) newSince(giver, heir *tenure) int64 {
	since := giver.gave.To
	for _, last := range giver.latest {
		if last.replica == heir.opener && last.time+f.together() < giver.end {
			since = min(since, last.time+1)
		}
	}
	return max(since, giver.end-f.patience(succession))
}

// inheritance returns the time in which a target may have had the part of one that has left, and no series.
func (f *feed) inheritance(heir *tenure, vacancies []vacancy) model.Span {
	var until int64
	for _, v := range vacancies {
		if v.successor == heir ||
			v.giver.instance == heir.instance && v.giver != heir && heir.began >= f.newSince(v.giver, heir) && f.hasLeft(v.giver, heir.end) {
			until = max(until, f.openUntil(v, heir))
		}
	}
	if until <= heir.began {
		return model.Span{}
	}
	left := f.lastLeft(heir)
	if heir.began > left+f.patience(departure) {
		return model.Span{}
	}
	if !heir.gave.Empty() {
		until = min(until, heir.gave.From-f.together())
	}
	// It begins where those before it end, if that is just before its first scrape was due.
	due := heir.began - f.interval + f.jitter()
	return model.Span{From: min(due, max(left+f.interval/2, due-settling.Milliseconds())), To: until}
}

// openUntil returns until when a target that came later may have been a vacancy's heir, or zero.
func (f *feed) openUntil(v vacancy, heir *tenure) int64 {
	if v.successor == heir {
		return model.Forever
	}
	// Where as many without series have come as have left, they are taken for the same.
	var newcomers, idlers []*tenure
	since := f.newSince(v.giver, heir)
	for i := range f.tenures {
		p := &f.tenures[i]
		switch hasLeft := f.hasLeft(p, heir.end); {
		case p == heir:
			newcomers = append(newcomers, p)
		case p.instance != heir.instance || !p.gave.Empty():
		case p.began >= since && !hasLeft:
			newcomers = append(newcomers, p)
		case p.began < since && hasLeft && p.end+f.interval-f.together() > since:
			idlers = append(idlers, p)
		}
	}
	all := slices.Clone(idlers)
	idlers = slices.DeleteFunc(idlers, func(idler *tenure) bool { // twins may have had one under two names
		return slices.ContainsFunc(all, func(p *tenure) bool { return f.follows(p, idler) })
	})
	if v.successor == nil && v.giver.isDown() { // its heir is likely to be down too, so that takes a hint
		idlers = slices.DeleteFunc(idlers, func(idler *tenure) bool {
			return !slices.ContainsFunc(newcomers, func(p *tenure) bool { return f.isMoreLike(p, idler, v.giver) })
		})
	}
	came := len(newcomers)
	if v.successor != nil {
		came -= f.idleAdditions(v, heir, newcomers, idlers)
	}
	switch {
	case came <= len(idlers):
		return 0
	case v.successor == nil || f.mayBeAnAddition(v, heir):
		return model.Forever
	}
	return v.successor.gave.From - f.together()
}

// idleAdditions returns by how many the newcomers that have never failed outnumber the idlers that were up as they left.
// One that came with the heir may be a dead one mended, unless the heir is more like an idler than like the giver.
// If the heir has left, it may be one that has moved with it.
func (f *feed) idleAdditions(v vacancy, heir *tenure, newcomers, idlers []*tenure) int {
	var n int64
	hinted := slices.ContainsFunc(idlers, func(idler *tenure) bool { return f.isMoreLike(heir, idler, v.giver) })
	for _, p := range newcomers {
		n += one(p.failed.Empty() && !f.hasLeft(heir, p.end) && (hinted || f.cameLater(p, heir)))
	}
	for _, p := range idlers {
		n -= one(!p.isDown())
	}
	return int(max(n, 0))
}

// isMoreLike tells whether a target's labels are known to be nearer to those of one than to those of another.
func (f *feed) isMoreLike(p, one, another *tenure) bool {
	return anySibling(p.target) == anySibling(one.target) &&
		(anySibling(p.target) != anySibling(another.target) || f.siblings.isNearer(p.target, one.target, another.target))
}

// mayBeAnAddition tells whether a successor may be an exporter of its own: the giver was down, it was not, and it
// came no earlier than one that is.
func (f *feed) mayBeAnAddition(v vacancy, heir *tenure) bool {
	return v.giver.isDown() && !v.successor.cameDown() && !f.cameLater(heir, v.successor)
}

// cameLater tells whether a target came with a later reload than another.
func (f *feed) cameLater(p, other *tenure) bool {
	return p.began > other.began+2*f.interval+settling.Milliseconds()
}

// missHeirs finds the time in which heirs were down, and retracts the sums that have been stored for it.
func (f *feed) missHeirs(vacancies []vacancy) {
	for i := 0; i < len(f.tenures) && vacancies != nil; i++ {
		p := &f.tenures[i]
		if p.failed.Empty() {
			continue
		}
		inherited := f.inheritance(p, vacancies)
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
			return f.follows(&other, p) && !other.gave.Empty() && other.end-p.end > f.patience(succession)
		}
		if !p.isDown() || p.gave.Empty() || f.tenureAt(p.target, model.Forever) != p || !slices.ContainsFunc(f.tenures, replaces) {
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
func (f *feed) forgetTenures(vacancies []vacancy) {
	isDue := func(p tenure) bool {
		return p.unheard >= f.patience(departure)*(1+one(p.gave.Empty() && p.rose != model.Forever))
	}
	for again := true; again; { // a giver goes with its successor, or its vacancy would open again
		again = false
		for _, v := range vacancies {
			if v.successor != nil && isDue(*v.successor) && !isDue(*v.giver) {
				v.giver.unheard, again = v.successor.unheard, true
			}
		}
	}
	for _, v := range vacancies {
		if v.successor != nil && isDue(*v.giver) {
			v.successor.replaced = v.giver.target
		}
	}
	before := len(f.tenures)
	var givers []tenure // that stay, with the idlers that were beside them
	for _, v := range vacancies {
		if !isDue(*v.giver) {
			givers = append(givers, *v.giver)
		}
	}
	f.tenures = slices.DeleteFunc(f.tenures, func(p tenure) bool {
		return isDue(p) && !slices.ContainsFunc(givers, func(giver tenure) bool {
			return p.gave.Empty() && p.instance == giver.instance && p.began < giver.gave.To && p.end+f.interval > giver.gave.To
		})
	})
	for i := 0; i < len(f.scrapes) && len(f.tenures) < before; i++ {
		if f.lacksHeir(f.scrapes[i].time) {
			f.scrapes[i].spoil()
		}
	}
}

func nameHash(name string) int64 { return int64(xxh3.HashString(name)) }
