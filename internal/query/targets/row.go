package targets

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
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
	r.Reduction, r.cells, r.counts = q.Reduction, zeroed(r.cells, grid.Buckets), zeroed(r.counts, grid.Buckets)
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
	err := r.Finish(&w.merger)
	return w.columns.AppendLevels(b, r.Cells, rounding), err
}

func (r *levelRow) release() int64 {
	defer levelRows.Put(r)
	return r.Release()
}

// overRow keeps its counts apart, since they go by scrapes and its cells by series.
type overRow struct {
	model.Reduction
	cells  []model.Cell
	counts []counts
}

type counts struct{ stored, missing, inTail int64 }

func (c *counts) add(o counts) {
	*c = counts{c.stored + o.stored, c.missing + o.missing, c.inTail + o.inTail}
}

func (r *overRow) include(other row) {
	o := other.(*overRow)
	for i := range r.cells {
		r.Across.Join(&r.cells[i], &o.cells[i])
		r.counts[i].add(o.counts[i])
	}
}

func (r *overRow) append(b []byte, _ *Writer) []byte {
	for i := range r.cells {
		b = r.cells[i].Append(b)
	}
	for _, c := range r.counts {
		for _, n := range [...]int64{c.stored, c.missing, c.inTail} {
			b = binary.AppendUvarint(b, uint64(n))
		}
	}
	return b
}

func (r *overRow) receive(data []byte) error {
	var c model.Cell
	own := make([]counts, len(r.cells))
	for i := range r.cells {
		length := c.Read(data)
		if length == 0 {
			return codec.ErrMalformed
		}
		r.Across.Join(&r.cells[i], &c)
		own[i], data = counts{c.Stored, c.Missing, c.InTail}, data[length:]
	}
	rest := codec.Reader{B: data}
	for i := range own {
		if len(data) > 0 { // else the cells are those of streams
			own[i] = counts{int64(rest.Uvarint()), int64(rest.Uvarint()), int64(rest.Uvarint())}
		}
		r.counts[i].add(own[i])
	}
	return rest.Err()
}

func (r *overRow) lacks() bool {
	return slices.ContainsFunc(r.counts, func(c counts) bool { return c.missing > 0 })
}

func (r *overRow) finish(b []byte, w *Writer, rounding bool) ([]byte, error) {
	for i, n := range r.counts {
		c := &r.cells[i]
		c.Stored, c.Missing, c.InTail = n.stored, n.missing, n.inTail
	}
	return w.columns.AppendCells(b, r.Reduction, r.cells, rounding), nil
}

func (r *overRow) release() int64 {
	overRows.Put(r)
	return 0
}
