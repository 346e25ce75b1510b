package query

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/wire"
)

// Run does a job in its asker's share of the node's cores. It is also for the work of requests that
// are no questions, such as listings. The job must wait for neither clients nor memory.
func (e *Service) Run(ctx context.Context, job sched.Job) error {
	e.Asked()
	if err := awaitSlot(ctx, max(job.Cost, job.Rank)); err != nil {
		return err
	}
	job.Rank = sched.Ranked(ctx, job.Rank)
	switch err := e.scheduler.Run(ctx, job); {
	case errors.Is(err, sched.ErrBusy):
		return overloaded()
	case errors.Is(err, sched.ErrClosed):
		return wire.Unavailablef("%v: ask another node", err)
	default:
		return err
	}
}

// backgroundWait is how long bulk reads give way to other work that leaves no break. They then take their
// asker's share, so that a backup ends even if questions never do.
const backgroundWait = time.Second

// runPage does the work of a page of readings. The job's tasks may be run twice.
func (e *Service) runPage(ctx context.Context, job sched.Job) error {
	if !job.Background {
		return e.scheduler.Run(ctx, job)
	}
	limited, cancel := context.WithTimeout(ctx, backgroundWait-e.scheduler.Behind())
	defer cancel()
	if err := e.scheduler.Run(limited, job); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
		return err
	}
	job.Background, job.Rank = false, 2*sched.LightCost
	return e.scheduler.Run(ctx, job)
}

// parseCost is the rough processor time for parsing a byte of a match.
const parseCost = 100 * time.Nanosecond

// A match of up to shortMatch bytes, without a regular expression, takes less time to parse than to queue.
const shortMatch = 256

// ParseMatchers reads a match, and has held grow by the memory that it takes.
func (e *Service) ParseMatchers(
	ctx context.Context, asker, text string, held *memory.Reservation,
) (catalog.Matchers, error) {
	if text == "" {
		return nil, nil
	}
	if err := held.Grow(ctx, catalog.ParseMemory(len(text))); err != nil {
		return nil, err
	}
	var set catalog.MatcherSet
	var matchers catalog.Matchers
	parse := func() (err error) {
		matchers, err = set.Parse(text)
		return err
	}
	err := awaitSlot(ctx, 0)
	if err == nil && len(text) <= shortMatch && !strings.Contains(text, "~") {
		err = parse()
	} else if err == nil {
		err = e.Run(ctx, sched.Single(asker, time.Duration(len(text))*parseCost, parse))
	}
	if err != nil {
		return nil, err
	}
	return matchers, held.Grow(ctx, set.Memory())
}

// Narrow makes matchers cheap to select by, on one snapshot; see [inventory.Snapshot.Narrow]. Costly
// ones are run in the asker's share of the cores, and no further once ctx ends. It also applies
// [WithinSites].
func (e *Service) Narrow(
	ctx context.Context, asker string, snapshot *inventory.Snapshot, matchers catalog.Matchers, in []uint32,
) (catalog.Matchers, error) {
	if err := checkSitesNamed(ctx, matchers); err != nil {
		return nil, err
	}
	matchers, err := limitToSites(ctx, matchers)
	if err != nil || !matchers.Costly() {
		return matchers, err
	}
	held := e.Account.Open(ctx, asker)
	defer held.Release()
	if err := held.Grow(ctx, snapshot.NarrowMemory()); err != nil {
		return nil, err
	}
	return snapshot.Narrow(ctx, matchers, in, func(cost time.Duration, tasks int, run func(int) error) error {
		return e.Run(ctx, sched.Job{Client: asker, Cost: cost, Tasks: tasks, Run: run})
	})
}
