package client

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

const (
	// Up to liveDepth readings of a source are live, if within liveAge of its newest.
	liveDepth = 8
	liveAge   = int64(30 * Second)
	// backlogDepth is a source's share of one backlog batch.
	backlogDepth = 4096
	// batchReadings and batchFacts close a batch.
	batchReadings = 200_000
	batchFacts    = 20_000
)

type reading struct {
	epoch, seq, time int64
	value            float64
	scrape           *scrape.Scrape // in place of the value
	// hold is the one under which it was numbered.
	hold Duration
}

// outbox decides what a producer sends next. Sources take turns in each lane: the
// live lane takes a source's newest readings, and the backlog lane the others,
// oldest first. The producer's mutex guards it.
type outbox struct {
	// limit is the room for readings, of which those that wait use some.
	limit int
	used  int64
	stats ProducerStats
	// turns holds, by lane, the sources that may have something to send.
	turns [2][]*Source
	// loans counts the batches on their way, and delays the sources that wait to offer facts again.
	loans, delays int
	// sealed stops new facts.
	sealed  bool
	changed chan struct{}
}

// loan is a batch on its way, with the source of each fact.
type loan struct {
	Write
	runSources, markSources []*Source
	// postponed is the weight of the readings that have gone back to their sources.
	postponed int64
}

// changes returns a channel that is closed at the next change.
func (o *outbox) changes() <-chan struct{} {
	if o.changed == nil {
		o.changed = make(chan struct{})
	}
	return o.changed
}

