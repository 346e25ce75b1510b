package relay

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/selection"
)

// A plain stream needs no gathering, which would keep every series and request of its sender. To find short scrapes for
// onset.go, the samples of its exporter are only counted, in memory. A scrape that a restart splits seems short then, but
// the next whole one overtakes it.

const (
	// A census has up to so many scrapes.
	maxCounted = 32
	// Beyond maxCensuses, only a count begins one.
	maxCensuses = 10_000
)

// census is the recent scrapes of an exporter that is not gathered.
type census struct {
	// count has the labels of that report, once it has come.
	count labelSet
	// scrapes are by time. Any others up to forgotten are ignored.
	scrapes            []counted
	forgotten, wholeTo int64
	// stored is the time of the short scrape that its note has, or zero.
	stored int64
	// heard is when it last came, and wake when to look at it, by the relay's clock.
	heard, wake int64
	// isResumed says that its short scrape came under earlier flags, which have yet to be compared with the present ones.
	isResumed bool
}

// counted is what has come of a scrape, or what one request has of it.
type counted struct {
	time, interval, arrived int64
	// said is the sum of its counts, and got that of its samples.
	said, got float64
	// requests has their hashes, so that none counts twice.
	requests []uint64
	// done is as in [request.noteShort].
	done []*Rule
}

func (c counted) isShort() bool { return c.got < c.said }

// countedPart is what a request has of an exporter.
type countedPart struct {
	count   labelSet
	scrapes map[int64]*counted
}

// countSeries counts the samples of a series, if its exporter needs a census.
func (r *request) countSeries(name string, s *sent) {
	if len(r.Rules) == len(r.sums) || r.WholeAfter != 0 || selection.IsReport(name) && name != countName {
		return
	}
	k := r.exporterOf(r.sender, s.labels)
	part, known := r.counted[k]
	if !known {
		if k.instance != "" && k.job != "" && !r.interestOf(k).inSeries {
			part = &countedPart{scrapes: map[int64]*counted{}}
		}
		r.counted[k] = part
	}
	for i := 0; part != nil && i < len(s.samples)+len(s.histograms); i++ {
		given := s.at(i)
		if !isReal(given) || !r.isPlausible(given.Timestamp) {
			continue
		}
		one := part.scrapes[given.Timestamp]
		if one == nil {
			one = &counted{}
			part.scrapes[given.Timestamp] = one
		}
		if name != countName {
			one.got++
		} else if one.said += given.Value; part.count == nil {
			part.count = slices.Clone(s.labels)
		}
	}
}

// takeCensus adds what the request has counted. To do so again changes nothing, so only its notes are undone.
func (r *request) takeCensus() {
	if len(r.counted) == 0 {
		return
	}
	hash := xxh3.HashString(r.packet.body)
	for k, part := range r.counted {
		c := r.censuses[k]
		if part == nil || c == nil && part.count == nil && len(r.censuses) >= maxCensuses {
			continue
		}
		if c == nil {
			c = &census{}
			r.censuses[k] = c
		}
		if c.heard, c.wake = r.now, min(c.wake, r.now+r.settling()); part.count != nil {
			c.count = part.count
		}
		isYoung := c.wholeTo == 0
		for t, more := range part.scrapes {
			one := c.scrapeAt(t)
			if one == nil || slices.Contains(one.requests, hash) {
				continue
			}
			one.said, one.got, one.requests = one.said+more.said, one.got+more.got, append(one.requests, hash)
			if one.interval, one.arrived = r.interval, r.now; one.said > 0 && !one.isShort() {
				c.wholeTo = max(c.wholeTo, t)
				r.noteUnfiltered(k, func() arrival { return r.upOfCensus(k, c) }, t)
			}
		}
		c.trim()
		if at := slices.IndexFunc(c.scrapes, counted.isShort); at >= 0 && isYoung && c.stored == 0 {
			r.saveCensus(k, c, c.scrapes[at].time) // later ones mostly only wait for their next request
		}
	}
}

// scrapeAt returns nil for one that is forgotten.
func (c *census) scrapeAt(t int64) *counted {
	at, found := slices.BinarySearchFunc(c.scrapes, t, func(one counted, t int64) int { return cmp.Compare(one.time, t) })
	if !found && t <= c.forgotten {
		return nil
	} else if !found {
		c.scrapes = slices.Insert(c.scrapes, at, counted{time: t})
	}
	return &c.scrapes[at]
}

