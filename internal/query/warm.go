package query

import (
	"context"
	"time"

	"github.com/lacuna-archive/lacuna/internal/query/scan"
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
	var seated []int
	for i := range snapshot.Shards {
		if snapshot.Shards[i].SeatOf(e.Transport.Name()) >= 0 {
			seated = append(seated, i)
		}
	}
	if hours.Empty() || len(seated) == 0 {
		return
	}
	shards := map[int]scan.Shard{}
	for i, view := range e.views(ctx, seated) {
		if view.Err == nil {
			shards[seated[i]] = view.Shard
		}
	}
	if err := e.scanner.Warm(ctx, snapshot, shards, hours); err != nil {
		e.Logger.Debug("summaries were not brought up to date", "error", err)
	}
}
