package scan

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
)

// countLevels sets each source's stored readings and counts for a level question. Adding it to a share of the whole
// range has counted those.
func (s *scan) countLevels(ctx context.Context, w *worker) error {
	work := &w.levels
	if s.Cut(0, min(s.Buckets, subanswer.Stretch)).Span != s.Span {
		whole := make([]level.Share, 1)
		whole[0].Reset(model.Grid{Span: s.Span, Step: s.Length(), Width: s.Length(), Buckets: 1}, model.LevelReduction{Across: model.AcrossCount}, nil)
		if err := work.Add(ctx, whole, func(int) int { return 0 }); err != nil {
			return err
		}
	}
	for i := range w.sources {
		src, n := &w.sources[i], &work.Counts[i]
		src.counts = n.Counts
		src.stored, src.counted = n.Stored, true
	}
	return nil
}
