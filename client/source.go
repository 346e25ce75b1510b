package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

var errDropped = errors.New("the buffer was full, so the oldest readings were dropped and will show as a gap: " +
	"flush more often, or raise Buffer")

// Source is one metric of one machine in a [Producer]. The inventory must
// declare it with the same period. Only one Source may feed it at a time.
type Source struct {
	producer        *Producer
	machine, metric string

	// The rest is guarded by the producer's mutex.
	counter Counter
	rhythm
	// waiting holds the readings not yet sent, oldest first.
	waiting []reading
	// mark is the newest mark not yet sent, if there is one.
	mark *Mark
	// postponed holds the readings that were refused as future, until they are offered again.
	postponed []reading
	delayed   bool
	queued    [2]bool // by lane
}

// Source begins a new epoch at the next slot. The present slot is left alone,
// because an earlier run of the program may have used it. It does not know the
// stream's hold, so every slot that it skips stays unknown; see [Source.Record].
func (p *Producer) Source(machine, metric string, period Duration) (*Source, error) {
	s, err := p.Resume(Counter{Machine: machine, Metric: metric, Period: period})
	if err == nil {
		s.seen = p.now()
		s.counter.Restart(s.seen.wall + int64(period))
	}
	return s, err
}

// Declare declares a machine, and returns a [Source] for each of its streams, by metric. A new stream
// without a hold gets one of a period, so that totals can trust its pauses.
func (p *Producer) Declare(ctx context.Context, m Machine) (map[string]*Source, error) {
	known, err := p.streamsOf(ctx, m.Name)
	if err != nil {
		return nil, err
	}
	m.Streams = maps.Clone(m.Streams)
	for metric, stream := range m.Streams {
		if _, old := known[metric]; !old {
			stream.Hold = cmp.Or(stream.Hold, stream.Period)
		} else if listed := known[metric]; listed.Interval != 0 && m.Term == 0 { // an earlier feeder may have been slower
			stream.Interval = cmp.Or(stream.Interval, listed.Period)
		}
		m.Streams[metric] = stream
	}
	if _, err := p.client.Declare(ctx, Declaration{Machines: []Machine{m}}); err != nil {
		return nil, err
	}
	if known, err = p.streamsOf(ctx, m.Name); err != nil {
		return nil, err
	}
	sources := map[string]*Source{}
	for metric := range m.Streams {
		stream := known[metric]
		s, err := p.Source(m.Name, metric, stream.Period)
		if err != nil {
			return nil, err
		}
		s.hold = int64(stream.Hold)
		s.counter.Restart(*cmp.Or(stream.Start, new(int64)))
		sources[metric] = s
	}
	return sources, nil
}

// streamsOf returns the declared streams of a machine, if there is one.
func (p *Producer) streamsOf(ctx context.Context, machine string) (map[string]Stream, error) {
	listing, err := p.client.Machines(ctx, MatchMachines(machine))
	if err != nil || len(listing.Machines) == 0 {
		return nil, err
	}
	return listing.Machines[len(listing.Machines)-1].Streams, nil
}

// Resume goes on from a counter that is known to be current. With Epoch, Seq and
// Next at zero, it numbers the first epoch of a source that has never published.
func (p *Producer) Resume(c Counter) (*Source, error) {
	if c.Machine == "" || c.Metric == "" || c.Period <= 0 {
		return nil, fmt.Errorf("a source needs a machine, a metric and a positive period: got %q, %q and %d ms",
			c.Machine, c.Metric, c.Period)
	}
	s := &Source{producer: p, machine: c.Machine, metric: c.Metric, counter: c}
	// For all that is known, the last reading was recorded when it was taken, and the clock was set since.
	s.seen = instant{c.Next - int64(c.Period), p.now().run}
	return s, nil
}

// Counter returns the state of the source's numbering.
func (s *Source) Counter() Counter {
	s.producer.mu.Lock()
	defer s.producer.mu.Unlock()
	return s.counter
}

// Record takes a reading, stamped with the beginning of the slot that holds t. It
// never waits for the archive. It returns [ErrSlotUsed] if that slot is not free.
//
// Slots that it skips stay unknown, unless they lie within the hold of the last reading. To make
// them a pause, call [Source.Idle] first.
func (s *Source) Record(t time.Time, value float64) error {
	return s.updateAt(t, func(c *Counter, t int64) error { return s.take(c.Tick(t), value, s.producer.now()) })
}

// RecordExact is like Record, but keeps t to the millisecond.
func (s *Source) RecordExact(t time.Time, value float64) error {
	return s.updateAt(t, func(_ *Counter, t int64) error { return s.take(t, value, s.producer.now()) })
}

