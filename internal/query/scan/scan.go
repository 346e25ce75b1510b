package scan

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/internal/query/totals"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// CellSize is the memory that a cell takes.
const CellSize = int64(unsafe.Sizeof(model.Cell{}))

// taskCells is the most cells that a task folds into at a time.
const taskCells = subanswer.Stretch

// ErrTooLarge refuses a scan whose result is over [Input.MaxBytes].
var ErrTooLarge = errors.New("the part is too large")

// Input is what a replica is to scan.
type Input struct {
	Inventory *inventory.Snapshot
	// Shards has the shards that the replica is to answer for.
	Shards map[int]view.Shard
	// Selected is all that matches on those shards. Sole tells that nothing matches elsewhere.
	Selected []catalog.Selected
	Sole     bool
	// Targets is the same for [Scanner.ScanTargets].
	Targets []catalog.Selected
	// WithinLives lets no hold run past its source's end.
	WithinLives bool

	Asker string
	// Weight multiplies the cost of the scan to give its rank in the scheduler.
	Weight float64
	// Memory grows by what the scan holds.
	Memory *memory.Reservation
	// Prefix begins the result, which may have at most MaxBytes.
	Prefix   []byte
	MaxBytes int64

	trustedPauses atomic.Bool
	// unfinished has every group written as a share, since targets may add to it.
	unfinished bool
}

// TrustedPauses tells whether a finished scan has trusted any pause under a shortened hold.
func (in *Input) TrustedPauses() bool { return in.trustedPauses.Load() }

// Scanner scans for one node. It is safe for concurrent use.
type Scanner struct {
	scheduler *sched.Scheduler
	totals    *totals.Keeper
	// Sent has the curves of groups that other nodes finish.
	Sent *level.Sent
}

// New returns a scanner that works on a scheduler, with some running totals.
func New(scheduler *sched.Scheduler, totals *totals.Keeper) *Scanner {
	return &Scanner{scheduler, totals, level.NewSent()}
}

// scan is one question in progress.
type scan struct {
	*Question
	*Input
	groups    map[string]*group // by key
	key       []byte
	ofSources []*group // is reused while tasks are made
	splitter  catalog.Splitter
	tasks     []task
	summed    *totals.Question // if any task has sheaves
	sent      *level.Sent      // or nil
	audits    bool
	holes     atomic.Int64 // counted so far
	sources   atomic.Int64 // likewise
	bytes     atomic.Int64 // written so far
	// cores is how many should join in at once, if they are idle, however little the tasks are expected to take.
	cores int
}

// worker is the memory of a running task.
type worker struct {
	folder
	cells  []model.Cell
	levels levelWork
	totals totals.Worker
	share  level.Share // to which totals add
	alone  [maxTaskSources]group
	holes  []model.Hole
	series subanswer.ColumnWriter
	report wire.Report
	briefs [maxTaskSources]subanswer.Report
	out    []byte
}

// maxPooled is the size of the largest buffer that is kept for later queries.
const maxPooled = 4 << 20

var workers sched.Rooms[worker]

// taskBytes is roughly what a task holds while it waits.
const taskBytes = 8 << 10

// Scan returns the replica's subanswer, in a buffer that package buffers has lent.
func (sc *Scanner) Scan(ctx context.Context, q *Question, in *Input) ([]byte, error) {
	s := &scan{Question: q, Input: in, groups: map[string]*group{}}
	cost := s.divideTerms()
	s.sent = sc.Sent
	cost += s.divideTotals(sc.totals, sc.scheduler.IdleCores())
	cost += s.divide(sc.scheduler.IdleCores())
	out := reply{prefix: in.Prefix, expected: s.expectedBytes()}
	return sc.runTasks(ctx, s, &out, len(s.tasks), cost, func(i int, w *worker) error { return s.run(ctx, &s.tasks[i], w) })
}

// turnLength is for how long a core goes on to a scan's next task before the scheduler has its say.
const turnLength = 2 * time.Millisecond

