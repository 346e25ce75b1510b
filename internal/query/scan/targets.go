package scan

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/internal/query/targets"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// OnTargets returns the question as it applies to the series of a metric.
func (q *Question) OnTargets(metric string, matchers catalog.Matchers, maxCells int64) *targets.Question {
	return &targets.Question{
		Grid: q.Grid, Reduction: q.Reduction, Level: q.Level, Then: q.Then, By: q.By, CellsOnly: q.CellsOnly,
		Metric: metric, Matchers: matchers, MaxCells: maxCells,
	}
}

// targetDayCost is that of a day of a target. Only its replicas know how many series it has, so this takes it to have a few.
const targetDayCost = 10 * time.Microsecond

// TargetCost estimates the processor time for scanning one target.
func (q *Question) TargetCost() time.Duration {
	return q.days()*targetDayCost + time.Duration(q.Buckets)*renderCost
}

var targetWorkers sched.Rooms[targets.Worker]

// ScanTargets is Scan for the targets and the streams of the input together. Its result is for a [targets.Merger].
func (sc *Scanner) ScanTargets(ctx context.Context, q *Question, in *Input, about *targets.Question) ([]byte, error) {
	s, table, count := &scan{Question: q, Input: in}, targets.NewTable(about, in.Memory), 0
	for i := range in.Targets {
		count += len(in.Targets[i].Sources)
	}
	const leastTasks = 8 // since a few targets may have very many series
	size := min(count/leastTasks, int(2*maxTaskCost/q.TargetCost()), maxTaskSources-1) + 1
	tasks, err := table.Divide(&in.Inventory.Catalog, in.Targets, size, func(m *catalog.Machine) bool { return q.ByMachine() || s.holdsGroupOf(m) })
	if err != nil {
		return nil, err
	}
	out := reply{prefix: in.Prefix}
	if len(in.Selected) > 0 {
		in.Prefix, in.unfinished = nil, true
		streams, err := sc.Scan(ctx, q, in)
		if err != nil {
			return nil, err
		}
		defer buffers.Put(streams)
		if err := s.addStreams(&out, table, streams); err != nil {
			return nil, err
		}
	}
	return sc.runTasks(ctx, s, &out, len(tasks), time.Duration(count)*q.TargetCost(), func(i int, w *worker) error {
		return targetWorkers.With(func(own *targets.Worker) error { return s.runTargets(ctx, table, &tasks[i], w, own) })
	})
}

// addStreams takes in the subanswer of a scan that has finished no group.
func (s *scan) addStreams(out *reply, table *targets.Table, streams []byte) error {
	var set subanswer.Set
	err := set.Decode(streams)
	records := targets.AppendReports(nil, 0, set.AppendReports)
	for i := 0; i < len(set.Groups) && err == nil; i++ {
		member := s.Inventory.MachineByID(set.Groups[i].Machine)
		records, err = table.AddStreams(records, targets.NewKey(s.By, member.Label), set.Groups[i])
	}
	out.add(records)
	return cmp.Or(err, s.Memory.TryGrow(int64(len(records))))
}

func (s *scan) runTargets(ctx context.Context, table *targets.Table, t *targets.Task, w *worker, own *targets.Worker) error {
	run := func() (err error) {
		w.out, err = own.Run(ctx, w.out, table, t, &w.reader, &w.levels.Worker)
		switch {
		case err != nil || s.CellsOnly:
			return err
		case s.Level:
			err = s.countLevels(ctx, w)
		case slices.Contains(own.Stored, -1):
			err = w.takeCensus()
		default:
			for i, stored := range own.Stored {
				w.sources[i].stored = stored
			}
		}
		if err != nil {
			return err
		}
		return s.reportTargets(w, table.Metric, own.Unknown)
	}
	if s.Level {
		return s.withLevels(ctx, s.Shards[t.Shard], t.Sources, w, run)
	}
	if err := w.open(s.Shards[t.Shard], t.Sources, s.Span); err != nil {
		return err
	}
	defer w.close()
	return run()
}

// reportTargets is writeReports for targets, given the scrapes of each that count as gaps.
func (s *scan) reportTargets(w *worker, metric string, unknown [][]int64) error {
	s.recountAmended(w)
	var totals subanswer.Totals
	for i := range w.sources {
		src, window := &w.sources[i], s.Span
		if s.Level {
			window = w.levels.Sources[i].Window(window)
		}
		tally := subanswer.Tally{
			Totals:       subanswer.Totals{Stored: src.stored, Counts: *w.count(src)},
			LimitsBroken: src.Target.Breach(metric) != 0, HoldUnknown: s.Level && src.Hold == 0,
		}
		var gaps []model.Hole
		for _, time := range unknown[i] {
			gaps = append(gaps, targets.GapAt(time, src.Period))
		}
		tally.Counts.Add(targets.MoreAbsent(src.Facts, gaps, window, !tally.HoldUnknown))
		totals.Add(tally.Totals)
		list := s.mayList(s.holes.Add(tally.Gaps+tally.Tails), s.sources.Add(1))
		if s.Detail == wire.DetailSummary || tally.Missing() == 0 && !tally.LimitsBroken {
			continue
		}
		var listing *wire.Report
		if list {
			if err := w.number(i, gaps); err != nil {
				return err
			}
			w.holes, listing = targets.WithGaps(src.Holes(w.holes[:0], window), gaps...), &w.report
			listing.ListHoles(w.holes)
		}
		w.out = targets.AppendReports(w.out, src.Metric, func(b []byte) []byte { return subanswer.AppendReport(b, src.ID.Machine(), &tally, listing) })
	}
	w.out = targets.AppendReports(w.out, 0, func(b []byte) []byte { return subanswer.AppendTotals(b, totals) })
	return nil
}

// number gives some gaps the numbers of the scrapes that source i has in their slots.
func (f *snapshot) number(i int, gaps []model.Hole) (err error) {
	var runs []model.Fact
	for k := range gaps {
		gap := &gaps[k]
		for len(runs) > 0 && runs[0].Last() < gap.From {
			runs = runs[1:]
		}
		if len(runs) == 0 {
			runs, err = f.reader.BareRuns(i, f.reader.Span().Intersect(model.Span{From: gap.From, To: gap.To + model.Hour}))
		}
		if len(runs) == 0 {
			return err
		}
		gap.Epoch, gap.Before = runs[0].Epoch, runs[0].Seq+int64(runs[0].Before(gap.From))-1
	}
	return nil
}
