package query

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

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
	// totalsClient is the user whose share of the cores this work takes, and wishCost about what a wish costs.
	totalsClient, wishCost = "running totals", 2 * time.Millisecond
)

// TotalsBytes returns the memory of the running totals.
func (e *Service) TotalsBytes() int64 {
	bytes, _, _ := e.totals.Stats()
	return bytes
}

// Stores returns the store of a shard, or nil. Loading and deriving need no barrier, since a book hears of all that its store takes in.
type Stores func(shard int) view.Shard

// IsAsked tells whether the node has read its shards for a question within a second or two.
func (e *Service) IsAsked() bool { return time.Now().Unix()-e.lastAsked.Load() <= 1 }

func (e *Service) noteAsked() {
	now := time.Now().Unix()
	if e.lastAsked.Load() != now {
		e.lastAsked.Store(now)
	}
}

// KeepTotals looks after the running totals until ctx ends. It loads the stored ones of the shards to which the node is home, and
// then calls ready. From then on it stores those of all its shards while cores are idle, and derives what questions lack.
func (e *Service) KeepTotals(ctx context.Context, stores Stores, ready func()) {
	if e.totals.Memory == 0 || e.totals.Audit {
		ready()
	}
	if e.totals.Memory == 0 {
		return
	}
	var wishes sync.WaitGroup
	defer wishes.Wait()
	if !e.totals.Audit {
		wishes.Go(func() { e.fillWishes(ctx, stores) })
		e.preload(ctx, stores, e.shardsAt(0), false)
		ready()
	}
	e.keepSettled(ctx, stores)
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

// preload has the books of some shards take their stored records, for as long as memory is to spare.
func (e *Service) preload(ctx context.Context, stores Stores, shards []int, background bool) {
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
	e.fill(ctx, stores, wishes, background)
}

// rostersOf returns the rosters of some slices, metric by metric.
func (e *Service) rostersOf(own []*catalog.Slice, declared *inventory.Snapshot) (rosters []*totals.Roster) {
	byMetric := map[uint32][]*totals.Roster{}
	for _, slice := range own {
		for _, metric := range slice.Metrics() {
			if slice.Sources(metric)[0].Target != nil {
				continue
			}
			roster := e.totals.RosterToStore(slice, metric, declared)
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
func (e *Service) fillWishes(ctx context.Context, stores Stores) {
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
		e.fill(ctx, stores, wishes, false)
	}
}

var fillers sched.Rooms[totals.Worker]

// fill derives the records of some wishes. It passes over a shard that cannot be read, whose trouble questions will report.
func (e *Service) fill(ctx context.Context, stores Stores, wishes []totals.Wish, background bool) {
	if len(wishes) == 0 {
		return
	}
	declared := e.Inventory.Current().Counted()
	job := sched.Job{Client: totalsClient, Cost: time.Duration(len(wishes)) * wishCost, Rank: 2 * sched.LightCost, Background: background, Tasks: len(wishes)}
	job.Upkeep = true
	job.Run = func(i int) error {
		shard := stores(wishes[i].Shard())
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