// Lose says that the reading due at t could not be measured. It shows as a gap.
func (s *Source) Lose(t time.Time) error {
	return s.updateAt(t, func(_ *Counter, t int64) error { return s.lose(t, s.producer.now()) })
}

// Idle says that the source is alive, and took nothing more before the slot that holds t.
func (s *Source) Idle(t time.Time) error {
	return s.updateAt(t, func(c *Counter, t int64) error {
		if s.outlastsHold() && c.Seq > 0 {
			c.Restart(c.Next)
		}
		s.producer.addMark(s, c.Mark(t))
		return nil
	})
}

// updateAt refuses a time that no archive takes, from which the counter would never come back.
func (s *Source) updateAt(t time.Time, change func(*Counter, int64) error) error {
	if !t.Before(time.UnixMilli(model.MaxTime - 366*model.Day)) {
		return fmt.Errorf("%s of %s has a time in the year %d: check its unit", s.metric, s.machine, t.Year())
	}
	return s.update(func(c *Counter) error { return change(c, t.UnixMilli()) })
}

// Sample calls measure at the beginning of every slot and records its value, until
// ctx ends or the producer closes. A measure that fails, is not finite, or takes over
// a period leaves a gap, and so do the slots that pass while it hangs or the program is frozen.
// After the clock steps back, Sample waits for it to pass the last slot.
func (s *Source) Sample(ctx context.Context, measure func(context.Context) (float64, error)) error {
	for ctx.Err() == nil {
		now := s.producer.now()
		if wait := Duration(s.Counter().Next - now.wall); wait > 0 {
			_ = sleep.For(ctx, min(wait.Std(), time.Second)) // the wall clock may step meanwhile
			continue
		}
		if err := s.update(func(*Counter) error { s.catchUp(now); return nil }); err != nil {
			return err
		}
		value, err := measure(ctx)
		if took := Duration(s.producer.now().wall - now.wall); err == nil && took > s.Counter().Period {
			err = fmt.Errorf("it took %v, so the value may be that of a later slot", took)
		}
		if err == nil {
			err = s.update(func(c *Counter) error { return s.take(c.Tick(now.wall), value, now) })
		}
		if err == nil || ctx.Err() != nil {
			continue
		}
		if errors.Is(s.update(func(*Counter) error { return s.lose(now.wall, now) }), ErrClosed) {
			return ErrClosed
		}
		s.producer.report(fmt.Errorf("measuring %s on %s: %w", s.metric, s.machine, err))
	}
	return ctx.Err()
}

// catchUp accounts for the free slots before the present one, in each of which a reading was due.
func (s *Source) catchUp(now instant) {
	c := &s.counter
	switch slots := (c.Tick(now.wall) - c.Next) / int64(c.Period); {
	case slots == 0 || c.Next == 0:
	case distance(now.offset(), s.seen.offset()) > int64(c.Period)/2:
		c.Restart(now.wall) // the clock was set, or the machine suspended
	default:
		c.Seq, c.Next = c.Seq+slots, c.Tick(now.wall)
	}
}

func (s *Source) update(change func(*Counter) error) error {
	s.producer.mu.Lock()
	defer s.producer.mu.Unlock()
	if s.producer.sealed {
		return ErrClosed
	}
	return change(&s.counter)
}

// arrive prepares for a reading of time t. After a stall, a new epoch begins with it.
func (s *Source) arrive(t int64, now instant) {
	if t < s.counter.Next {
		return
	}
	if s.outlastsHold() {
		s.counter.Epoch, s.counter.Seq = t, 0
	} else if !s.producer.trustSkips && s.stalled(&s.counter, t) {
		s.counter.Restart(t)
	}
	s.note(&s.counter, t, now)
}

func (s *Source) take(t int64, value float64, now instant) error {
	return s.takeScrape(t, value, nil, now)
}

// takeScrape takes a scrape, or else a value.
func (s *Source) takeScrape(t int64, value float64, taken *scrape.Scrape, now instant) error {
	if !math.IsNaN(value) && !math.IsInf(value, 0) { // otherwise the counter refuses it
		s.arrive(t, now)
	}
	run, err := s.counter.Take(t, value)
	if err != nil {
		return err
	}
	s.retryHold(now)
	if dropped := s.producer.addReading(s, reading{run.Epoch, run.Seq, t, value, taken, s.meantHold()}); dropped && s.producer.lost == nil {
		s.producer.lost = errDropped
	}
	return nil
}

func (s *Source) lose(t int64, now instant) error {
	s.arrive(t, now)
	mark, err := s.counter.Lose(t)
	if err == nil && !s.outlastsHold() { // a gap of one reading would not cover its slot
		s.producer.addMark(s, mark)
	}
	return err
}
