package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAProducerTakesUpAShorterHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		r.hold = int64(2 * Minute)
		since := r.at(120).UnixMilli()
		r.judge = func(w *Write) (refused []Refusal) {
			for i, run := range w.Runs {
				if run.Hold > 30*Second && run.Time >= since {
					refused = append(refused, Refusal{Run: new(i), Code: CodeOutdated, Hold: 30 * Second, Since: since})
				}
			}
			return refused
		}
		for _, second := range []int{30, 90, 150, 210, 240} {
			time.Sleep(time.Until(r.at(second)))
			if err := r.Record(r.at(second), 8); err != nil {
				t.Fatal(err)
			}
			if err := r.producer.Flush(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		r.expect(t, "epoch 30: 1-1 at 30", "epoch 30: 2-2 at 90", "epoch 150: 1-1 at 150", "epoch 210: 1-1 at 210", "epoch 210: 2-2 at 240")
	})
}

func TestUnderAHoldShorterThanItsPeriodAProducerClaimsNoPause(t *testing.T) {
	for _, hold := range []Duration{0, 30 * Second} {
		for _, trust := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, ProducerConfig{TrustSkips: trust})
				r.hold = int64(hold)
				r.judge = func(w *Write) (refused []Refusal) {
					for i, run := range w.Runs {
						if run.Hold > 10*Second {
							refused = append(refused, Refusal{Run: new(i), Code: CodeOutdated, Hold: 10 * Second})
						}
					}
					return refused
				}
				for i, step := range []func(time.Time) error{
					func(at time.Time) error { return r.Record(at, 8) },
					func(at time.Time) error { return r.Record(at, 8) },
					func(at time.Time) error { return r.RecordExact(at.Add(25*time.Second), 8) },
					r.Lose,
					func(at time.Time) error { return r.Idle(at.Add(time.Minute)) },
				} {
					time.Sleep(time.Until(r.at(30 + 30*i)))
					if err := errors.Join(step(r.at(30+30*i)), r.producer.Flush(t.Context())); err != nil {
						t.Fatal(err)
					}
				}
				r.expect(t, "epoch 30: 1-1 at 30", "epoch 60: 1-1 at 60", "epoch 115: 1-1 at 115", "epoch 150: 0 through 210")
			})
		}
	}
}

func TestAProducerNoticesThatTheHoldReachesItsPeriodAgain(t *testing.T) {
	for _, trust := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, ProducerConfig{TrustSkips: trust})
			r.hold = int64(30 * Second)
			restored := r.at(140).UnixMilli()
			r.judge = func(w *Write) (refused []Refusal) {
				for i, run := range w.Runs {
					if run.Hold > 10*Second && run.Time < restored {
						refused = append(refused, Refusal{Run: new(i), Code: CodeOutdated, Hold: 10 * Second})
					}
				}
				return refused
			}
			for second := 30; second <= 210; second += 30 {
				time.Sleep(time.Until(r.at(second)))
				if err := errors.Join(r.Record(r.at(second), 8), r.producer.Flush(t.Context())); err != nil {
					t.Fatal(err)
				}
			}
			r.expect(t, "epoch 30: 1-1 at 30", "epoch 60: 1-1 at 60", "epoch 90: 1-1 at 90", "epoch 120: 1-1 at 120",
				"epoch 150: 1-1 at 150", "epoch 150: 2-2 at 180", "epoch 150: 3-3 at 210")
		})
	}
}

func TestARunOverAShortHoldIsRenumberedOnlyWhereItWasRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		r.hold = int64(30 * Second)
		since, until := r.at(300).UnixMilli(), r.at(600).UnixMilli()
		epochs := map[int64]int64{}
		r.judge = func(w *Write) []Refusal { // as a node does, it saves the parts of a run that lie in other terms
			refused := []Refusal{}
			for i, run := range w.Runs {
				var refusal *Refusal
				for n := range int64(len(run.Values)) {
					at := run.Time + n*int64(run.Step)
					if len(run.Times) > 0 {
						at = run.Times[n]
					}
					switch saved, has := epochs[at]; {
					case since <= at && at < until && run.Hold > 10*Second:
						refusal = &Refusal{Run: new(i), Code: CodeOutdated, Hold: 10 * Second, Since: since}
					case has && saved != run.Epoch:
						refusal = &Refusal{Run: new(i), Code: CodeConflict}
					default:
						epochs[at] = run.Epoch
					}
				}
				if refusal != nil {
					refused = append(refused, *refusal)
				}
			}
			return refused
		}
		r.outage(t, 40)
		if err := r.producer.Flush(t.Context()); err != nil || r.producer.Stats() != (ProducerStats{Saved: 40}) || len(epochs) != 40 {
			t.Errorf("%d are stored: %+v, %v", len(epochs), r.producer.Stats(), err)
		}
		for at, epoch := range epochs {
			if since <= at && at < until && epoch != at {
				t.Errorf("the reading of %d claims a pause under the short hold", at)
			}
		}
	})
}
