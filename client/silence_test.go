package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// settable gives a rig's producer a wall clock that the test can set, by milliseconds.
func (r rig) settable() *atomic.Int64 {
	var step atomic.Int64
	system := r.producer.now
	r.producer.now = func() instant { now := system(); now.wall += step.Load(); return now }
	return &step
}

// sample runs Sample for some seconds, and tells measure which call it is.
func (r rig) sample(t *testing.T, seconds time.Duration, measure func(call int) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
	defer cancel()
	calls := 0
	if err := r.Sample(ctx, func(context.Context) (float64, error) { calls++; return 1, measure(calls) }); ctx.Err() == nil {
		t.Error(err)
	}
}

func TestSlotsInWhichSampleHangsAreAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		r.sample(t, 185, func(call int) error {
			if call == 2 {
				pass(t.Context(), 100*time.Second)
			}
			return nil
		})
		slices.Sort(r.facts)
		r.expect(t, "epoch 30: 1-1 at 30", "epoch 30: 2 through 90", "epoch 30: 5-5 at 150", "epoch 30: 6-6 at 180")
	})
}

func TestSampleResumesAfterAClockThatWasAhead(t *testing.T) {
	for _, ahead := range []Duration{Hour, 365 * Day} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, ProducerConfig{})
			step := r.settable()
			r.judge = func(w *Write) []Refusal {
				if w.Runs[0].Epoch > time.Now().UnixMilli()+MaxAhead {
					return []Refusal{{Run: new(0), Code: CodeFuture}}
				}
				return nil
			}
			time.AfterFunc(40*time.Second, func() { step.Store(int64(ahead)) })
			time.AfterFunc(50*time.Second, func() { step.Store(0) })
			r.sample(t, 95, func(int) error { return nil })
			if err := r.producer.Flush(t.Context()); !HasCode(err, CodeFuture) {
				t.Errorf("flushing gave %v", err)
			}
			r.expect(t, "epoch 30: 1-1 at 30", "epoch 60: 1-1 at 60", "epoch 60: 2-2 at 90")
		})
	}
}

func TestRecordTellsAStallFromAPause(t *testing.T) {
	for name, story := range map[string]struct {
		cfg     ProducerConfig
		hold    int64
		seconds []int // of the readings; a negative one calls Idle
		last    string
	}{
		"a stall":                 {seconds: []int{30, 60, 120}, last: "epoch 120: 1-1 at 120"},
		"two stalls":              {seconds: []int{30, 60, 150, 240}, last: "epoch 240: 1-1 at 240"},
		"idleness":                {seconds: []int{30, 60, -150, 150}, last: "epoch 30: 3-3 at 150"},
		"trusted skips":           {cfg: ProducerConfig{TrustSkips: true}, seconds: []int{30, 150}, last: "epoch 30: 2-2 at 150"},
		"a finer period":          {hold: 120_000, seconds: []int{30, 120, 210, 330}, last: "epoch 30: 4-4 at 330"},
		"a stall at that pace":    {hold: 120_000, seconds: []int{30, 120, 210, 390}, last: "epoch 390: 1-1 at 390"},
		"a step within the hold":  {hold: 90_000, seconds: []int{30, 60, 150}, last: "epoch 30: 3-3 at 150"},
		"a stall beyond the hold": {hold: 90_000, seconds: []int{30, 150}, last: "epoch 150: 1-1 at 150"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, story.cfg)
				r.hold = story.hold
				for _, second := range story.seconds {
					pass(t.Context(), time.Until(r.at(max(second, -second))))
					r.facts = nil
					call := func() error { return r.Record(time.Now(), 1) }
					if second < 0 {
						call = func() error { return r.Idle(time.Now()) }
					}
					if err := errors.Join(call(), r.producer.Flush(t.Context())); err != nil {
						t.Fatal(err)
					}
				}
				r.expect(t, story.last)
			})
		})
	}
}

func TestResumedCounterLeavesTheDowntimeUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		pass(t.Context(), 300*time.Second)
		r.Source = must(r.producer.Resume(r.Counter()))
		r.sample(t, 1, func(int) error { return nil })
		pass(t.Context(), 299*time.Second)
		if err := errors.Join(must(r.producer.Resume(r.Counter())).Record(time.Now(), 1), r.producer.Flush(t.Context())); err != nil {
			t.Error(err)
		}
		r.expect(t, "epoch 300: 1-1 at 300", "epoch 600: 1-1 at 600")
	})
}

func TestFactsWaitForAnArchiveWhoseClockIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		r.judge = func(w *Write) (refused []Refusal) {
			if time.Now().After(r.at(102)) {
				return nil
			}
			for i := range w.Runs {
				refused = append(refused, Refusal{Run: &i, Code: CodeFuture})
			}
			for i := range w.Marks {
				refused = append(refused, Refusal{Mark: &i, Code: CodeFuture})
			}
			return refused
		}
		r.sample(t, 92, func(call int) error { return map[int]error{3: errors.New("broken")}[call] })
		soon, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := r.producer.Flush(soon); !HasCode(err, CodeFuture) {
			t.Errorf("flushing gave %v", err)
		}
		if err := r.producer.Flush(t.Context()); err != nil || r.producer.Stats() != (ProducerStats{Saved: 2}) {
			t.Errorf("%+v, %v", r.producer.Stats(), err)
		}
		r.expect(t, "epoch 30: 1-2 at 30", "epoch 30: 3 through 120")
	})
}
