package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRecordAfterAHungMeasurementLeavesATail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		r.hold = 30_000
		pass(t.Context(), 210*time.Second) // the measurement began at second 30
		err := errors.Join(r.Record(r.at(30), 1), r.Record(time.Now(), 1), r.producer.Flush(t.Context()))
		if err != nil {
			t.Fatal(err)
		}
		slices.Sort(r.facts)
		r.expect(t, "epoch 210: 1-1 at 210", "epoch 30: 1-1 at 30")
	})
}

func TestNoSkipIsTrustedWithoutAReadingThatStandsForIt(t *testing.T) {
	for hold, seconds := range map[int64][]int{0: {30, 120, 210}, 90_000: {210}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, ProducerConfig{})
			if r.hold = hold; hold != 0 {
				r.counter.Restart(r.at(180).UnixMilli())
			}
			for _, second := range seconds {
				pass(t.Context(), time.Until(r.at(second)))
				r.facts = nil
				if err := errors.Join(r.Record(time.Now(), 1), r.producer.Flush(t.Context())); err != nil {
					t.Fatal(err)
				}
			}
			r.expect(t, "epoch 210: 1-1 at 210")
		})
	}
}

func TestAValueThatComesOverAPeriodLateIsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		r.sample(t, 85, func(call int) error {
			if call == 1 {
				pass(t.Context(), 31*time.Second)
			}
			return nil
		})
		if slices.Contains(r.facts, "epoch 30: 1-1 at 30") || !slices.Contains(r.facts, "epoch 30: 2-2 at 60") {
			t.Errorf("got %q", r.facts)
		}
	})
}

func TestAnImpossibleTimeLeavesTheCounterAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		absurd := time.Unix(r.began, 0)
		for _, err := range []error{r.Record(absurd, 1), r.RecordExact(absurd, 1), r.Lose(absurd), r.Idle(absurd)} {
			if err == nil {
				t.Error("a time after the year 9999 was taken")
			}
		}
		if err := errors.Join(r.Record(r.at(30), 1), r.producer.Flush(t.Context())); err != nil {
			t.Error(err)
		}
		r.expect(t, "epoch 30: 1-1 at 30")
	})
}

func TestOneLongRunIsSplit(t *testing.T) {
	var saved []int64
	accept := saving(func(w *Write) []Refusal {
		run := w.Runs[0]
		if run.Values[0] < 0 {
			return []Refusal{{Run: new(0), Code: CodeConflict}}
		}
		for i, value := range run.Values {
			at := run.Time + int64(i)*int64(run.Step)
			if len(run.Times) > 0 {
				at = run.Times[i]
			}
			if seq := run.Seq + int64(i); at == 1000*seq && value == float64(seq) {
				saved = append(saved, seq)
			}
		}
		return nil
	})
	c, _ := fakeCluster(t, Config{}, 1, func(w http.ResponseWriter, r *http.Request) {
		body := must(io.ReadAll(r.Body))
		if head, _ := PeekWrite(body); head.Readings > 2 {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		accept(w, r)
	})
	values := []float64{1, 2, 3, 4, 5}
	for _, run := range []Run{{Time: 1000, Step: Second}, {Times: []int64{1000, 2000, 3000, 4000, 5000}}} {
		run.Machine, run.Metric, run.Seq, run.Values, saved = "n1", "load", 1, values, nil
		result := must(c.Write(t.Context(), &Write{Runs: []Run{run}}))
		if result.Saved != 5 || len(result.Refused) > 0 || !slices.Equal(saved, []int64{1, 2, 3, 4, 5}) {
			t.Errorf("got %+v, with the readings %v", result, saved)
		}
		run.Values = []float64{1, 2, -1, 4, 5}
		result = must(c.Write(t.Context(), &Write{Runs: []Run{run}}))
		if result.Saved != 0 || len(result.Refused) != 1 || *result.Refused[0].Run != 0 {
			t.Errorf("with a part refused, got %+v", result)
		}
	}
}

// The node answers probes on other connections throughout.
func TestAWriteLeavesADeadConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attempts atomic.Int32
		accept := saving(func(*Write) []Refusal { return nil })
		c, _ := fakeCluster(t, Config{Producer: true}, 1, func(w http.ResponseWriter, r *http.Request) {
			if attempts.Add(1) == 1 {
				<-r.Context().Done()
				return
			}
			accept(w, r)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		run := Run{Machine: "n1", Metric: "load", Seq: 1, Time: time.Now().UnixMilli(), Values: []float64{8}}
		if _, err := c.Write(ctx, &Write{Runs: []Run{run}}); err != nil {
			t.Error(err)
		}
	})
}
