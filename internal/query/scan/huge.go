package scan

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Some exporters send the largest float64 for "no limit". The store's sums of such values overflow, and those of large
// ones of both signs cancel. A source that has either is summed from its readings, and joins its cells last.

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
	shrunk, err := f.resum(&bucket, stats[f.over], f.grid.Bucket(i), index)
	if err != nil {
		return err
	}
	for j, t := range f.targets {
		cell := t.CellOf(bucket, f.sources[index].limits, shrunk)
		f.huge = append(f.huge, hugeCell{j, f.cellOf(row, i), [1]model.Cell{cell}})
	}
	return nil
}

// resum sums the standing readings of some sources in a window exactly, if the store's sum in their bucket has
// overflowed or may have cancelled. It tells whether the new sum is kept times [model.Shrink].
func (f *snapshot) resum(b *model.Bucket, stat tile.Stat, window model.Span, sources ...int) (shrunk bool, _ error) {
	var deep, mixed bool
	for _, i := range sources {
		deep, mixed = deep || f.sources[i].huge, mixed || f.sources[i].cancels || len(sources) > 1
	}
	if stat != tile.Sum || b.Stored < 2 || math.Abs(b.Value) <= math.MaxFloat64 && (!deep || !mixed) {
		return false, nil
	}
	var sum model.Sum
	for _, i := range sources {
		runs, err := f.reader.Runs(i, window)
		if err != nil {
			return false, err
		}
		for _, run := range f.sources[i].Standing(runs) {
			for _, v := range run.Values {
				sum.Add(v)
			}
		}
	}
	if b.Value = sum.Over(1); math.IsInf(b.Value, 0) {
		b.Value = sum.Shrunk()
		return true, nil
	}
	return false, nil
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
