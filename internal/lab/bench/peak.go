package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// checkedAtPeak is how many answers are compared with the truth, at even intervals of the peak.
const checkedAtPeak = 40

// measurePeak measures capacity. The askers begin at once, which warms the caches, and what they get answered
// for Duration from Begin on is counted. So the rates of processes that share a Begin can be added.
func (r *growing) measurePeak(ctx context.Context) error {
	idle := func(ctx context.Context, s *step) error {
		s.count = 1
		return sleep.For(ctx, time.Second)
	}
	if err := r.measure(ctx, step{name: "idle", unit: "second"}, idle); err != nil {
		return err
	}
	if late := time.Since(r.Begin); late > 0 {
		return fmt.Errorf("the peak was to begin %s ago; give a later --begin", late.Round(time.Millisecond))
	}
	var answered, sources atomic.Int64
	count := func(ctx context.Context, s *step) error {
		answeredBefore, sourcesBefore := answered.Load(), sources.Load()
		err := sleep.For(ctx, r.Duration)
		s.count, s.sources = answered.Load()-answeredBefore, sources.Load()-sourcesBefore
		return err
	}
	if r.Churn > 0 {
		count = r.inChurn(count)
	}
	stop := r.keepAsking(ctx, func(matched int64) {
		if matched > 0 {
			answered.Add(1)
			sources.Add(matched)
		}
	})
	defer stop()
	return errors.Join(sleep.For(ctx, time.Until(r.Begin)), r.measure(ctx, step{name: "peak", unit: "question"}, count))
}

// keepAsking has each asker ask one question after another, until stop is called. It tells how many sources
// each matched, which is 0 for one that got no answer.
func (r *growing) keepAsking(ctx context.Context, tell func(matched int64)) (stop func()) {
	questions := newQuestioner(r.Federation, r.Mix, r.Seed).weighGrids(r.GridWeights)
	asking, cancel := context.WithCancel(ctx)
	var drawing sync.Mutex
	var askers sync.WaitGroup
	nextCheck := r.Begin
	for range r.Askers {
		askers.Go(func() {
			for asking.Err() == nil {
				drawing.Lock()
				now, class := time.Now(), questions.nextClass()
				q, rng := questions.question(class, now.UnixMilli()), questions.fork()
				check := r.Churn == 0 && now.After(nextCheck)
				if check {
					nextCheck = now.Add(r.Duration / checkedAtPeak)
				}
				drawing.Unlock()
				if now.After(r.Begin) {
					tell(r.askOne(ctx, class, q, rng, check))
				} else if answer, _, _ := query(ctx, r.client, q, singleTimeout); answer != nil {
					tell(answer.SourceCount)
				}
			}
		})
	}
	return func() {
		cancel()
		askers.Wait()
	}
}

// refusedAtFirst counts the requests that were refused, and then taken when the client tried again.
func (r *Record) refusedAtFirst() (n int) {
	for _, w := range r.Waits {
		if strings.HasPrefix(w.Failure, refusedPrefix) {
			n++
		}
	}
	return n
}
