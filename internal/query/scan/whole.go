package scan

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/recount"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// errFraction ends a search at the first value that is no whole number.
var errFraction = errors.New("a reading is not whole")

func isFraction(v float64) bool { return v != math.Trunc(v) }

// CheckWhole is like [Scanner.Recount], but each share only tells whether some of a group's sources have nothing but
// whole numbers in some of its cells.
func (sc *Scanner) CheckWhole(ctx context.Context, q *Question, in *Input, doubts []recount.Doubt) ([]byte, error) {
	s := &scan{Question: q, Input: in}
	return sc.runBatches(ctx, s, doubts, func(w *worker, b *batch) error {
		find := s.findFractionOver
		if s.Level {
			find = s.findFractionInLevels
		}
		err := find(ctx, w, b, s.cellsOf(b).spans())
		if err != nil && !errors.Is(err, errFraction) {
			return err
		}
		w.out = subanswer.AppendShare(w.out, b.Machine, b.Buckets[0], func(out []byte) []byte { return recount.AppendWhole(out, err == nil) })
		return nil
	})
}

func (s *scan) findFractionInLevels(ctx context.Context, w *worker, b *batch, spans []model.Span) error {
	if err := w.openLevels(b.shard, b.sources, s.Span, false, s.Inventory); err != nil {
		return err
	}
	defer w.close()
	defer func() { w.levels.Reader = nil }()
	s.cutHolds(w.levels.Sources)
	var found error
	look := func(st *model.Stretch, _ int64, _ model.Span) {
		if found == nil && (st.Held && isFraction(st.Value) || slices.ContainsFunc(st.Values, isFraction)) {
			found = errFraction
		}
	}
	for _, span := range spans {
		if err := w.levels.EachStretch(ctx, span, look, func() error { return found }); err != nil {
			return err
		}
	}
	return found
}

func (s *scan) findFractionOver(ctx context.Context, w *worker, b *batch, spans []model.Span) error {
	if err := w.open(b.shard, b.sources, s.Span); err != nil {
		return err
	}
	defer w.close()
	var found bool
	look := func(_ int, run *model.Fact) { found = found || slices.ContainsFunc(run.Values, isFraction) }
	var series tile.Series
	days := w.reader.Days()
	for _, span := range spans {
		for _, day := range days {
			if err := w.eachRun(ctx, &series, span.Intersect(model.Span{From: day, To: day + model.Day}), look); err != nil {
				return err
			}
			if found {
				return errFraction
			}
		}
	}
	return nil
}
