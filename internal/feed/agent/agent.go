// Package agent takes one machine's readings on a schedule, and numbers them into a spool.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/exporter"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Agent takes the readings of one machine.
type Agent struct {
	Machine    string
	Period     client.Duration
	Collectors []Collector
	Exporters  []*exporter.Exporter
	Host       Host
	Spool      *spool.Spool
	Log        *slog.Logger
	// Adviser, if set, has its advice logged.
	Adviser *selection.Adviser
	// Relayed is set if the spool is a relay's, and prepares each source. No reading is then dropped to make room.
	Relayed func(*spool.Source)
	// TrustShutdowns makes a suspension, and the time from a shutdown to the next boot, a pause, so that answers about
	// it are complete. It is off, because a machine that was rolled back to there looks just the same. Turn it on for
	// machines that never are, nor run from another disk. See journal/true-pauses.md.
	TrustShutdowns bool

	// states holds what the agent remembers of each collector.
	states []state
	// troubles has the trouble of each exporter.
	troubles []trouble
	// waiting is set while the clock is behind the last reading.
	waiting bool
	// hold is the shortest that the archive has for its sources, or zero.
	hold client.Duration
	// unstored is the first of the ticks of which the spool has not been told, or zero.
	unstored int64
	stretch  stretch
}

type state struct {
	// busy is locked while the collector runs, which may be for ever on a dead file system.
	busy    sync.Mutex
	failing bool
}

// Run takes readings at every tick until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	defer a.Stop()
	// Each agent has its own phase, so that a federation does not write all at once. It is not derived
	// from the name: the readings of two clones must differ, or neither would learn of the other.
	share := rand.Float64() / 4
	last := a.awaitComparison(ctx)
	ready := a.now().Wall
	a.Announce(model.Floor(last, int64(a.Period)) + int64(a.Period) + int64(share*float64(a.Period)))
	for ctx.Err() == nil {
		now, period := a.now().Wall, int64(a.pace())
		phase := int64(share * float64(period))
		last = model.Floor(last, period)
		if wait := last + period + phase - now; wait > 0 && now >= last {
			_ = sleep.For(ctx, min(time.Duration(wait)*time.Millisecond, a.glance())) // the loop tests ctx
			continue
		}
		last = model.Floor(now, period)
		reapOrphans()
		a.Tick(ctx, max(last+phase, min(ready, now))) // the first may have waited
	}
}

// BetweenTicks returns the next time by which every agent of some period has finished a tick, and none has begun the next.
func BetweenTicks(now time.Time, period client.Duration) time.Time {
	done := int64(period) * 4 / 5
	return time.UnixMilli(model.Ceil(now.UnixMilli()-done, int64(period)) + done)
}

// pace returns the time between readings. That is the period, unless a declared hold is shorter, as it
// is until the seam when the period grows: the machine would seem off once that had run out.
func (a *Agent) pace() client.Duration { return min(a.Period, cmp.Or(a.hold, a.Period)) }

// glance is the longest wait between two looks at the wall clock. No timer notices that the clock was
// set, or the machine suspended.
func (a *Agent) glance() time.Duration { return min(time.Second, a.pace().Std()/8) }

// Announce has new sources declared ahead of their first reading, which is due at time t. Afterwards
// only an administrator could declare them from that reading on.
func (a *Agent) Announce(t int64) {
	// If the spool cannot be written, the first tick says so.
	_ = a.Spool.Remark(func(tx *spool.Tx) {
		tx.Expect(t)
		for _, collector := range a.streams() {
			if source, err := a.source(tx, collector); err == nil && (source.Epoch == 0 || source.Moved()) {
				tx.Restart(source, t)
			}
		}
		a.learnHold(tx, t)
	})
}

