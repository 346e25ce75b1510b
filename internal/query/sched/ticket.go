package sched

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// Request is what is known of a request before it is parsed.
type Request struct {
	// User is as package asker names one.
	User string
	// Question, if set, is the same for each try of one question.
	Question uint64
	// Rule says that a program acts on the answer, as a rule or a scheduler does. Those go ahead of dashboards.
	Rule bool
}

// Ticket is one request's claim to a slot on the node that it was put to. It is safe for concurrent use.
type Ticket struct {
	Request
	scheduler  *Scheduler
	wide, long atomic.Bool

	// turn guards the rest, and is held while it waits. Unlike a mutex, it lets virtual time pass meanwhile.
	turn    chan struct{}
	slot    *claim
	refused bool
	done    bool
}

type ticketKey struct{}

// Begin returns a context that carries a request's ticket, for [Admit]. The caller must call [Ticket.Done].
func (s *Scheduler) Begin(ctx context.Context, r Request) (context.Context, *Ticket) {
	t := &Ticket{Request: r, scheduler: s, turn: make(chan struct{}, 1)}
	return context.WithValue(ctx, ticketKey{}, t), t
}

// Admit returns once the request that ctx carries has a slot for work of some rank. One that turns out not to be light gives
// its small slot back, and queues for a wide one. The error is [ErrBusy], or that of ctx. Without a ticket it does nothing.
func Admit(ctx context.Context, rank time.Duration) error {
	t, _ := ctx.Value(ticketKey{}).(*Ticket)
	if t == nil {
		return nil
	}
	needed, wide := t.scheduler.small, t.scheduler.wide
	if rank > LightCost {
		needed = wide
		t.wide.Store(true)
	}
	t.turn <- struct{}{}
	defer func() { <-t.turn }()
	switch {
	case t.refused: // or each part of an expression would queue in turn
		return ErrBusy
	case t.done, t.slot != nil && (t.slot.gate == needed || t.slot.gate == wide):
		return nil
	}
	t.slot.leave()
	lane := t.scheduler.laneOf(t.Request, needed == wide && t.long.Load())
	var err error
	t.slot, err = needed.enter(ctx, lane, t.User)
	t.refused = errors.Is(err, ErrBusy)
	if t.refused {
		t.scheduler.refuse(ctx, t.Request, lane)
	}
	return err
}

// Screen returns [ErrBusy] if [Admit] would, for a request on which nothing has been spent yet.
func (s *Scheduler) Screen(ctx context.Context, r Request) error {
	lane := s.laneOf(r, false)
	s.small.mu.Lock()
	refused := s.small.screen(lane, r.User) == nil
	s.small.mu.Unlock()
	if !refused {
		return nil
	}
	s.refuse(ctx, r, lane)
	return ErrBusy
}

func (s *Scheduler) laneOf(r Request, long bool) int {
	switch {
	case s.refusals.has(r.Question):
		return repeatLane
	case long:
		return longLane
	case r.Rule:
		return ruleLane
	}
	return briefLane
}

// refuse remembers a refusal, or holds it back if it is not the question's first.
func (s *Scheduler) refuse(ctx context.Context, r Request, lane int) {
	if lane == repeatLane {
		_ = sleep.For(ctx, repeatPause) // it is refused either way
	} else {
		s.refusals.add(r.Question)
	}
}

// SetBrief says whether the request that ctx carries is about a short range. It then need not wait for the slots of those
// about long ones, which take longer and more often wait for the disk.
func SetBrief(ctx context.Context, brief bool) {
	if t, _ := ctx.Value(ticketKey{}).(*Ticket); t != nil {
		t.long.Store(!brief)
	}
}

// Ranked returns the rank for some work of the request that ctx carries. All work of a wide one is heavy, also if a replica
// estimates it lower. In an overload it would otherwise take the cores from small ones.
func Ranked(ctx context.Context, rank time.Duration) time.Duration {
	t, _ := ctx.Value(ticketKey{}).(*Ticket)
	if t == nil || !t.wide.Load() {
		return rank
	}
	return max(rank, 2*LightCost)
}

// Done gives the slot back. What remains of the request needs none, and is not refused for want of one.
func (t *Ticket) Done() {
	t.turn <- struct{}{}
	defer func() { <-t.turn }()
	t.slot.leave()
	t.slot, t.done = nil, true
}
