// Package agent takes one machine's readings on a schedule, and numbers them into a spool.
package agent

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// Agent takes the readings of one machine.
type Agent struct {
	Machine    string
	Period     client.Duration
	Collectors []Collector
	Spool      *spool.Spool
	Log        *slog.Logger

	// states holds what the agent remembers of each collector.
	states []state
	// waiting is set while the clock is behind the last reading.
	waiting bool
}

type state struct {
	// busy is locked while the collector runs, which may be for ever on a dead file system.
	busy sync.Mutex
	// resumed is set once this process has numbered a reading.
	resumed bool
	failing bool
}

// Run takes readings at every tick until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	period := int64(a.Period)
	// Each machine has its own phase, so that a federation does not write all at once.
	name := fnv.New32a()
	name.Write([]byte(a.Machine))
	phase := int64(name.Sum32()) % max(period/4, 1)
	next := func() int64 { return model.Floor(time.Now().UnixMilli(), period) + period + phase }
	tick := next()
	a.Announce(tick)
	for ; sleep.Until(ctx, time.UnixMilli(tick)) == nil; tick = next() {
		// The clock may have been set, or the machine suspended, during the wait.
		a.Tick(ctx, model.Floor(time.Now().UnixMilli(), period)+phase)
	}
}

// Announce has new sources declared ahead of their first reading, which is due at time t. Afterwards
// only an administrator could declare them from that reading on.
func (a *Agent) Announce(t int64) {
	// If the spool cannot be written, the first tick says so.
	_ = a.Spool.Update(func(tx *spool.Tx) {
		for _, collector := range a.Collectors {
			if source, err := tx.Source(a.Machine, collector.Metric, a.Period); err == nil && source.Epoch == 0 {
				tx.Restart(source, t)
			}
		}
	})
}

// Tick takes the readings scheduled for time t, and makes them durable.
func (a *Agent) Tick(ctx context.Context, t int64) {
	values := a.collect(ctx)
	if ctx.Err() != nil {
		return
	}
	var behind int64
	var failed error
	err := a.Spool.Update(func(tx *spool.Tx) {
		for i, collector := range a.Collectors {
			source, err := tx.Source(a.Machine, collector.Metric, a.Period)
			switch {
			case err != nil:
				failed = err
				continue
			case t < source.Next:
				behind = max(behind, source.Next-t)
				continue
			case source.Broken:
				tx.Restart(source, t)
			case !a.states[i].resumed || t-source.Next >= int64(a.Period):
				tx.Pause(source, t)
			}
			a.states[i].resumed = true
			failed = errors.Join(failed, tx.Take(source, t, values[i]))
		}
	})
	if err = errors.Join(err, failed); err != nil {
		a.Log.Error("readings were lost, and will show as unknown", "error", err)
	}
	if behind > int64(a.Period) && !a.waiting {
		a.Log.Warn("taking no readings until the clock has passed the last slot used", "for", client.Duration(behind))
	}
	a.waiting = behind > int64(a.Period)
}

// collect runs the collectors side by side. The value of one that fails or is late is NaN.
func (a *Agent) collect(ctx context.Context) []float64 {
	if a.states == nil {
		a.states = make([]state, len(a.Collectors))
	}
	patience := a.Period.Std() / 2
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
