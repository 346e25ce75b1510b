package query

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/query/totals"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Running totals are stored and loaded ahead of the questions that need them. See journal/stored-totals.md.

const (
	// No holes are sealed within unsealedDays.
	unsealedDays = 91
	// A starting node looks so often whether its shards serve, for so long.
	servingPause, servingWait = 50 * time.Millisecond, time.Minute
	// totalsClient is the user whose share of the cores this work takes, and wishCost about what a wish costs.
	totalsClient, wishCost = "running totals", 2 * time.Millisecond
)

// TotalsBytes returns the memory of the running totals.
func (e *Service) TotalsBytes() int64 {
	bytes, _, _ := e.totals.Stats()
	return bytes
}

// KeepTotals looks after the running totals until ctx ends. It loads the stored ones of the shards to which the node is home, and
// then calls ready. From then on it stores those of all its shards while cores are idle, and derives what questions lack.
func (e *Service) KeepTotals(ctx context.Context, ready func()) {
	if e.totals.Memory == 0 || e.totals.Audit {
		ready()
	}
	if e.totals.Memory == 0 {
		return
	}
	var wishes sync.WaitGroup
	defer wishes.Wait()
	if !e.totals.Audit {
		wishes.Go(func() { e.fillWishes(ctx) })
		e.awaitHomes(ctx)
		e.preload(ctx, e.shardsAt(0), false)
		ready()
	}
	e.keepSettled(ctx)
}

// shardsAt returns the shards with machines of which the node is the first, second or third choice.
func (e *Service) shardsAt(places ...int) (shards []int) {
	declared := e.Inventory.Current()
	for shard, own := range declared.ShardSlices() {
		holders := declared.Shards[shard].Ordered()
		if len(own) > 0 && slices.Contains(places, slices.Index(holders[:], e.Transport.Name())) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// awaitHomes waits until the shards to which the node is home have caught up.
func (e *Service) awaitHomes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, servingWait)
	defer cancel()
	for pause := servingPause; ; pause = min(pause+pause/4, time.Second) {
		homes := e.shardsAt(0)
		if len(homes) == 0 || !slices.ContainsFunc(e.views(ctx, homes, patience), func(v View) bool { return v.Err != nil }) || sleep.For(ctx, pause) != nil {
			return
		}
	}
}

// preload has the books of some shards take their stored records, for as long as memory is to spare.
func (e *Service) preload(ctx context.Context, shards []int, background bool) {
	declared, today := e.Inventory.Current().Counted(), model.Floor(e.Now().UnixMilli(), model.Day)
	days, byShard := model.Span{From: max(today-unsealedDays*model.Day, 0), To: today + model.Day}, declared.ShardSlices()
	var wishes []totals.Wish
	for _, shard := range shards {
		for _, roster := range e.rostersOf(byShard[shard], declared) {
			wish, ok := roster.Foresee(days)
			if ok {
				wishes = append(wishes, wish)
			}
		}
	}
	e.fill(ctx, wishes, background)
}

// rostersOf returns those of some slices, metric by metric.
func (e *Service) rostersOf(own []*catalog.Slice, declared *inventory.Snapshot) (rosters []*totals.Roster) {
	byMetric := map[uint32][]*totals.Roster{}
	for _, slice := range own {
		for _, metric := range slice.Metrics() {
			sources := slice.Sources(metric)
			if sources[0].Target != nil {
				continue
			}
			roster := e.totals.Roster(&catalog.Selected{Slice: slice, Sources: sources, Whole: true}, declared)
			if roster != nil {
				byMetric[metric] = append(byMetric[metric], roster)
			}
		}
	}
	for _, metric := range slices.Sorted(maps.Keys(byMetric)) {
		rosters = append(rosters, byMetric[metric]...)
	}
	return rosters
}

// fillWishes derives what questions have lacked. It takes a user's share of the cores, since a node that is too busy for it
// would stay so.
func (e *Service) fillWishes(ctx context.Context) {
	const together = 64
	for {
		var wishes []totals.Wish
		select {
		case <-ctx.Done():
			return
		case wish := <-e.totals.Wishes():
			wishes = append(wishes, wish)
		}
		for len(wishes) < together && len(e.totals.Wishes()) > 0 {
			wishes = append(wishes, <-e.totals.Wishes())
		}
		e.fill(ctx, wishes, false)
	}
}

var fillers sched.Rooms[totals.Worker]

// fill derives the records of some wishes. It passes over a shard that cannot be read, whose trouble questions will report.
func (e *Service) fill(ctx context.Context, wishes []totals.Wish, background bool) {
	if len(wishes) == 0 {
		return
	}
	shards := map[int]view.Shard{}
	for i := range wishes {
		shards[wishes[i].Shard()] = nil
	}
	ids, declared := slices.Sorted(maps.Keys(shards)), e.Inventory.Current().Counted()
	for i, v := range e.views(ctx, ids, patience) {
		if v.Err == nil {
			shards[ids[i]] = v.Shard
		}
	}
	job := sched.Job{Client: totalsClient, Cost: time.Duration(len(wishes)) * wishCost, Rank: 2 * sched.LightCost, Background: background, Tasks: len(wishes)}
	job.Run = func(i int) error {
		shard := shards[wishes[i].Shard()]
		if shard != nil {
			_ = fillers.With(func(w *totals.Worker) error { return w.Fill(ctx, shard, &wishes[i], declared) })
		}
		return nil
	}
	_ = e.scheduler.Run(ctx, job) // later questions wish again
	for i := range wishes {
		wishes[i].Drop()
	}
}
