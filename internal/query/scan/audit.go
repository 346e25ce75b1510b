package scan

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/invariant"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/query/totals"
	"github.com/lacuna-archive/lacuna/model"
)

// auditor has a worker for each way.
type auditor struct{ kept, read worker }

var auditors sched.Rooms[auditor]

// audit works out a sheaf's cells and reports from its running totals and from its readings, and panics unless they have
// the same bits. It passes over a sheaf that has been written to between the two. See [totals.Config.Audit].
func (s *scan) audit(ctx context.Context, own *sheaf) error {
	return auditors.With(func(a *auditor) error {
		var unused, walked level.Walked
		defer func() { s.Memory.Shrink(walked.Release()) }()
		kept, read := &a.kept, &a.read
		kept.share.Reset(s.Grid, s.LevelReduction(), &unused)
		read.share.Reset(s.Grid, s.LevelReduction(), &walked)
		defer kept.share.Forget()
		defer read.share.Forget()
		defer kept.totals.Forget()
		ok, err := kept.totals.Open(ctx, own.shard, &own.Sheaf, s.summed, &kept.share, func(int64) bool { return true })
		if !ok {
			return err
		}
		defer kept.totals.Close()
		var difference string
		err = s.readSheaf(ctx, read, own, func() {
			ok = kept.totals.Unchanged(&read.reader)
			if ok && !s.CellsOnly {
				difference = s.reportsDiffer(own, &kept.totals, read)
			}
		})
		if err != nil || !ok {
			return err
		}
		kept.share.Bare, read.share.Bare = !s.CellsOnly, !s.CellsOnly
		err = cmp.Or(kept.totals.Flush(s.summed, &kept.share, !s.CellsOnly), kept.share.Finish(new(level.Merger)), read.share.Finish(new(level.Merger)))
		if err == nil {
			difference = cmp.Or(difference, sharesDiffer(&kept.share, &read.share))
			invariant.Check(difference == "", fmt.Sprintf("running totals give what the readings do, but for %+v then=%v %s", s.Grid, s.Then, difference))
		}
		return err
	})
}

// reportsDiffer describes the first source of a sheaf on which the two ways differ, if any.
func (s *scan) reportsDiffer(own *sheaf, kept *totals.Worker, read *worker) string {
	_, broken := kept.Total()
	i := 0
	for lane := range own.Lanes.All {
		src := &read.sources[i]
		machine, got := kept.Report(lane)
		want := totals.Count{Stored: src.stored, Counts: src.counts}
		if *got != want || machine != src.ID.Machine() || broken.Has(lane) != src.broken {
			return fmt.Sprintf("%s has %+v and broken=%t, and not %+v and %t", src.Machine.Name, *got, broken.Has(lane), want, src.broken)
		}
		holes := src.Holes(nil, read.levels.Sources[i].Window(s.Span))
		if want.Missing() > 0 && !slices.Equal(kept.Holes(lane, s.Span), holes) {
			return fmt.Sprintf("%s has the holes %v, and not %v", src.Machine.Name, kept.Holes(lane, s.Span), holes)
		}
		i++
	}
	return ""
}

func sharesDiffer(kept, read *level.Share) string {
	if kept.Start != read.Start {
		return fmt.Sprintf("the start is %d, and not %d", kept.Start, read.Start)
	}
	bits := func(c model.LevelCell) any {
		figures := [...]uint64{math.Float64bits(c.Observed), math.Float64bits(c.Lower), math.Float64bits(c.Upper)}
		c.Observed, c.Lower, c.Upper = 0, 0, 0
		return [...]any{c, figures}
	}
	for i := range kept.Cells {
		if bits(kept.Cells[i]) != bits(read.Cells[i]) {
			return fmt.Sprintf("cell %d is %+v, and not %+v", i, kept.Cells[i], read.Cells[i])
		}
	}
	return ""
}
