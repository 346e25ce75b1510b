package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

var errDropped = errors.New("the buffer was full, so the oldest readings were dropped and will show as a gap: flush more often, or raise Buffer")

// Source is one metric of one machine in a [Producer]. The inventory must
// declare it with the same period. Only one Source may feed it at a time.
type Source struct {
	producer        *Producer
	machine, metric string

	// The rest is guarded by the producer's mutex.
	counter Counter
	// waiting holds the readings not yet sent, oldest first.
	waiting []reading
	// mark is the newest mark not yet sent, if there is one.
	mark   *Mark
	queued [2]bool // by lane
}

// Source begins a new epoch at the next slot. The present slot is left alone,
// because an earlier run of the program may have used it.
func (p *Producer) Source(machine, metric string, period Duration) (*Source, error) {
	s, err := p.Resume(Counter{Machine: machine, Metric: metric, Period: period})
	if err == nil {
		s.counter.Restart(time.Now().UnixMilli() + int64(period))
	}
	return s, err
}

// Resume goes on from a counter that is known to be current. With Epoch, Seq and
// Next at zero, it numbers the first epoch of a source that has never published.
func (p *Producer) Resume(c Counter) (*Source, error) {
	if c.Machine == "" || c.Metric == "" || c.Period <= 0 {
		return nil, fmt.Errorf("a source needs a machine, a metric and a positive period: got %q, %q and %d ms", c.Machine, c.Metric, c.Period)
	}
	return &Source{producer: p, machine: c.Machine, metric: c.Metric, counter: c}, nil
}

// Counter returns the state of the source's numbering.
func (s *Source) Counter() Counter {
	s.producer.mu.Lock()
	defer s.producer.mu.Unlock()
	return s.counter
}

// Record takes a reading, stamped with the beginning of the slot that holds t. It
// never waits for the archive. It returns [ErrSlotUsed] if that slot is not free.
func (s *Source) Record(t time.Time, value float64) error {
	return s.update(func(c *Counter) error { return s.take(c.Tick(t.UnixMilli()), value) })
}

// RecordExact is like Record, but keeps t to the millisecond.
func (s *Source) RecordExact(t time.Time, value float64) error {
	return s.update(func(*Counter) error { return s.take(t.UnixMilli(), value) })
}

// Lose says that the reading due at t could not be measured. It shows as a gap.
func (s *Source) Lose(t time.Time) error {
	return s.update(func(c *Counter) error {
		mark, err := c.Lose(t.UnixMilli())
		if err == nil {
			s.producer.addMark(s, mark)
		}
		return err
	})
}

// Idle says that the source is alive, and took nothing more before the slot that holds t.
func (s *Source) Idle(t time.Time) error {
	return s.update(func(c *Counter) error {
		s.producer.addMark(s, c.Mark(t.UnixMilli()))
		return nil
	})
}

// Sample calls measure at the beginning of every slot and records its value, until
// ctx ends or the producer closes. A measure that fails, or is not finite, leaves
// a gap. After the clock steps back, Sample waits for it to pass the last slot.
func (s *Source) Sample(ctx context.Context, measure func(context.Context) (float64, error)) error {
	for ctx.Err() == nil {
		now := time.Now()
		if wait := time.UnixMilli(s.Counter().Next).Sub(now); wait > 0 {
			_ = sleep.For(ctx, min(wait, time.Second)) // the wall clock may step meanwhile
			continue
		}
		value, err := measure(ctx)
		if err == nil {
			err = s.Record(now, value)
		}
		if err == nil || ctx.Err() != nil {
			continue
		}
		if errors.Is(s.Lose(now), ErrClosed) {
			return ErrClosed
		}
		s.producer.report(fmt.Errorf("measuring %s on %s: %w", s.metric, s.machine, err))
	}
	return ctx.Err()
}

func (s *Source) update(change func(*Counter) error) error {
	s.producer.mu.Lock()
	defer s.producer.mu.Unlock()
	if s.producer.sealed {
		return ErrClosed
	}
	return change(&s.counter)
}

func (s *Source) take(t int64, value float64) error {
	run, err := s.counter.Take(t, value)
	if err != nil {
		return err
	}
	if dropped := s.producer.addReading(s, reading{run.Epoch, run.Seq, t, value}); dropped && s.producer.lost == nil {
		s.producer.lost = errDropped
	}
	return nil
}