func (o *outbox) notify() {
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

func (o *outbox) idle() bool { return o.loans+o.delays+len(o.turns[Live])+len(o.turns[Backlog]) == 0 }

func (o *outbox) enqueue(s *Source, lane Lane) {
	if s.queued[lane] {
		return
	}
	s.queued[lane] = true
	if o.turns[lane] = append(o.turns[lane], s); len(o.turns[lane]) == 1 {
		o.notify()
	}
}

// addReading buffers r, and reports whether an older reading had to make room. A
// source always keeps its newest, whose number shows the others as a gap.
func (o *outbox) addReading(s *Source, r reading) (dropped bool) {
	oldest := &s.waiting
	if len(s.postponed) > 0 {
		oldest = &s.postponed
	}
	for freed := int64(0); o.used+r.weight() > int64(o.limit) && freed < r.weight() && len(*oldest) > 0; dropped = true {
		weight := (*oldest)[0].weight()
		*oldest, o.used, freed = (*oldest)[1:], o.used-weight, freed+weight
		o.stats.Dropped++
		o.stats.Waiting--
	}
	o.stats.Waiting++
	o.used += r.weight()
	s.waiting = append(s.waiting, r)
	o.enqueue(s, Live)
	return dropped
}

func (o *outbox) addMark(s *Source, m Mark) {
	m.Hold, s.mark = s.meantHold(), &m
	o.enqueue(s, Live)
}

// lend takes the lane's next batch out of the sources, or returns nil.
func (o *outbox) lend(lane Lane) *loan {
	if len(o.turns[lane]) == 0 {
		return nil
	}
	// An old fact in front would make a node queue the fresh ones as backlog.
	l, fresh := &loan{}, time.Now().Add(-LiveFor).UnixMilli()
	since := fresh
	if lane != Live || !slices.ContainsFunc(o.turns[Live], func(s *Source) bool { return s.readSince(since) || s.markedSince(since) }) {
		since = math.MinInt64
	}
	for readings := 0; len(o.turns[lane]) > 0 && readings < batchReadings && len(l.Runs)+len(l.Marks) < batchFacts; {
		s := o.turns[lane][0]
		o.turns[lane], s.queued[lane] = o.turns[lane][1:], false

		var taken []reading
		left := 0 // to the live lane
		if lane == Live {
			first := s.firstLive(since)
			s.waiting, taken = s.waiting[:first], s.waiting[first:]
			if len(taken) > 0 || s.markedSince(since) {
				l.addMark(s)
			} else if s.mark != nil {
				o.enqueue(s, Backlog)
			}
		} else {
			if s.queued[Live] {
				left = len(s.waiting) - s.firstLive(fresh)
			}
			n := min(len(s.waiting)-left, backlogDepth)
			taken, s.waiting = s.waiting[:n], s.waiting[n:]
			if !s.queued[Live] && !s.delayed {
				l.addMark(s)
			}
		}
		l.addRuns(s, taken)
		for i := range taken {
			readings += int(taken[i].weight())
		}
		if len(s.waiting) > left {
			o.enqueue(s, Backlog)
		} else if left == 0 && (lane == Backlog || cap(s.waiting) > liveDepth) {
			s.waiting = nil // a drained backlog gives its memory back
		}
	}
	if len(l.Runs)+len(l.Marks) == 0 {
		o.notify()
		return nil
	}
	o.loans++
	return l
}

// firstLive returns where the waiting readings that are live begin. None is from before since.
func (s *Source) firstLive(since int64) int {
	n := len(s.waiting)
	first := max(0, n-liveDepth)
	for first < n && (s.waiting[n-1].time-s.waiting[first].time > liveAge || s.waiting[first].time < since) {
		first++
	}
	return first
}

func (s *Source) readSince(t int64) bool {
	return len(s.waiting) > 0 && s.waiting[len(s.waiting)-1].time >= t
}

func (s *Source) markedSince(t int64) bool { return s.mark != nil && s.mark.Through >= t }

// repay closes a loan, of whose readings some were saved, some postponed, and the others refused.
func (o *outbox) repay(l *loan, saved, postponed int64) {
	settled := int64(l.Readings()) - postponed
	o.used -= l.weight() - l.postponed
	o.stats.Waiting -= settled
	o.stats.Saved += saved
	o.stats.Refused += settled - saved
	o.loans--
	o.notify()
}

// postpone takes back the fact of a loan that r refuses, and returns how many readings it has.
func (o *outbox) postpone(l *loan, r Refusal) int64 {
	if r.Run == nil {
		s := l.markSources[*r.Mark]
		s.mark = cmp.Or(s.mark, &l.Marks[*r.Mark])
		return 0
	}
	s, run := l.runSources[*r.Run], l.Runs[*r.Run]
	s.postponed = appendRun(s.postponed, run)
	l.postponed += weightOfRun(&run)
	return int64(run.Len())
}

func appendRun(readings []reading, run Run) []reading {
	for i, value := range run.Values {
		readings = append(readings, reading{run.Epoch, run.Seq + int64(i), run.Times[i], value, nil, run.Hold})
	}
	for i := range run.Scrapes {
		readings = append(readings, reading{run.Epoch, run.Seq + int64(i), run.Times[i], 0, &run.Scrapes[i], run.Hold})
	}
	return readings
}

// takeBack closes a loan that was not delivered, and leaves its facts to the backlog lane, if others
// wait for the live one.
func (o *outbox) takeBack(l *loan) bool {
	if len(o.turns[Live]) == 0 {
		return false
	}
	for i, s := range l.runSources {
		run := l.Runs[i]
		at, _ := slices.BinarySearchFunc(s.waiting, run.Times[0], func(r reading, t int64) int { return cmp.Compare(r.time, t) })
		s.waiting = slices.Insert(s.waiting, at, appendRun(nil, run)...)
		o.enqueue(s, Backlog)
	}
	for i, s := range l.markSources {
		s.mark = cmp.Or(s.mark, &l.Marks[i])
		o.enqueue(s, Backlog)
	}
	o.loans--
	o.notify()
	return true
}

// offerAgain ends a source's delay.
func (o *outbox) offerAgain(s *Source) {
	s.waiting, s.postponed, s.delayed = append(s.postponed, s.waiting...), nil, false
	slices.SortFunc(s.waiting, func(a, b reading) int { return cmp.Compare(a.time, b.time) })
	o.delays--
	o.enqueue(s, Live)
}

func (l *loan) addMark(s *Source) {
	if s.mark != nil {
		l.Marks, l.markSources, s.mark = append(l.Marks, *s.mark), append(l.markSources, s), nil
	}
}

// addRuns adds readings as runs, one for each stretch of consecutive numbers.
func (l *loan) addRuns(s *Source, readings []reading) {
	first := len(l.Runs)
	for i, r := range readings {
		if i == 0 || r.hold != readings[i-1].hold || (r.scrape == nil) != (readings[i-1].scrape == nil) || s.goesApart(r.time) ||
			!l.Runs[len(l.Runs)-1].Extend(r.epoch, r.seq, r.time, r.value) {
			run := Run{Machine: s.machine, Metric: s.metric, Belief: Belief{Hold: r.hold}}
			run.Extend(r.epoch, r.seq, r.time, r.value)
			l.Runs, l.runSources = append(l.Runs, run), append(l.runSources, s)
		}
		if run := &l.Runs[len(l.Runs)-1]; r.scrape != nil {
			run.Scrapes = append(run.Scrapes, *r.scrape)
		}
	}
	for i := first; i < len(l.Runs); i++ {
		if l.Runs[i].Scrapes != nil {
			l.Runs[i].Values = nil
		}
	}
}

// subject describes the fact that r refuses, which begins at time t.
func (l *loan) subject(r Refusal) (s *Source, epoch, t int64, what string) {
	if r.Run == nil {
		mark := l.Marks[*r.Mark]
		return l.markSources[*r.Mark], mark.Epoch, mark.Through, "a mark"
	}
	run := l.Runs[*r.Run]
	what = fmt.Sprintf("readings %d to %d", run.Seq, run.Seq+int64(run.Len())-1)
	return l.runSources[*r.Run], run.Epoch, run.Times[0], what
}