// trim forgets the oldest scrapes, and all up to a whole one, but for the first that may be short.
func (c *census) trim() {
	excess := len(c.scrapes) - maxCounted
	for i, one := range c.scrapes {
		if one.time == c.wholeTo {
			excess = max(excess, i+1)
		}
	}
	if excess <= 0 {
		return
	}
	c.forgotten = max(c.forgotten, c.scrapes[excess-1].time)
	mayBeShort := func(one counted) bool { return one.isShort() || c.count == nil }
	if at := slices.IndexFunc(c.scrapes[:excess], mayBeShort); at >= 0 {
		excess--
		c.scrapes[excess] = c.scrapes[at]
	}
	c.scrapes = slices.Delete(c.scrapes, 0, excess)
}

func (r *Relay) upOfCensus(k instanceKey, c *census) arrival {
	return arrival{address: k.address, labels: c.count, identity: r.identifyAt(k.address, c.count), isTarget: true}
}

// reviewCensuses acts on the first short scrape of each, and stores its time. It forgets those that have long been silent.
func (r *request) reviewCensuses() {
	for k, c := range r.censuses {
		if c.wake > r.now && c.heard <= r.now {
			continue
		}
		before := *c
		r.undo = append(r.undo, func() { *c, r.censuses[k] = before, c })
		c.wake = r.now + max(r.settling()/2, (r.now-c.heard)/4)
		if r.hasHadItsTime(c.heard) {
			c.scrapes = nil
			delete(r.censuses, k)
		}
		if first := r.reviewCensus(k, c); first != c.stored {
			r.saveCensus(k, c, first)
		}
	}
}

// saveCensus stores the time of a short scrape, or that there is none.
func (r *request) saveCensus(k instanceKey, c *census, first int64) {
	before := c.stored
	r.undo = append(r.undo, func() { c.stored = before })
	var value []byte
	if c.stored = first; first != 0 {
		value = (&note{kind: censusNote, series: series{address: k.address, labels: c.count}, shortAt: first}).encode()
	}
	r.tx.SetNote(k.noteID(censusNote, 0), value)
}

// reviewCensus returns the time of the first short scrape that still matters, or zero.
func (r *request) reviewCensus(k instanceKey, c *census) int64 {
	at := slices.IndexFunc(c.scrapes, counted.isShort)
	if at < 0 {
		return 0
	}
	first := c.scrapes[at]
	if r.now < r.clock.after(k.address, first.time, first.arrived, r.settling()) {
		return c.stored
	}
	isBare := c.wholeTo == 0 && len(c.scrapes) > 1 && !slices.ContainsFunc(c.scrapes, func(one counted) bool { return one.got > 0 })
	s := shortScrape{
		awaited: awaited{k, first.time, first.interval, first.arrived}, up: r.upOfCensus(k, c), opened: first.arrived,
		newest: c.scrapes[len(c.scrapes)-1].time, isBare: isBare, isOvertaken: c.wholeTo > first.time,
	}
	if c.isResumed {
		resumed := s
		resumed.opened = first.time
		c.isResumed = !r.noteFormerStreams(resumed)
	}
	if r.interestOf(k).inSeries { // its scrapes are gathered now
		if !c.isResumed {
			c.scrapes = nil
		}
		return first.time * one(c.isResumed)
	}
	c.scrapes = slices.Clone(c.scrapes)
	if c.scrapes[at].done = r.noteShort(s, first.done); s.isOvertaken {
		c.scrapes = slices.DeleteFunc(c.scrapes, func(one counted) bool { return one.time < c.wholeTo })
		c.forgotten = max(c.forgotten, c.wholeTo)
		return 0
	}
	return first.time
}

// resumeCensus takes up a short scrape from its note.
func (r *Relay) resumeCensus(n *note, now int64) {
	k := r.exporterOf(n.series.address, n.series.labels)
	if r.WholeAfter != 0 {
		r.spentNotes = append(r.spentNotes, k.noteID(censusNote, 0))
		return
	}
	first := counted{time: n.shortAt, interval: int64(r.Interval), arrived: now, said: math.Inf(1)}
	r.censuses[k] = &census{count: n.series.labels, scrapes: []counted{first}, stored: first.time, heard: now, isResumed: true}
}
