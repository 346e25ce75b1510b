package query

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/query/totals"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Running totals are derived ahead of the questions that need them. See journal/running-totals.md.

const (
	// Any replica is asked about the recent days. No holes are sealed within the others.
	recentDays, unsealedDays = 9, 91
	// foreseeEvery is the least time between two looks at all that the asked metrics lack.
	foreseeEvery = 10 * time.Second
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

// KeepTotals derives running totals until ctx ends. It begins with the shards to which the node is home, and then calls ready.
// The others follow while cores are idle. From then on it derives what questions lack, and the rest of their metrics.
func (e *Service) KeepTotals(ctx context.Context, ready func()) {
	if e.totals.Memory == 0 || e.totals.Audit {
		ready()
		return
	}
	var mu sync.Mutex
	asked, wake := map[uint32]bool{}, make(chan struct{}, 1)
	var wishes sync.WaitGroup
	defer wishes.Wait()
	wishes.Go(func() {
		e.fillWishes(ctx, func(metric uint32) {
			mu.Lock()
			defer mu.Unlock()
			asked[metric] = true
			select {
			case wake <- struct{}{}:
			default:
			}
		})
	})
	e.awaitHomes(ctx)
	e.foresee(ctx, nil, ready)
	for sleep.For(ctx, foreseeEvery) == nil {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		}
		mu.Lock()
		metrics := maps.Clone(asked)
		clear(asked)
		mu.Unlock()
		e.foresee(ctx, metrics, nil)
	}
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

// foresee derives what some metrics lack, or with nil all, for as long as memory is to spare. If ready is not nil, it is called
// after the node's home shards, which do not wait for idle cores.
func (e *Service) foresee(ctx context.Context, metrics map[uint32]bool, ready func()) {
	for i, stage := range [...]struct {
		places []int
		days   int64
	}{{[]int{0}, recentDays}, {[]int{0}, unsealedDays}, {[]int{1, 2}, recentDays}, {[]int{1}, unsealedDays}, {[]int{2}, unsealedDays}} {
		atHome, today := stage.places[0] == 0, model.Floor(e.Now().UnixMilli(), model.Day)
		days := model.Span{From: max(today-stage.days*model.Day, 0), To: today + model.Day}
		e.fill(ctx, e.lacking(e.shardsAt(stage.places...), metrics, days), ready == nil || !atHome)
		if i == 1 && ready != nil {
			ready()
		}
	}
}

// lacking returns wishes for the slices of some shards, metric by metric.
func (e *Service) lacking(shards []int, metrics map[uint32]bool, days model.Span) (wishes []totals.Wish) {
	declared := e.Inventory.Current().Counted()
	byShard := declared.ShardSlices()
	for _, shard := range shards {
		for _, slice := range byShard[shard] {
			for _, metric := range slice.Metrics() {
				if metrics != nil && !metrics[metric] || !e.totals.HasSpareRoom() || slice.Sources(metric)[0].Target != nil {
					continue
				}
				roster := e.totals.Roster(&catalog.Selected{Slice: slice, Sources: slice.Sources(metric), Whole: true}, declared)
				if roster == nil {
					continue
				}
				wish, lacks := roster.Foresee(days)
				if lacks {
					wishes = append(wishes, wish)
				}
			}
		}
	}
	slices.SortStableFunc(wishes, func(a, b totals.Wish) int { return int(a.Metric()) - int(b.Metric()) })
	return wishes
}

// fillWishes derives what questions have lacked, and tells of each metric. It takes a user's share of the cores, since a node
// that is too busy for it would stay so.
func (e *Service) fillWishes(ctx context.Context, tell func(metric uint32)) {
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
		for i := range wishes {
			tell(wishes[i].Metric())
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
