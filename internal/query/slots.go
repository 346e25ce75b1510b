package query

import (
	"context"
	"errors"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// fewMachines is the most that a question about several sites and one day selects before it has a wide slot. Over more
// days it is as many times less, down to fewestMachines.
const fewMachines, fewestMachines = 1024, 64

// briefRange is the longest of a brief question; see [sched.SetBrief].
const briefRange = 8 * model.Day

// accountEachWaiting keeps waiting requests, of 32 KiB each, from holding the memory that those with a slot need.
const accountEachWaiting = 256 << 10

// Begin returns the context for a request that must have a slot before it works; see [sched.Admit].
func (e *Service) Begin(ctx context.Context, r sched.Request) (context.Context, *sched.Ticket) {
	return e.scheduler.Begin(ctx, r)
}

// Crowded tells whether questions are waiting for slots, or have lately been refused.
func (e *Service) Crowded() bool { return e.scheduler.Crowded() }

// Screen refuses a question of a flood before anything is spent on it; see [sched.Scheduler.Screen].
func (e *Service) Screen(ctx context.Context, r sched.Request) error {
	return e.scheduler.Screen(ctx, r)
}

// Overloaded returns the refusal of a question for want of a slot.
func Overloaded() *wire.Error { return overloaded() }

// CountArriving has the questions that wait for a connection count as waiting for a slot.
func (e *Service) CountArriving(count func() int) { e.scheduler.CountArriving(count) }

// Waiting returns how many questions wait for a small slot.
func (e *Service) Waiting() int { return e.scheduler.Waiting() }

// Starved tells whether wide questions are waiting for this node's cores.
func (e *Service) Starved() bool { return e.scheduler.Starved() }

// OnStarved has tell called many times a second while that lasts. It must not block.
func (e *Service) OnStarved(tell func()) { e.scheduler.OnStarved(tell) }

// NarrowHeavy leaves the cores to other work; see [sched.Scheduler.NarrowHeavy].
func (e *Service) NarrowHeavy() (excess int, widen func()) { return e.scheduler.NarrowHeavy() }

// DiskWait is that of [sched.Scheduler].
func (e *Service) DiskWait(change int) { e.scheduler.DiskWait(change) }

// awaitSlot also calls it an overload if the request's time ends while it waits.
func awaitSlot(ctx context.Context, rank time.Duration) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	err := sched.Admit(ctx, rank)
	if errors.Is(err, sched.ErrBusy) || errors.Is(err, context.DeadlineExceeded) {
		return overloaded()
	}
	return err
}

// awaitSlotToPlan tells a wide question by its selection alone, since its plan would cost as much as a small one's answer.
func awaitSlotToPlan(ctx context.Context, snapshot *inventory.Snapshot, matchers catalog.Matchers, days int64) error {
	if err := awaitSlot(ctx, 0); err != nil {
		return err
	}
	few := int(max(fewMachines/max(days, 1), fewestMachines))
	if snapshot.MostMatched(matchers) <= few {
		return nil
	}
	matchers, err := limitToSites(ctx, matchers)
	if err != nil || !matchers.Costly() && !snapshot.IsWide(matchers, few) {
		return err
	}
	return awaitSlot(ctx, sched.LightCost+1)
}

func (c *call) cost() (whole time.Duration) {
	for _, cost := range c.costs {
		whole += cost
	}
	return whole
}

func (c *call) awaitSlot(ctx context.Context) error {
	if c.background {
		return awaitSlot(ctx, sched.LightCost+1)
	}
	return awaitSlot(ctx, c.cost()/rankedShares)
}

// IdleCores returns how many cores are working on no question at this moment.
func (e *Service) IdleCores() int { return e.scheduler.IdleCores() }
