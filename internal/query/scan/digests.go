package scan

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/view"
)

// ScanDigests answers a question with a [points.Question.Block], in a buffer that package buffers has lent.
func (sc *Scanner) ScanDigests(ctx context.Context, q *points.Question, selected []catalog.Selected, in *Input) ([]byte, error) {
	span := q.Range().Whole(q.Block)
	var cost time.Duration
	for _, s := range selected {
		cost += q.Cost(s.Sources)
	}
	var mu sync.Mutex
	sums := make([]uint64, span.Length()/q.Block)
	tasks := min(len(selected), int(cost/turnLength)+1)
	err := sc.scheduler.Run(ctx, sched.Job{Client: in.Asker, Cost: cost, Tasks: tasks, Run: func(task int) (err error) {
		own := make([]uint64, len(sums))
		for i := task; i < len(selected) && err == nil; i += tasks {
			sources := slices.DeleteFunc(slices.Clone(selected[i].Sources), func(s catalog.Source) bool { return !q.Concerns(&s) })
			slices.SortFunc(sources, points.ByID)
			pending := view.Pending{Declared: in.Inventory, Sources: sources, Span: span, Reach: q.Reach()}
			err = pending.AddDigests(in.Shards[selected[i].Slice.Shard], own)
		}
		mu.Lock()
		defer mu.Unlock()
		for i := range sums {
			sums[i] += own[i]
		}
		return err
	}})
	if err != nil {
		return nil, err
	}
	reply := buffers.Join(in.Prefix)
	for _, sum := range sums {
		reply = binary.LittleEndian.AppendUint64(reply, sum)
	}
	return reply, nil
}
