package relay

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// The samples that wait in books get half the spool's size, and so do the gatherings. Beyond that, a sender must keep what
// would begin later scrapes. What belongs to earlier ones still gets in, since only that can make room.
// Parts that no flag could make a reading of are set aside, so a dead exporter never stops its sender. See also forlorn.go.

// load is the size of what waits.
type load struct{ bytes, samples int64 }

func (l *load) add(b *book, sign int64) {
	for _, p := range b.pages {
		l.bytes, l.samples = l.bytes+sign*p.bytes, l.samples+sign*p.samples
	}
}

func (r *Relay) excess() int64 { return r.load.bytes - r.Spool.Limit()/2 }

// mendAfter returns the flag for which the samples after some time wait, if they do.
func (b *book) mendAfter(t int64) string {
	for i := len(b.pages) - 1; i >= 0 && b.pages[i].last > t; i-- {
		if p := &b.pages[i]; p.mendAt > t {
			return p.mend
		}
	}
	return ""
}

// isFutile tells whether what a page's samples lack has had its time to come. They stay while a flag would have them stored,
// unless they are of scrapes that are never whole, and hold up sound ones.
func (r *request) isFutile(rule *Rule, p *page) bool {
	isRelayed := rule.Name != ""
	holdsUp := p.mend == wholeAfter && slices.ContainsFunc(slices.Collect(maps.Values(r.soundTo)), func(t int64) bool { return t > p.last })
	return !isRelayed || p.wake == 0 && (p.mend == "" || holdsUp) && r.hasHadItsTime(p.arrived+int64(rule.EndsAfter))
}

// hasHadItsTime tells whether the rest of a scrape can no longer be expected, of which something came at some moment.
func (r *request) hasHadItsTime(arrived int64) bool {
	return r.now > r.clock.after("", 0, arrived, patienceAt(int64(r.Interval), mendWithin))
}

// setFutilePagesAside does so with the oldest of them while too much waits.
func (r *request) setFutilePagesAside() {
	excess := r.excess()
	if excess <= 0 {
		return
	}
	type held struct {
		key
		page
	}
	var all []held
	for k, b := range r.books {
		for i := range b.pages {
			if r.isFutile(k.rule, &b.pages[i]) {
				all = append(all, held{k, b.pages[i]})
			}
		}
	}
	slices.SortFunc(all, func(a, b held) int { return cmp.Compare(a.last, b.last) })
	excess += r.Spool.Limit() / 8 // so that this is seldom
	for _, h := range all[:min(len(all), pagesAtOnce*pagesAtOnce)] {
		if excess <= 0 {
			break
		}
		b := r.book(h.key)
		b.pages = slices.DeleteFunc(b.pages, func(p page) bool { return p.first == h.first })
		f := &feed{request: r, delivery: &delivery{key: h.key}, book: b}
		f.setEntriesAside(f.takePage(h.page))
		excess -= h.bytes
	}
}

// setEntriesAside keeps the samples among some entries, which are by time, with all their labels.
func (f *feed) setEntriesAside(entries []entry) {
	var samples []scrape.Sample
	for i, e := range entries {
		if s := f.book.numbered(e.series); s != nil && !s.isTarget {
			var own []scrape.Label
			for _, l := range s.labels {
				if l.Name != nameLabel {
					own = append(own, scrape.Label{Name: l.Name, Value: l.Value})
				}
			}
			series, err := scrape.NewSeries(cmp.Or(s.labels.get(nameLabel), f.rule.As), own...)
			if err != nil { // the archive takes no such labels
				series, _ = scrape.NewSeries(f.rule.As) // a stream's name is that of a metric
			}
			samples = append(samples, scrape.Sample{Series: series, Value: e.value})
		}
		if len(samples) > 0 && (i+1 == len(entries) || entries[i+1].time != e.time) {
			f.tx.SetAside(f.machine, f.rule.As, e.time, nil, samples)
			f.counts[aside], samples = f.counts[aside]+len(samples), nil
		}
	}
}

const (
	// Gatherings may take leastRoom in a smaller spool, on disk and in memory together.
	leastRoom                     = 64 << 20
	gatheringBytes, gatheredBytes = 512, 24
)

func (r *Relay) room() int64 { return max(r.Spool.Limit()/2, r.leastRoom) }

// weight returns the room that a gathering takes once it is as large as its exporter's last scrape.
func (g *gathering) weight() int64 {
	samples := len(g.samples)
	if !g.stuck && (len(g.reports) > 0 || samples > 0 && g.samples[0].scraped) {
		samples = max(samples, g.of.size)
	}
	size := gatheringBytes + gatheredBytes*int64(samples)
	for _, p := range g.parcels {
		size += p.size * int64(p.brought) / int64(p.needed)
	}
	return size
}

// isSpare tells whether a gathering seems to be no part of a scrape that is stored. Recording rules leave many such.
func (r *Relay) isSpare(g *gathering) bool {
	switch {
	case g.isWanted():
		return false
	case len(g.reports) > 0:
		return !slices.ContainsFunc(g.reports, func(one reported) bool { return one.target != nil })
	}
	isPassed := slices.ContainsFunc(g.of.views, func(v *view) bool { return v.last > g.time })
	isOnBeat := slices.ContainsFunc(g.of.views, func(v *view) bool { return (v.last-g.time)%g.interval == 0 })
	return r.WholeAfter != 0 || isPassed && !isOnBeat && !slices.ContainsFunc(g.samples, func(s gathered) bool { return s.view != nil && s.scraped && g.of.size != 0 })
}

