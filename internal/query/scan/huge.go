package scan

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Some exporters send the largest float64 for "no limit". The store's sums of such values overflow,
// so a source that has one is summed from its readings, and joins its cells last.

// hugeCell is one huge source's share of a cell.
type hugeCell struct {
	target, index int
	cell          [1]model.Cell
}

func (f *snapshot) anyHuge() bool {
	return slices.ContainsFunc(f.sources, func(s source) bool { return s.huge })
}

// touchAll takes all of a source's buckets away from the fast path for complete ones.
func (f *folder) touchAll(column int, b *tile.Buckets) {
	t := &f.touched
	for i := range f.grid.Buckets {
		if h := &t.Hidden[i]; h.AtLeast+h.Doubtful == 0 && b.Count[i*b.Stride+column] > 0 {
			t.Touched = append(t.Touched, int32(i))
		}
	}
}

// addHuge sets aside the share of the source with some index in bucket i of a row.
func (f *folder) addHuge(index int, row uint8, i int, bucket model.Bucket) error {
	shrunk := stats[f.over] == tile.Sum && !(math.Abs(bucket.Value) <= math.MaxFloat64)
	if shrunk {
		var err error
		if bucket.Value, err = f.shrunkSum(index, f.grid.Bucket(i)); err != nil {
			return err
		}
	}
	for j, t := range f.targets {
		cell := t.CellOf(bucket, f.sources[index].limits, shrunk)
		f.huge = append(f.huge, hugeCell{j, f.cellOf(row, i), [1]model.Cell{cell}})
	}
	return nil
}

// shrunkSum returns the sum of the standing readings of source i in a window, times [model.Shrink].
func (f *snapshot) shrunkSum(i int, window model.Span) (sum float64, _ error) {
	runs, err := f.reader.Runs(i, window)
	a := f.sources[i].Amendments()
	for _, run := range a.Standing(runs) {
		for _, v := range run.Values {
			sum += v * model.Shrink
		}
	}
	return sum, err
}

// mergeHuge adds what was set aside. Nothing may be added directly to those cells afterwards.
func (f *folder) mergeHuge() {
	for i := range f.huge {
		h := &f.huge[i]
		t := &f.targets[h.target]
		t.Across.Merge(t.cells[h.index:], h.cell[:])
	}
	f.huge = nil
}
