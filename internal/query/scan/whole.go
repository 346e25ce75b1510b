package scan

import (
	"context"
	"errors"

	"github.com/lacuna-archive/lacuna/internal/query/recount"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// errMixed ends a search once the readings are of no kind.
var errMixed = errors.New("the readings are of no kind")

// CheckWhole is like [Scanner.Recount], but each share only tells the [recount.Kind] of what some of a group's sources
// have in some of its cells.
func (sc *Scanner) CheckWhole(ctx context.Context, q *Question, in *Input, doubts []recount.Doubt) ([]byte, error) {
	s := &scan{Question: q, Input: in}
	return sc.runBatches(ctx, s, doubts, func(w *worker, b *batch) error {
		find := s.kindOver
		if s.Level {
			find = s.kindOfLevels
		}
		kind := recount.EveryKind
		if err := find(ctx, w, b, &kind); err != nil && !errors.Is(err, errMixed) {
			return err
		}
		w.out = subanswer.AppendShare(w.out, b.Machine, b.Buckets[0], kind.Append)
		return nil
	})
}

func (s *scan) kindOfLevels(ctx context.Context, w *worker, b *batch, kind *recount.Kind) error {
	if err := w.openLevels(b.shard, b.sources, s.Span, false, s.Inventory); err != nil {
		return err
	}
	defer w.close()
	defer func() { w.levels.Reader = nil }()
	s.cutHolds(w.levels.Sources)
	look := func(st *model.Stretch, _ int64, _ model.Span) {
		if *kind = kind.With(st.Values...); st.Held {
			*kind = kind.With(st.Value)
		}
	}
	pause := func() error {
		if *kind == 0 {
			return errMixed
		}
		return nil
	}
	for _, span := range s.cellsOf(b).spans() {
		if err := w.levels.EachStretch(ctx, span, look, pause); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) kindOver(ctx context.Context, w *worker, b *batch, kind *recount.Kind) error {
	if err := w.open(b.shard, b.sources, s.Span); err != nil {
		return err
	}
	defer w.close()
	look := func(_ int, run *model.Fact) { *kind = kind.With(run.Values...) }
	var series tile.Series
	days := w.reader.Days()
	for _, span := range s.cellsOf(b).spans() {
		for _, day := range days {
			if err := w.eachRun(ctx, &series, span.Intersect(model.Span{From: day, To: day + model.Day}), look); err != nil || *kind == 0 {
				return err
			}
		}
	}
	return nil
}
