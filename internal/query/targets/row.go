package targets

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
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
	if !r.clean || len(r.cells) != grid.Buckets {
		r.cells, r.counts = zeroed(r.cells, grid.Buckets), zeroed(r.counts, grid.Buckets)
	}
	r.Reduction, r.clean = q.Reduction, false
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
			b = subanswer.AppendPatch(b, from+i, some.Cells[i].Figures)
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

// overRow keeps its counts apart, since they go by scrapes and its cells by series.
type overRow struct {
	model.Reduction
	cells  []model.Cell
	counts []counts
	clean  bool // all is zero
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

func (r *overRow) onlySamples() bool {
	return !slices.ContainsFunc(r.counts, func(c counts) bool { return c != counts{} })
}

func (r *overRow) patch(b []byte, shared row, rounding bool) []byte {
	o := shared.(*overRow)
	for i := range r.cells {
		c := &r.cells[i]
		if c.Complete == 0 && c.Missing == 0 {
			continue
		}
		r.Across.Join(c, &o.cells[i])
		c.Missing = o.counts[i].missing
		if c.Missing == 0 && r.Across == model.AcrossSum && !rounding {
			sum := c.Exact.Float()
			b = subanswer.AppendPatch(b, i, model.Figures{Observed: sum, Lower: min(sum, math.MaxFloat64), Upper: max(sum, -math.MaxFloat64)})
		} else {
			b = subanswer.AppendPatch(b, i, r.Figures(c))
		}
		*c = model.Cell{}
	}
	r.clean = true
	return b
}

func (r *overRow) release() int64 {
	overRows.Put(r)
	return 0
}
