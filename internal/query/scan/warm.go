package scan

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
)

// warmOvers are the reductions over time, the most asked for first.
var warmOvers = []model.Over{model.OverAvg, model.OverMax, model.OverMin, model.OverSum, model.OverCount, model.OverLast}

// Warming says which summaries to keep ready.
type Warming struct {
	Inventory *inventory.Snapshot
	Shards    map[int]Shard
	// Home tells whether questions that summaries can serve come here first for a shard.
	Home func(shard int) bool
	// Recent and Older are whole hours.
	Recent, Older model.Span
}

// warmTask is one slice's hourly cells for one metric and reduction.
type warmTask struct {
	slice   *inventory.Slice
	sources []inventory.Source
	over    model.Over
	hours   model.Span
}

// plan lists what is worth warming, the most useful first, up to a number of pages: the default
// reduction of recent hours for every shard, and the rest for home shards alone.
func (w *Warming) plan(pages int) (tasks []warmTask) {
	holders := map[uint32][]*inventory.Slice{} // most slices may lack most metrics
	for _, slice := range w.Inventory.Slices() {
		for _, metric := range slice.Metrics() {
			holders[metric] = append(holders[metric], slice)
		}
	}
	add := func(hours model.Span, over model.Over, homeOnly bool) {
		for metric := range w.Inventory.Metrics() {
			for _, slice := range holders[uint32(metric+1)] {
				if pages <= 0 || w.Shards[slice.Shard] == nil || homeOnly && !w.Home(slice.Shard) {
					continue
				}
				t := warmTask{slice, slice.Sources(uint32(metric + 1)), over, model.Span{From: hours.To, To: hours.To}}
				for i := 0; i < len(t.sources) && t.hours.From > hours.From; i++ {
					t.hours.From = max(hours.From, min(t.hours.From, model.Floor(t.sources[i].Start, model.Hour)))
				}
				if !t.hours.Empty() {
					tasks, pages = append(tasks, t), pages-int((t.hours.To-t.hours.From)/model.Day+1)
				}
			}
		}
	}
	for _, over := range warmOvers {
		add(w.Recent, over, over != model.OverAvg)
	}
	for _, over := range warmOvers {
		add(w.Older, over, true)
	}
	return tasks
}

// Warm brings hourly summaries up to date, as many as fit in nine tenths of their room. The rest
// is left for what questions bring.
func (sc *Scanner) Warm(ctx context.Context, warming *Warming) error {
	tasks := warming.plan(sc.summaries.hourlyRoom * 9 / 10)
	return sc.scheduler.Run(ctx, sched.Job{Background: true, Tasks: len(tasks), Run: func(i int) error {
		t, w := &tasks[i], workers.Get().(*worker)
		defer w.recycle()
		grid := Grid{Span: t.hours, Step: model.Hour, Width: model.Hour, Buckets: int((t.hours.To - t.hours.From) / model.Hour)}
		q, shard := &Question{Grid: grid, Reduction: model.Reduction{Over: t.over}}, warming.Shards[t.slice.Shard]
		// A snapshot of one source has the stamps of them all.
		if err := w.open(shard, t.sources[:1], t.hours); err != nil {
			return err
		}
		current := sc.summaries.current(q, t.slice, w)
		if w.close(); current {
			return nil
		}
		if err := w.open(shard, inStoreOrder(t.sources), t.hours); err != nil {
			return err
		}
		defer w.close()
		return sc.summaries.fill(q, t.slice, w)
	}})
}

// current tells whether no data has landed since a question's cells were made.
func (m *summaries) current(q *Question, slice *inventory.Slice, w *worker) bool {
	for i := 0; i < q.Buckets; {
		key, at := locate(q, slice, w.sources[0].Metric, i)
		p := m.get(key, slice)
		for ; at < pageSize && i < q.Buckets; at, i = at+1, i+1 {
			if p == nil || p.stamps[at] != w.stamp(q.bucket(i), q.Width) {
				return false
			}
		}
	}
	return true
}
