package scan

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
)

var pointWorkers = sched.Rooms[points.Worker]{Keep: (*points.Worker).IsSmall}

// ScanPoints returns the rows of some streams and targets, in a buffer that package buffers has lent.
func (sc *Scanner) ScanPoints(ctx context.Context, q *points.Question, selected []catalog.Selected, in *Input) ([]byte, error) {
	team := points.NewTeam([]*points.Question{q}, [][]catalog.Selected{selected}, in.Memory, sc.scheduler.Cores(), sc.scheduler.IdleCores())
	var tasks []points.Task
	for _, batch := range team.Batches {
		tasks = append(tasks, batch[0]...)
	}
	job := team.NewJob(0, q, tasks)
	return sc.runTasks(ctx, &scan{Input: in, cores: team.Cores}, &reply{prefix: in.Prefix}, len(tasks), team.Cost, func(i int, w *worker) (err error) {
		w.out, err = w.addPoints(ctx, w.out, job, &tasks[i], in)
		return err
	})
}

// ScanProgram is ScanPoints for a program, which asks the questions of a team.
func (sc *Scanner) ScanProgram(ctx context.Context, program points.Program, team *points.Team, in *Input) ([]byte, error) {
	var finished atomic.Int64
	return sc.runTasks(ctx, &scan{Input: in, cores: team.Cores}, &reply{prefix: in.Prefix}, len(team.Batches), team.Cost, func(i int, w *worker) (err error) {
		w.out, err = program.Run(ctx, w.out, func(index int, q *points.Question) (rows []byte, err error) {
			if q.Range().Intersect(team.Questions[index].Range()) != q.Range() {
				return nil, errors.New("a program asks about time for which nothing was selected")
			}
			job := team.NewJob(index, q, team.Batches[i][index])
			for k := 0; k < len(job.Tasks) && err == nil; k++ {
				rows, err = w.addPoints(ctx, rows, job, &job.Tasks[k], in)
			}
			return rows, err
		})
		if err == nil && int(finished.Add(1)) == len(team.Batches) {
			w.out, err = program.Finish(w.out)
		}
		return err
	})
}

// addPoints appends the rows that a task of a job completes.
func (w *worker) addPoints(ctx context.Context, out []byte, job *points.Job, task *points.Task, in *Input) ([]byte, error) {
	run := func() error {
		return pointWorkers.With(func(own *points.Worker) (err error) {
			open := points.Input{Sources: task.Sources, Reader: &w.reader, Levels: w.levels.Sources, MetricName: in.Inventory.MetricName, HorizonOf: in.Inventory.HorizonOf}
			out, err = own.Run(ctx, out, job, open)
			return err
		})
	}
	if job.Function == points.Level {
		for i := range task.Sources {
			err := checkHeld(job.Range().From, job.Range().From-job.Reads.From, &task.Sources[i], in.Inventory)
			if err != nil {
				return nil, err
			}
		}
		s := &scan{Question: &Question{Grid: model.Grid{Span: job.Reads}}, Input: in}
		err := s.withLevels(ctx, in.Shards[task.Shard], task.Sources, w, run)
		return out, err
	}
	err := w.open(in.Shards[task.Shard], task.Sources, job.Reads)
	if err != nil {
		return nil, err
	}
	defer w.close()
	err = run()
	return out, err
}