// Tick takes the readings scheduled for time t, and makes them durable.
func (a *Agent) Tick(ctx context.Context, t int64) {
	now, correction := a.now(), a.Spool.Correction()
	awaitScrapes := a.beginScrapes(ctx, now.Wall)
	values := a.collect(ctx)
	results, scrapedAt := awaitScrapes(), a.scrapeTime(t, now.Wall)
	if ctx.Err() != nil {
		return
	}
	if a.now().Up-now.Up > int64(a.Period) { // frozen or suspended meanwhile: they may be of a later time
		a.Log.Warn("a tick took longer than the period: its readings will show as a gap")
		values = slices.Repeat([]float64{math.NaN()}, len(values))
		for _, result := range results {
			clear(result.Scrapes)
		}
	}
	var scrapes []*scrape.Scrape
	take := func(tx *spool.Tx, i int, source *spool.Source) error {
		switch {
		case i < len(values):
			return tx.Take(source, t, values[i])
		case scrapes[i-len(values)] == nil:
			return tx.Take(source, t, math.NaN())
		}
		return tx.TakeScrape(source, scrapedAt, *scrapes[i-len(values)])
	}
	shifted, step := a.stretch.followCorrection(t, int64(a.Period), now, correction, a.Spool.RightBeforeStep())
	var behind int64
	var failed error
	err := a.store(func(tx *spool.Tx) {
		a.learnHold(tx, t) // if it has shortened since the last tick, readings were due meanwhile
		scrapes = a.judgeScrapes(tx, results, scrapedAt)
		for i, collector := range a.streams() {
			source, err := a.source(tx, collector)
			if err == nil {
				retractShifted(tx, source, shifted, step, t)
			}
			if err == nil && a.unstored != 0 {
				tx.Saw(source, a.unstored)
				tx.Saw(source, max(a.unstored, t-int64(a.pace())))
			}
			if err == nil && a.resume(tx, source, t, now, a.TrustShutdowns && !collector.isRemote) {
				err = take(tx, i, source)
			} else if err == nil {
				behind = max(behind, source.Next-t-int64(source.Period-min(a.Period, source.Period)))
			}
			failed = errors.Join(failed, err)
		}
		a.learnHold(tx, t)
	})
	a.noteUnstored(t, err)
	if err = errors.Join(err, failed); err != nil {
		a.Log.Error("readings were lost, and will show as unknown", "error", err)
	}
	if behind > int64(a.Period) && !a.waiting {
		a.Log.Warn("taking no readings until the clock has passed the last slot used", "for", client.Duration(behind))
	}
	a.waiting = behind > int64(a.Period)
}

// noteUnstored has a tick that the spool did not take leave a hole, also where no source was declared for it.
func (a *Agent) noteUnstored(t int64, err error) {
	if errors.Is(err, spool.ErrFull) {
		err = a.Spool.Remark(func(tx *spool.Tx) {
			for _, collector := range a.streams() {
				if source, err := a.source(tx, collector); err == nil {
					tx.Saw(source, cmp.Or(a.unstored, t))
					tx.Saw(source, t)
				}
			}
		})
	}
	if a.unstored = cmp.Or(a.unstored, t); err == nil {
		a.unstored = 0
	}
}

func (a *Agent) store(take func(*spool.Tx)) error {
	if a.Relayed != nil {
		return a.Spool.Offer(take)
	}
	return a.Spool.Update(take)
}

// learnHold finds the shortest hold at time t, and at the tick after it.
func (a *Agent) learnHold(tx *spool.Tx, t int64) {
	a.hold = 0
	for _, collector := range a.streams() {
		source, err := a.source(tx, collector)
		if err != nil {
			continue
		}
		for _, hold := range [...]client.Duration{source.HoldAt(t), source.HoldAt(t + int64(a.Period))} {
			if hold != 0 {
				a.hold = min(hold, cmp.Or(a.hold, hold))
			}
		}
	}
}

// source returns a collector's source, with the hold and the limit that it needs now.
func (a *Agent) source(tx *spool.Tx, collector Collector) (*spool.Source, error) {
	source, err := tx.Source(a.Machine, collector.Metric, a.Period)
	if err != nil {
		return nil, err
	}
	source.Interval, source.Pace = a.Period, 0
	if collector.target != nil {
		tx.Define(source, collector.target)
	}
	if a.Relayed != nil {
		a.Relayed(source)
	}
	if collector.Capacity != nil && collector.Capacity() != nil {
		tx.Widen(collector.Metric, *collector.Capacity())
	}
	return source, nil
}

// collect runs the collectors side by side. The value of one that fails or is late is NaN.
func (a *Agent) collect(ctx context.Context) []float64 {
	if a.states == nil {
		a.states = make([]state, len(a.Collectors))
	}
	patience := a.pace().Std() / 2
	running, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	values := make([]float64, len(a.Collectors))
	var group sync.WaitGroup
	for i, collector := range a.Collectors {
		group.Go(func() {
			state := &a.states[i]
			value, err := state.read(running, collector)
			if errors.Is(running.Err(), context.DeadlineExceeded) && err != nil {
				err = fmt.Errorf("no value within %v, half the period", patience)
			}
			switch {
			case ctx.Err() != nil:
			case err != nil && !state.failing:
				a.Log.Warn("a collector fails: its readings will show as a gap", "metric", collector.Metric, "error", err)
			case err == nil && state.failing:
				a.Log.Info("a collector works again", "metric", collector.Metric)
			}
			if values[i], state.failing = value, err != nil; state.failing {
				values[i] = math.NaN()
			}
		})
	}
	group.Wait()
	return values
}

// read gives up on a collector when ctx ends, and never runs it twice at once.
func (s *state) read(ctx context.Context, collector Collector) (float64, error) {
	if !s.busy.TryLock() {
		return 0, errors.New("it is still busy with an earlier reading")
	}
	type outcome struct {
		value float64
		err   error
	}
	done := make(chan outcome, 1)
	go func() {
		value, err := collector.Read(ctx)
		s.busy.Unlock()
		done <- outcome{value, err}
	}()
	select {
	case o := <-done:
		return o.value, o.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
