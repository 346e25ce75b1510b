package targets

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/wire"
)

// row is what some sources give to one stretch of buckets. Rows of disjoint sources add up.
type row interface {
	// include adds a row of the same kind, which must then stay as it is.
	include(row)
	// append packs the row. Receive adds a packed one, or a share that a scan of streams has written.
	append(b []byte, w *Writer) []byte
	receive(data []byte) error
	// lacks tells whether anything is missing.
	lacks() bool
	// finish appends the columns of a row that has all its sources.
	finish(b []byte, w *Writer, rounding bool) ([]byte, error)
	// onlySamples tells whether the row adds to another's figures alone, and only in the cells where it has a sample.
	// Patch then takes the place of include and finish, and appends just those cells.
	onlySamples() bool
	patch(b []byte, shared row, rounding bool) []byte
	// bytes is about the memory of its cells.
	bytes() int
	// release ends its use, and returns the memory that it had on the account.
	release() int64
}

func (q *Question) newRow(grid model.Grid) row {
	if q.Level {
		r := levelRows.Get().(*levelRow)
		r.Reset(grid, model.LevelReduction{Across: q.Across, Then: q.Then})
		return r
	}
	r := overRows.Get().(*overRow)
	r.reset(q.Reduction, grid.Buckets)
	return r
}

func zeroed[T any](s []T, n int) []T {
	s = buffers.Sized(s, n)
	clear(s)
	return s
}

var (
	levelRows = sync.Pool{New: func() any { return new(levelRow) }}
	overRows  = sync.Pool{New: func() any { return new(overRow) }}
)

type levelRow struct{ level.Sheet }

func (r *levelRow) include(other row) {
	o := other.(*levelRow)
	o.Seal()
	r.Include(&o.Sheet)
}

func (r *levelRow) append(b []byte, w *Writer) []byte {
	r.Seal()
	return r.Append(b, &w.merger, math.MaxInt64)
}

func (r *levelRow) receive(data []byte) error { return r.Receive(data) }

func (r *levelRow) lacks() bool {
	return slices.ContainsFunc(r.Cells, func(c model.LevelCell) bool { return c.Missing > 0 })
}

func (r *levelRow) finish(b []byte, w *Writer, rounding bool) ([]byte, error) {
	r.Seal()
	r.Bare = !rounding
	err := r.Finish(&w.merger)
	return w.columns.AppendLevels(b, r.Cells, rounding), err
}

func (r *levelRow) onlySamples() bool {
	var missing int64
	for i := range r.Cells {
		missing |= r.Cells[i].Missing
	}
	return r.Additive() && r.Start == model.Forever && missing == 0 // a source would give it a start
}

func (r *levelRow) patch(b []byte, shared row, rounding bool) []byte {
	o := shared.(*levelRow)
	for from, to := 0, 0; from < len(r.Cells); from = to + 1 {
		for to = from; to < len(r.Cells) && (r.Cells[to].Seen || !isEmpty(&r.Areas[to])); to++ {
			r.Cells[to].Add(&o.Cells[to])
			r.Areas[to].Add(&o.Areas[to])
		}
		if from == to {
			continue
		}
		some := model.LevelRow{Grid: r.Cut(from, to), LevelReduction: r.LevelReduction, Cells: r.Cells[from:to], Areas: r.Areas[from:to], Bare: !rounding}
		some.Finish(o.Start, nil)
		for i := range some.Cells {
			b = wire.AppendPatch(b, from+i, some.Cells[i].Figures)
		}
	}
	return b
}

func isEmpty(a *model.Area) bool {
	var none exact.Sum
	return a.Exact == none && a.Observed == none && a.Lower == none && a.Upper == none
}

func (r *levelRow) release() int64 {
	defer levelRows.Put(r)
	return r.Release()
}

func (r *levelRow) bytes() int {
	return len(r.Cells) * int(unsafe.Sizeof(r.Cells[0])+unsafe.Sizeof(r.Areas[0]))
}

func (r *overRow) bytes() int {
	return cap(r.cells)*int(unsafe.Sizeof(r.cells[0])) + cap(r.means)*int(unsafe.Sizeof(r.means[0])) + cap(r.counts)*int(unsafe.Sizeof(r.counts[0]))
}

func (r *overRow) release() int64 {
	overRows.Put(r)
	return 0
}
