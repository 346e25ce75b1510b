package targets

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// overRow keeps its counts apart, since they go by scrapes and its cells by series. Each column is empty until it is needed:
// most groups have only means.
type overRow struct {
	model.Reduction
	buckets int
	// cells has only those that are in use, and places one more than the place of each bucket's.
	cells  []model.Cell
	places []int32
	means  []model.MeanCell
	counts []counts
	// hidden is for a shared row. It has what each cell adds to the bounds of a sum, or NaN if floats cannot tell that.
	hidden [][2]float64
}

type counts struct{ stored, missing, inTail int64 }

func (c *counts) add(o counts) {
	*c = counts{c.stored + o.stored, c.missing + o.missing, c.inTail + o.inTail}
}

func (r *overRow) reset(reduction model.Reduction, buckets int) {
	*r = overRow{reduction, buckets, r.cells[:0], r.places[:0], r.means[:0], r.counts[:0], r.hidden[:0]}
}

func needed[T any](column *[]T, n int) []T {
	if len(*column) == 0 {
		*column = zeroed(*column, n)
	}
	return *column
}

func (r *overRow) allMeans() []model.MeanCell { return needed(&r.means, r.buckets) }
func (r *overRow) allCounts() []counts        { return needed(&r.counts, r.buckets) }

// cell returns that of a bucket. It lasts until the next call.
func (r *overRow) cell(i int) *model.Cell {
	place := &needed(&r.places, r.buckets)[i]
	if *place == 0 {
		r.cells = append(r.cells, model.Cell{})
		*place = int32(len(r.cells))
	}
	return &r.cells[*place-1]
}

// hasSeries tells whether a bucket's cell has any.
func (r *overRow) hasSeries(i int) bool {
	if len(r.places) == 0 || r.places[i] == 0 {
		return false
	}
	c := &r.cells[r.places[i]-1]
	return c.Complete > 0 || c.Missing > 0
}

// read sets c to the cell of a bucket, with its means.
func (r *overRow) read(c *model.Cell, i int) {
	if len(r.places) > 0 && r.places[i] > 0 {
		*c = r.cells[r.places[i]-1]
	} else {
		*c = model.Cell{}
	}
	if len(r.means) > 0 {
		r.means[i].AddTo(c)
	}
}

func (r *overRow) include(other row) {
	o := other.(*overRow)
	for i, place := range o.places {
		if place > 0 {
			r.Across.Join(r.cell(i), &o.cells[place-1])
		}
	}
	for i := range o.means {
		if m := &o.means[i]; !m.IsEmpty() && !r.allMeans()[i].Join(m) {
			m.AddTo(r.cell(i))
		}
	}
	for i, c := range o.counts {
		r.allCounts()[i].add(c)
	}
}

func (r *overRow) append(b []byte, _ *Writer) []byte {
	var c model.Cell
	for i := range r.buckets {
		r.read(&c, i)
		b = c.Append(b)
	}
	for _, c := range r.allCounts() {
		for _, n := range [...]int64{c.stored, c.missing, c.inTail} {
			b = binary.AppendUvarint(b, uint64(n))
		}
	}
	return b
}

func (r *overRow) receive(data []byte) error {
	var c model.Cell
	own, all := make([]counts, r.buckets), r.allCounts()
	for i := range own {
		length := c.Read(data)
		if length == 0 {
			return codec.ErrMalformed
		}
		r.Across.Join(r.cell(i), &c)
		own[i], data = counts{c.Stored, c.Missing, c.InTail}, data[length:]
	}
	rest := codec.Reader{B: data}
	for i := range own {
		if len(data) > 0 { // else the cells are those of streams
			own[i] = counts{int64(rest.Uvarint()), int64(rest.Uvarint()), int64(rest.Uvarint())}
		}
		all[i].add(own[i])
	}
	return rest.Err()
}

func (r *overRow) lacks() bool {
	return slices.ContainsFunc(r.counts, func(c counts) bool { return c.missing > 0 })
}

func (r *overRow) finish(b []byte, w *Writer, rounding bool) ([]byte, error) {
	w.cells = buffers.Sized(w.cells, r.buckets)
	for i, n := range r.allCounts() {
		c := &w.cells[i]
		r.read(c, i)
		c.Stored, c.Missing, c.InTail = n.stored, n.missing, n.inTail
	}
	return w.columns.AppendCells(b, r.Reduction, w.cells, rounding), nil
}

func (r *overRow) onlySamples() bool {
	return !slices.ContainsFunc(r.counts, func(c counts) bool { return c != counts{} })
}

func (r *overRow) patch(b []byte, shared row, rounding bool) []byte {
	o, means := shared.(*overRow), r.allMeans()
	var hidden [][2]float64
	if r.Across == model.AcrossSum && !rounding {
		hidden = o.hiddenOfSum()
	}
	for i := range means {
		m, hasCell := &means[i], r.hasSeries(i)
		if m.IsEmpty() && !hasCell {
			continue
		}
		f, ok := model.Figures{}, false
		if !hasCell && hidden != nil && !math.IsNaN(hidden[i][0]) {
			f, ok = m.Sum(hidden[i][0], hidden[i][1])
		}
		if !ok {
			f = r.figuresWith(o, i, rounding)
		}
		b = wire.AppendPatch(b, i, f)
	}
	return b
}

// figuresWith returns those of a cell together with that of a shared row.
func (r *overRow) figuresWith(o *overRow, i int, rounding bool) model.Figures {
	var c, shared model.Cell
	r.read(&c, i)
	o.read(&shared, i)
	r.Across.Join(&c, &shared)
	if c.Missing = o.allCounts()[i].missing; c.Missing == 0 && r.Across == model.AcrossSum && !rounding {
		sum := c.Exact.Float()
		return model.Figures{Observed: sum, Lower: min(sum, math.MaxFloat64), Upper: max(sum, -math.MaxFloat64)}
	}
	f := r.Figures(&c)
	if !rounding {
		f.Rounding = 0
	}
	return f
}

func (r *overRow) hiddenOfSum() [][2]float64 {
	if len(r.hidden) > 0 {
		return r.hidden
	}
	var c model.Cell
	r.hidden = buffers.Sized(r.hidden, r.buckets)
	for i, n := range r.allCounts() {
		r.read(&c, i)
		least, below := c.Least.Over(1)
		most, above := c.Greatest.Over(1)
		switch {
		case below|above != 0 || c.Complete|c.Seen|c.Certain != 0:
			r.hidden[i][0] = math.NaN()
		case n.missing == 0:
			r.hidden[i] = [2]float64{}
		default:
			r.hidden[i] = [2]float64{least, most}
		}
	}
	return r.hidden
}
