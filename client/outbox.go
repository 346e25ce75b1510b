package client

import "fmt"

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
}

// outbox decides what a producer sends next. Sources take turns in each lane: the
// live lane takes a source's newest readings, and the backlog lane the others,
// oldest first. The producer's mutex guards it.
type outbox struct {
	limit int
	stats ProducerStats
	// turns holds, by lane, the sources that may have something to send.
	turns [2][]*Source
	loans int
	// sealed stops new facts.
	sealed  bool
	changed chan struct{}
}

// loan is a batch on its way, with the source of each fact.
type loan struct {
	Write
	runSources, markSources []*Source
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

func (o *outbox) idle() bool { return o.loans+len(o.turns[Live])+len(o.turns[Backlog]) == 0 }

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
	if dropped = o.stats.Waiting >= int64(o.limit) && len(s.waiting) > 0; dropped {
		s.waiting = s.waiting[1:]
		o.stats.Dropped++
	} else {
		o.stats.Waiting++
	}
	s.waiting = append(s.waiting, r)
	o.enqueue(s, Live)
	return dropped
}

func (o *outbox) addMark(s *Source, m Mark) {
	s.mark = &m
	o.enqueue(s, Live)
}

// lend takes the lane's next batch out of the sources, or returns nil.
func (o *outbox) lend(lane Lane) *loan {
	if len(o.turns[lane]) == 0 {
		return nil
	}
	l := &loan{}
	for readings := 0; len(o.turns[lane]) > 0 && readings < batchReadings && len(l.Runs)+len(l.Marks) < batchFacts; {
		s := o.turns[lane][0]
		o.turns[lane], s.queued[lane] = o.turns[lane][1:], false

		var taken []reading
		if n := len(s.waiting); lane == Live {
			first := max(0, n-liveDepth)
			for first < n && s.waiting[n-1].time-s.waiting[first].time > liveAge {
				first++
			}
			s.waiting, taken = s.waiting[:first], s.waiting[first:]
			l.addMark(s)
		} else {
			taken, s.waiting = s.waiting[:min(n, backlogDepth)], s.waiting[min(n, backlogDepth):]
		}
		l.addRuns(s, taken)
		readings += len(taken)
		if len(s.waiting) > 0 {
			o.enqueue(s, Backlog)
		} else if lane == Backlog || cap(s.waiting) > liveDepth {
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

// repay closes a loan, of which saved readings were saved and the others refused.
func (o *outbox) repay(l *loan, saved int64) {
	lent := int64(l.Readings())
	o.stats.Waiting -= lent
	o.stats.Saved += saved
	o.stats.Refused += lent - saved
	o.loans--
	o.notify()
}

func (l *loan) addMark(s *Source) {
	if s.mark != nil {
		l.Marks, l.markSources, s.mark = append(l.Marks, *s.mark), append(l.markSources, s), nil
	}
}

// addRuns adds readings as runs, one for each stretch of consecutive numbers.
func (l *loan) addRuns(s *Source, readings []reading) {
	times, values := make([]int64, len(readings)), make([]float64, len(readings))
	first := 0
	for i, r := range readings {
		times[i], values[i] = r.time, r.value
		if i+1 < len(readings) && readings[i+1].epoch == r.epoch && readings[i+1].seq == r.seq+1 {
			continue
		}
		l.Runs = append(l.Runs, Run{
			Machine: s.machine, Metric: s.metric, Epoch: r.epoch, Seq: readings[first].seq,
			Times: times[first : i+1], Values: values[first : i+1],
		})
		l.runSources, first = append(l.runSources, s), i+1
	}
}

// subject describes the fact that r refuses.
func (l *loan) subject(r Refusal) (s *Source, epoch int64, what string) {
	if r.Run == nil {
		return l.markSources[*r.Mark], l.Marks[*r.Mark].Epoch, "a mark"
	}
	run := l.Runs[*r.Run]
	return l.runSources[*r.Run], run.Epoch, fmt.Sprintf("readings %d to %d", run.Seq, run.Seq+int64(len(run.Values))-1)
}