// measureRoom chooses the gatherings that make room, and sets the horizons if the others still fill it. Senders share it equally.
func (r *Relay) measureRoom(all []*gathering, now int64) {
	slices.SortFunc(all, func(a, b *gathering) int { return cmp.Compare(a.time, b.time) })
	all = r.evictSpare(all, now)
	r.horizons = map[string]int64{}
	if r.evictForlorn(all, now) <= r.room() {
		return
	}
	all = slices.DeleteFunc(all, func(g *gathering) bool { return g.evicted })
	taken := map[string]int64{}
	for _, g := range all {
		taken[g.of.address] = 0
	}
	for _, g := range all {
		if taken[g.of.address] += g.weight(); taken[g.of.address] > r.room()/int64(len(taken)) && r.horizons[g.of.address] == 0 {
			// It takes some later scrapes to show that labels have changed, or that a series has ended.
			r.horizons[g.of.address] = g.time + 2*cadence.Hold(g.interval) + r.Series.LongestEndsAfter()
		}
	}
}

// evictSpare has the spare ones among some gatherings, which are by time, keep to half the least room. It returns the others.
func (r *Relay) evictSpare(all []*gathering, now int64) (others []*gathering) {
	var spare int64
	for _, g := range slices.Backward(all) {
		if g.evicted = false; !r.isSpare(g) {
			others = append(others, g)
			continue
		}
		patience := time.Minute.Milliseconds()
		if spare += g.weight(); spare > r.room() {
			patience = r.settling()
		}
		g.evicted = spare > r.leastRoom/2 && now > r.clock.after(g.of.address, g.time, g.arrived, patience)
	}
	slices.Reverse(others)
	return others
}

// admit returns an error if a sender must keep its request for now.
func (r *request) admit() error {
	if r.packet.body == "" {
		return nil
	}
	r.clock.hear(r.sender, r.program, r.now, r.interval)
	first, last := r.times()
	if slices.ContainsFunc(r.deliveries, func(d *delivery) bool { return !d.rule.Sum && len(d.samples)+len(d.reports) > 0 }) {
		r.noteSound(r.sender, last)
	}
	hash, err := xxh3.HashString(r.packet.body), cmp.Or(r.checkRoomOfBooks(), r.checkRoomOfGatherings(first), r.Spool.CheckStalled(r.machines))
	if err != nil {
		r.clock.refuse(r.sender, hash, r.now, debt{r.now, first - r.interval}) // a slow scrape is queued after later ones
	} else {
		r.clock.accept(r.sender, hash, position{last, r.now})
	}
	return err
}

// times returns those of the first and the last of the request's samples that matter. Without any, last is zero.
func (r *request) times() (first, last int64) {
	first = model.Forever
	for i := range r.incoming {
		for _, s := range r.incoming[i].samples {
			if r.isPlausible(s.Timestamp) {
				first, last = min(first, s.Timestamp), max(last, s.Timestamp)
			}
		}
	}
	for _, d := range r.deliveries {
		if n := len(d.samples); n > 0 {
			first, last = min(first, d.samples[0].time), max(last, d.samples[n-1].time)
		}
	}
	return first, last
}

// machines yields those for which the request has samples, as far as they are known, each with the time of a first one.
func (r *request) machines(yield func(string, int64) bool) {
	for _, d := range r.deliveries {
		if len(d.samples) > 0 && !yield(d.machine, d.samples[0].time) {
			return
		}
	}
	for i := range r.incoming {
		for _, v := range cmp.Or(r.instances[r.incoming[i].key], &instance{}).views {
			if !yield(v.machine, r.incoming[i].samples[0].Timestamp) {
				return
			}
		}
	}
}

// checkRoomOfGatherings refuses a request that lies beyond its sender's horizon, and would begin a scrape.
func (r *request) checkRoomOfGatherings(first int64) error {
	if horizon, isFull := r.horizons[r.sender]; !isFull || first <= horizon {
		return nil
	}
	for i := range r.incoming {
		of := r.instances[r.incoming[i].key]
		for _, s := range r.incoming[i].samples {
			if isReal(s) && (of == nil || len(of.openIn(s.Timestamp, s.Timestamp+1)) == 0) {
				return errors.New("scrapes that are not whole fill half of --spool-size, so later ones must wait for the rest of those: " +
					"if that lasts, see the log for what they lack, or raise --spool-size")
			}
		}
	}
	return nil
}

// checkRoomOfBooks refuses a request if too much waits, and it begins later scrapes of a source that waits for a flag.
func (r *request) checkRoomOfBooks() error {
	if r.excess() <= 0 {
		return nil
	}
	for _, d := range r.deliveries {
		b := r.books[d.key]
		if b == nil || b.mend == "" || len(d.samples) == 0 || len(b.pages) == 0 {
			continue
		}
		first, last := d.samples[0].time, d.samples[len(d.samples)-1].time
		newest := b.pages[len(b.pages)-1].last
		if isBehind := last <= newest || first < newest-cadence.Hold(r.interval) || first <= b.pages[0].first; !isBehind {
			return fmt.Errorf("samples that wait for a flag fill half of --spool-size, so %s of %s takes no more: "+
				"see the log for why, and restart the relay with %s, or raise --spool-size", d.rule.As, d.machine, b.mend)
		}
	}
	return nil
}
