package query

import (
	"context"
	"time"

	"github.com/lacuna-archive/lacuna/model"
)

const (
	// warmDays covers "the last week" whenever in the day it is asked.
	warmDays  = 8
	warmEvery = 5 * time.Second
)

// keepWarm keeps the summaries of recent hours current, so that neither a first asking nor the
// query after late data has to make them. Answers never depend on it. It rests for most of the time.
func (e *Engine) keepWarm(ctx context.Context) {
	for rest := time.Second; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
		}
		began := time.Now()
		e.warm(ctx, began.UnixMilli())
		rest = max(warmEvery, 4*time.Since(began))
	}
}

func (e *Engine) warm(ctx context.Context, now int64) {
	snapshot := e.Inventory.Current()
	hours := model.Span{From: max(snapshot.Horizon, model.Floor(now-warmDays*model.Day, model.Hour)), To: model.Floor(now, model.Hour)}
	slices := snapshot.ShardSlices()
	var shards []int
	for shard := range slices {
		if len(slices[shard]) > 0 && snapshot.Shards[shard].SeatOf(e.Transport.Name()) >= 0 {
			shards = append(shards, shard)
		}
	}
	if hours.Empty() || len(shards) == 0 {
		return
	}
	for i, view := range e.views(ctx, shards) {
		for metric := range snapshot.Metrics() {
			if view.Err != nil || ctx.Err() != nil {
				break
			}
			if err := e.scanner.Warm(ctx, view.Shard, slices[shards[i]], uint32(metric+1), hours); err != nil {
				e.Logger.Debug("summaries were not brought up to date", "shard", shards[i], "error", err)
			}
		}
	}
}
