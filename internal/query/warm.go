package query

import (
	"context"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// recentDays covers "the last week", up to any hour of the last day.
	recentDays = 8
	olderDays  = 92
	// Between two passes lies twice the length of the first, within these limits.
	leastRest, mostRest = 2 * time.Second, 5 * time.Second
)

// keepWarm keeps the totals current, so that neither a first asking nor the
// query after late data has to make them. Answers never depend on it.
func (e *Service) keepWarm(ctx context.Context) {
	warmer := e.scanner.NewWarmer()
	for rest := time.Second; ; {
		if sleep.For(ctx, rest) != nil {
			return
		}
		began := time.Now()
		_ = e.scheduler.Guard(func() error { e.warm(ctx, warmer, e.Now().UnixMilli()); return nil })
		rest = min(max(leastRest, 2*time.Since(began)), mostRest)
	}
}

func (e *Service) warm(ctx context.Context, warmer *scan.Warmer, now int64) {
	snapshot := e.Inventory.Current()
	warmer.Expire(snapshot.Horizon)
	back := func(days int64) int64 { return max(snapshot.Horizon, model.Floor(now, model.Day)-days*model.Day) }
	warming := &scan.Warming{
		Inventory: snapshot, Shards: map[int]view.Shard{},
		Rank:   func(shard int) int { return snapshot.Shards[shard].SeatOf(e.Transport.Name()) },
		Recent: model.Span{From: back(recentDays), To: model.Floor(now, model.Hour)},
		Older:  model.Span{From: back(olderDays), To: back(recentDays)},
		Now:    now,
	}
	var seated []int
	for i := range snapshot.Shards {
		if snapshot.Shards[i].SeatOf(e.Transport.Name()) >= 0 {
			seated = append(seated, i)
		}
	}
	if len(seated) == 0 || warming.Recent.Empty() {
		return
	}
	for i, v := range e.views(ctx, seated) {
		// Warming old files would cost more than converting them, and take the cores that would do that.
		if v.Err == nil && !view.BeingConverted(v.Shard, model.Span{From: warming.Older.From, To: now}) {
			warming.Shards[seated[i]] = v.Shard
		}
	}
	if err := warmer.WarmTotals(ctx, warming); err != nil {
		e.Logger.Debug("totals were not brought up to date", "error", err)
	}
}