// runTasks runs so many tasks, and joins what they write.
//
// Waking a core costs as much as a small task, so a light scan asks for only as many turns as it should fill. If those
// do not suffice, as when they wait for the disk, each task that is left gets a turn of its own.
func (sc *Scanner) runTasks(
	ctx context.Context, s *scan, out *reply, tasks int, cost time.Duration, run func(int, *worker) error,
) ([]byte, error) {
	if err := s.Memory.TryGrow(int64(tasks) * taskBytes); err != nil {
		return nil, err
	}
	var begun atomic.Int64
	takeTurn := func(w *worker) error {
		for start := time.Now(); ctx.Err() == nil; {
			i := int(begun.Add(1)) - 1
			if i >= tasks {
				break
			}
			w.out = w.out[:0]
			if err := run(i, w); err != nil {
				return err
			}
			if err := s.account(len(w.out)); err != nil {
				return err
			}
			out.add(w.out)
			if cap(w.out) > maxPooled { // the reply keeps so large a buffer
				w.out = nil
			}
			if time.Since(start) > turnLength {
				break
			}
		}
		return ctx.Err()
	}
	job := sched.Job{Client: s.Asker, Cost: cost, Rank: time.Duration(s.Weight * float64(cost)), Tasks: tasks}
	job.Run = func(int) error {
		if err := workers.With(takeTurn); err != nil || int(begun.Load()) < tasks {
			return err
		}
		return sched.ErrEnough
	}
	if max(job.Cost, job.Rank) <= sched.LightCost {
		job.Tasks = min(tasks, max(int(cost/turnLength)+1, s.cores))
	}
	for ; job.Tasks > 0; job.Tasks = tasks - int(begun.Load()) {
		if err := sc.scheduler.Run(ctx, job); err != nil {
			return nil, err
		}
	}
	return out.join(), nil
}

// account claims the memory for written bytes, which are held twice in the end.
func (s *scan) account(written int) error {
	if s.bytes.Add(int64(written)) > s.MaxBytes {
		return ErrTooLarge
	}
	return s.Memory.TryGrow(2 * int64(written))
}

// isTerse tells whether every node can read the shorter forms of columns and reports.
func (s *scan) isTerse() bool { return s.Inventory.Features >= placement.DatedFeatures }

func (s *scan) run(ctx context.Context, t *task, w *worker) error {
	w.series.Terse = s.isTerse()
	if t.sheaves != nil {
		return s.runTotals(ctx, t, w)
	}
	for i := range t.sources {
		if i == 0 || t.sources[i].Stream != t.sources[i-1].Stream {
			vector.PrefetchAt(t.sources[i].Stream)
		}
	}
	if s.Level {
		return s.withLevels(ctx, t.shard, t.sources, w, func() error { return s.runLevels(ctx, t, w) })
	}
	if err := w.open(t.shard, t.sources, s.Span); err != nil {
		return err
	}
	defer w.close()
	w.lanes.bare, w.counting = !s.CellsOnly, !s.CellsOnly && s.Partitions()
	w.seams.terms = t.machines
	var err error
	if len(t.groups) > 0 {
		err = s.foldGroups(ctx, w, t.groups, 0, t.rows)
	} else {
		err = s.foldEach(ctx, w)
	}
	if err != nil {
		return err
	}
	return s.report(w)
}

// foldEach makes a group of each of the worker's sources.
func (s *scan) foldEach(ctx context.Context, w *worker) error {
	var groups [pageSources]*group
	var rows [pageSources]uint8
	for first, n := 0, 0; first < len(w.sources); first += n {
		n = min(w.reader.Batch(first, len(w.sources), pageSources)-first, max(taskCells/s.Buckets, 1))
		for i := range n {
			w.alone[i] = group{member: w.sources[first+i].ID.Machine(), whole: true, tasks: 1}
			groups[i], rows[i] = &w.alone[i], uint8(i)
		}
		if err := s.foldGroups(ctx, w, groups[:n], first, rows[:n]); err != nil {
			return err
		}
	}
	return nil
}

// foldGroups adds the worker's sources from some index on to groups, each to that of its row.
func (s *scan) foldGroups(ctx context.Context, w *worker, groups []*group, source int, rows []uint8) error {
	stretch := taskCells / len(groups)
	for first := 0; first < s.Buckets; first += stretch {
		if first > 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		n := min(stretch, s.Buckets-first)
		w.cells = buffers.Sized(w.cells, n*len(groups))
		clear(w.cells)
		grid := s.Cut(first, first+n)
		if err := w.fold(grid, source, rows, s.Reduction, w.cells); err != nil {
			return err
		}
		for r, g := range groups {
			if err := s.deliver(w, g, first, w.cells[r*n:][:n]); err != nil {
				return err
			}
		}
	}
	return nil
}
