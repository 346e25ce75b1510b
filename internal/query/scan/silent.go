package scan

import "github.com/lacuna-archive/lacuna/model"

// A site that is cut off, or a range in the future, has many sources of which nothing is known.
// They differ only in period and limits, so those that are alike are folded in one pass.

// silent tells whether the whole grid lies in a source's last tail.
func (f *folder) silent(s *source) bool {
	return max(s.Start, s.timeline.Tail().From) <= f.grid.From && s.End >= f.grid.To
}

// foldRows adds the sources from some index on, each to the row of cells that rows names for it.
func (f *folder) foldRows(first int, rows []uint8, r model.Reduction, cells []model.Cell) error {
	type kind struct {
		row    uint8
		period int64
		limits model.Limits
	}
	silent := map[kind]int{}
	rowOf := func(row uint8) []model.Cell { return cells[int(row)*f.grid.Buckets:][:f.grid.Buckets] }
	for i, at := range rows {
		if s := &f.sources[first+i]; f.silent(s) {
			silent[kind{at, s.Period, s.limits}]++
		} else if err := f.fold(first+i, r.Over, row{rowOf(at), r.Across}); err != nil {
			return err
		}
	}
	for k, n := range silent {
		cells, tail := rowOf(k.row), model.Hole{To: model.Forever}
		for i := range cells {
			r.AddSilent(&cells[i], tail.Counts(k.period, f.grid.bucket(i)).InTail, k.limits, n)
		}
	}
	return nil
}
