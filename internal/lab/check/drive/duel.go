package drive

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// race runs two requests at nearly the same moment, the second up to lead later.
func race(ctx context.Context, lead time.Duration, first, second func() bool) (firstWon, secondWon bool) {
	var wg sync.WaitGroup
	wg.Go(func() { firstWon = first() })
	_ = sleep.For(ctx, oneOf(0, rand.N(lead)))
	secondWon = second()
	wg.Wait()
	return firstWon, secondWon
}

// duel forks a history, sends two facts that conflict, and goes on with the one that is saved.
func (r *run) duel(ctx context.Context, s *site, h *history) {
	a := *h
	a.skip(1)
	b := a
	run := a.take()
	var rival client.Write
	switch rand.N(4) {
	case 0: // One number has two values.
		b = a
		b.recent = client.Run{}
		other, i := run, rand.N(len(run.Values))
		other.Values = slices.Clone(run.Values)
		if other.Values[i] = h.lo; run.Values[i] == h.lo {
			other.Values[i] = h.hi
		}
		rival = runs(other)
	case 1: // One number has two times.
		b.skip(1)
		rival = runs(b.take())
	case 2: // A mark denies the reading.
		b.skip(1)
		rival = marks(b.mark())
	default: // The epochs overlap.
		b.restart()
		rival = runs(b.take())
	}
	r.spotlight(s)
	aWon, bWon := race(ctx, 2*time.Millisecond,
		func() bool { return r.deliver(ctx, runs(run)) },
		func() bool { return r.deliver(ctx, rival) })
	switch {
	case aWon == bWon:
		s.machine = nil
	case aWon:
		*h = a
		h.held = append(slices.Clip(h.held), rival) // It must lose again later.
	default:
		*h = b
		h.held = append(slices.Clip(h.held), runs(run))
	}
}

// retire ends a site's machine. Half of the time, a run beyond the end races with that.
func (r *run) retire(ctx context.Context, s *site, h *history) {
	end := 1 + max(s.histories[0].next, s.histories[1].next)
	ending := func() bool { return r.declare(ctx, client.Machine{Name: s.machine.Name, End: &end}, true) }
	r.spotlight(s)

	fork := *h
	fork.next = (end + h.period - 1) / h.period * h.period
	if rand.N(2) == 0 || !fork.hasRoom(time.Now().UnixMilli()) {
		ending()
	} else {
		run := fork.take()
		ended, saved := race(ctx, 20*time.Millisecond, ending, func() bool { return r.deliver(ctx, runs(run)) })
		if saved && !ended {
			*h = fork
			return
		}
	}
	var late client.Write
	for i := range s.histories {
		for _, w := range s.histories[i].held {
			merge(&late, w)
		}
	}
	if s.machine = nil; len(late.Runs)+len(late.Marks) > 0 {
		r.deliver(ctx, late)
	}
}
