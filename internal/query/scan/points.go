package scan

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
)

var pointWorkers = sched.Rooms[points.Worker]{Keep: (*points.Worker).IsSmall}

// ScanPoints returns the rows of the input's streams and targets, in a buffer that package buffers has lent.
func (sc *Scanner) ScanPoints(ctx context.Context, q *points.Question, in *Input) ([]byte, error) {
	job := points.NewJob(q, slices.Concat(in.Selected, in.Targets), in.Inventory.MetricName, in.Memory)
	for i := 0; i < len(job.Tasks) && q.Function == points.Level; i++ {
		for j := range job.Tasks[i].Sources {
			if err := checkHeld(q.Range().From, q.Range().From-job.Reads.From, &job.Tasks[i].Sources[j], in.Inventory); err != nil {
				return nil, err
			}
		}
	}
	s := &scan{Question: &Question{Grid: model.Grid{Span: job.Reads}}, Input: in}
	return sc.runTasks(ctx, s, &reply{prefix: in.Prefix}, len(job.Tasks), job.Cost, func(i int, w *worker) error {
		task := &job.Tasks[i]
		run := func() error {
			return pointWorkers.With(func(own *points.Worker) (err error) {
				open := points.Input{Sources: task.Sources, Reader: &w.reader, Levels: w.levels.Sources, MetricName: in.Inventory.MetricName, HorizonOf: in.Inventory.HorizonOf}
				w.out, err = own.Run(ctx, w.out, job, open)
				return err
			})
		}
		if q.Function == points.Level {
			return s.withLevels(ctx, in.Shards[task.Shard], task.Sources, w, run)
		}
		if err := w.open(in.Shards[task.Shard], task.Sources, s.Span); err != nil {
			return err
		}
		defer w.close()
		return run()
	})
}
