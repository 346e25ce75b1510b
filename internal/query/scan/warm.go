package scan

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
)

// warmOvers are the reductions over time, the most asked for first.
var warmOvers = []model.Over{model.OverAvg, model.OverMax, model.OverMin, model.OverSum, model.OverCount, model.OverLast}

// Warm brings hourly summaries up to date for some whole hours, for as many metrics and reductions
// as fit in two thirds of their room. The rest is left for what questions bring.
func (sc *Scanner) Warm(ctx context.Context, snapshot *inventory.Snapshot, shards map[int]Shard, hours model.Span) error {
	type column struct {
		slice   *inventory.Slice
		sources []inventory.Source
		hours   model.Span // from the first source's start on
	}
	var columns []column
	for metric := range snapshot.Metrics() {
		for _, slice := range snapshot.Slices() {
			if shards[slice.Shard] == nil {
				continue
			}
			sources, first := slice.Sources(uint32(metric+1)), hours.To
			for i := 0; i < len(sources) && first > hours.From; i++ {
				first = min(first, model.Floor(sources[i].Start, model.Hour))
			}
			if first < hours.To {
				columns = append(columns, column{slice, sources, model.Span{From: max(first, hours.From), To: hours.To}})
			}
		}
	}
	tasks := min(len(warmOvers)*len(columns), sc.summaries.room*2/3/int((hours.To-hours.From)/model.Day+1))
	return sc.scheduler.Run(ctx, sched.Job{Background: true, Tasks: tasks, Run: func(i int) error {
		c := columns[i%len(columns)]
		grid := Grid{Span: c.hours, Step: model.Hour, Width: model.Hour, Buckets: int((c.hours.To - c.hours.From) / model.Hour)}
		q := Question{Grid: grid, Reduction: model.Reduction{Over: warmOvers[i/len(columns)]}}
		w := workers.Get().(*worker)
		defer w.recycle()
		// A snapshot of one source has the stamps of them all.
		if err := w.open(shards[c.slice.Shard], c.sources[:1], c.hours); err != nil {
			return err
		}
		current := sc.summaries.current(&q, c.slice, w)
		if w.close(); current {
			return nil
		}
		if err := w.open(shards[c.slice.Shard], inStoreOrder(c.sources), c.hours); err != nil {
			return err
		}
		defer w.close()
		return sc.summaries.fill(&q, c.slice, w)
	}})
}

// current tells whether no data has landed since a question's cells were made.
func (m *summaries) current(q *Question, slice *inventory.Slice, w *worker) bool {
	for i := 0; i < q.Buckets; {
		key, at := locate(q, slice, w.sources[0].Metric, i)
		p, ok := m.pages.Get(key)
		for ; at < pageSize && i < q.Buckets; at, i = at+1, i+1 {
			if !ok || p.slice != slice || p.stamps[at] != w.stamp(q.bucket(i), q.Step) {
				return false
			}
		}
	}
	return true
}
