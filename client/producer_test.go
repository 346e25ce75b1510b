package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// ledger records facts as text, with times in seconds from the test's beginning.
type ledger struct {
	mu    sync.Mutex
	began int64
	facts []string
	judge func(*Write) []Refusal
}

func (l *ledger) save(w *Write) []Refusal {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.judge != nil {
		if refused := l.judge(w); refused != nil {
			return refused
		}
	}
	second := func(ms int64) float64 { return float64(ms-l.began) / 1000 }
	for _, r := range w.Runs {
		if len(r.Times) > 0 {
			r.Time = r.Times[0]
		}
		l.facts = append(l.facts, fmt.Sprintf("epoch %v: %d-%d at %v", second(r.Epoch), r.Seq, r.Seq+int64(len(r.Values))-1, second(r.Time)))
	}
	for _, m := range w.Marks {
		l.facts = append(l.facts, fmt.Sprintf("epoch %v: %d through %v", second(m.Epoch), m.Seq, second(m.Through)))
	}
	return nil
}

func (l *ledger) expect(t *testing.T, want ...string) {
	t.Helper()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Equal(l.facts, want) {
		t.Errorf("got  %q\nwant %q", l.facts, want)
	}
	l.facts = nil
}

// rig is a producer with one source of period 30s, whose epoch begins at second 30.
type rig struct {
	*ledger
	*Source
	producer *Producer
	node     *fakeNode
}

func newRig(t *testing.T, cfg ProducerConfig) rig {
	l := &ledger{began: time.Now().UnixMilli()}
	c, nodes := fakeCluster(t, Config{}, 1, saving(l.save))
	p := c.NewProducer(cfg)
	t.Cleanup(func() { _ = p.Close(t.Context()) })
	return rig{l, must(p.Source("n1", "load", 30*Second)), p, nodes[0]}
}

func (r rig) at(second int) time.Time { return time.UnixMilli(r.began + int64(second)*1000) }

func TestProducerNumbersAndStamps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{TrustSkips: true})
		for i, step := range []struct {
			do   func() error
			fact string
		}{
			{func() error { return r.Record(r.at(5), 1) }, ""}, // an earlier run may have used this slot
			{func() error { return r.Record(r.at(34), 1) }, "epoch 30: 1-1 at 30"},
			{func() error { return r.Record(r.at(59), 1) }, ""},
			{func() error { return r.RecordExact(r.at(127), 1) }, "epoch 30: 2-2 at 127"},
			{func() error { return r.Record(r.at(70), 1) }, ""}, // the clock stepped back
			{func() error { return r.Lose(r.at(150)) }, "epoch 30: 3 through 180"},
			{func() error { return r.Idle(r.at(305)) }, "epoch 30: 3 through 300"},
			{func() error { return r.Record(r.at(299), 1) }, ""},
			{func() error { return r.Record(r.at(300), math.NaN()) }, ""},
			{func() error { return r.Record(r.at(300), 1) }, "epoch 30: 4-4 at 300"},
		} {
			if err := step.do(); (err != nil) != (step.fact == "") {
				t.Errorf("step %d: %v", i, err)
			}
			if err := r.producer.Flush(t.Context()); err != nil {
				t.Error(err)
			}
			r.expect(t, slices.Collect(strings.Lines(step.fact))...)
		}
		if err := errors.Join(r.producer.Close(t.Context()), r.Record(r.at(900), 1)); err.Error() != ErrClosed.Error() {
			t.Errorf("after closing: %v", err)
		}
	})
}

// numbers takes the saved readings' numbers, in order. Each must have the time that [rig.outage] gave it.
func (l *ledger) numbers(t *testing.T) (numbers []int) {
	t.Helper()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, fact := range l.facts {
		var first, last, at int
		if _, err := fmt.Sscanf(fact, "epoch 30: %d-%d at %d", &first, &last, &at); err != nil || at != 30*first {
			t.Fatalf("%s: %v", fact, err)
		}
		numbers = append(numbers, between(first, last)...)
	}
	l.facts = nil
	slices.Sort(numbers)
	return numbers
}

func between(first, last int) (numbers []int) {
	for n := first; n <= last; n++ {
		numbers = append(numbers, n)
	}
	return numbers
}

// outage records n readings while the node is dead. The live lane has one or two of the last on their way.
func (r rig) outage(t *testing.T, n int) {
	r.node.set(func() { r.node.dead = true })
	for i := 1; i <= n; i++ {
		pass(t.Context(), 30*time.Second)
		if err := r.Record(time.Now(), 1); err != nil {
			t.Fatal(err)
		}
	}
	r.node.set(func() { r.node.dead = false })
}

func TestLiveReadingsOvertakeTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		release := make(chan struct{})
		r.node.serve = saving(func(w *Write) []Refusal {
			if w.Readings() > liveDepth {
				<-release
			}
			return r.save(w)
		})
		r.outage(t, 240)
		pass(t.Context(), 30*time.Second)
		early := r.numbers(t)
		if len(early) > liveDepth || !slices.Contains(early, 239) || !slices.Contains(early, 240) {
			t.Errorf("saved ahead of the backlog: %v", early)
		}
		if err := r.Record(time.Now(), 1); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		r.expect(t, "epoch 30: 241-241 at 7230")
		close(release)
		if err := r.producer.Flush(t.Context()); err != nil || r.producer.Stats() != (ProducerStats{Saved: 241}) {
			t.Errorf("%+v, %v", r.producer.Stats(), err)
		}
		if all := slices.Sorted(slices.Values(append(early, r.numbers(t)...))); !slices.Equal(all, between(1, 240)) {
			t.Errorf("saved %v", all)
		}
	})
}

func TestFullBufferLeavesAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{Buffer: 10})
		r.outage(t, 100)
		if err := r.producer.Flush(t.Context()); !errors.Is(err, errDropped) || r.producer.Stats() != (ProducerStats{Saved: 10, Dropped: 90}) {
			t.Errorf("%+v, %v", r.producer.Stats(), err)
		}
		if saved := r.numbers(t); !slices.Equal(saved, between(91, 100)) {
			t.Errorf("saved %v, want the newest", saved)
		}
	})
}

func TestConflictIsReportedAndStartsAnEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reported error
		r := newRig(t, ProducerConfig{Trouble: func(err error) { reported = err }})
		r.judge = func(w *Write) []Refusal {
			if w.Runs[0].Epoch == r.at(30).UnixMilli() {
				return []Refusal{{Run: new(0), Code: CodeConflict, Message: "the epochs overlap"}}
			}
			return nil
		}
		err := errors.Join(r.Record(r.at(30), 1), r.producer.Flush(t.Context()))
		if !HasCode(err, CodeConflict) || !errors.Is(err, reported) || !strings.Contains(err.Error(), "load on n1") {
			t.Errorf("flushing gave %v, and %v was reported", err, reported)
		}
		if err := errors.Join(r.Record(r.at(60), 1), r.producer.Flush(t.Context())); err != nil || r.producer.Stats() != (ProducerStats{Saved: 1, Refused: 1}) {
			t.Errorf("%+v, %v", r.producer.Stats(), err)
		}
		r.expect(t, "epoch 60: 1-1 at 60")
	})
}

func TestRevokedTokenLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		save := r.node.serve
		r.node.serve = refusing(401, CodeUnauthorized, "")
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := errors.Join(r.Record(r.at(30), 1), r.producer.Flush(ctx)); !HasCode(err, CodeUnauthorized) {
			t.Errorf("got %v", err)
		}
		r.node.set(func() { r.node.serve = save })
		if err := r.producer.Flush(t.Context()); err != nil {
			t.Error(err)
		}
		r.expect(t, "epoch 30: 1-1 at 30")
	})
}

func TestSampleTurnsFailuresIntoGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		ctx, cancel := context.WithTimeout(t.Context(), 125*time.Second)
		defer cancel()
		calls := 0
		err := r.Sample(ctx, func(context.Context) (float64, error) {
			calls++
			return map[int]float64{3: math.Inf(1)}[calls], map[int]error{2: errors.New("broken")}[calls]
		})
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
		r.expect(t, "epoch 30: 1-1 at 30", "epoch 30: 2 through 90", "epoch 30: 3 through 120", "epoch 30: 4-4 at 120")
	})
}

func TestBusyProducerSendsEachReadingOnce(t *testing.T) {
	var mu sync.Mutex
	seen := map[string]int{}
	c, _ := fakeCluster(t, Config{}, 1, saving(func(w *Write) []Refusal {
		mu.Lock()
		defer mu.Unlock()
		for _, r := range w.Runs {
			for i, v := range r.Values {
				if v == float64(r.Seq)+float64(i) {
					seen[fmt.Sprint(r.Machine, " ", v)]++
				}
			}
		}
		return nil
	}))
	p := c.NewProducer(ProducerConfig{})
	var wg sync.WaitGroup
	for i := range 8 {
		s := must(p.Resume(Counter{Machine: fmt.Sprint(i), Metric: "load", Period: Second}))
		wg.Go(func() {
			for seq := int64(1); seq <= 10000; seq++ {
				if err := s.Record(time.UnixMilli(t0+1000*seq), float64(seq)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	if err := p.Close(t.Context()); err != nil || len(seen) != 80000 || p.Stats() != (ProducerStats{Saved: 80000}) {
		t.Errorf("%d distinct readings, %+v, %v", len(seen), p.Stats(), err)
	}
}
