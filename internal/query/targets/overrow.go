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
	cells   []model.Cell
	means   []model.MeanCell
	counts  []counts
	// hidden is for a shared row. It has what each cell adds to the bounds of a sum, or NaN if floats cannot tell that.
	hidden [][2]float64
}

type counts struct{ stored, missing, inTail int64 }

func (c *counts) add(o counts) {
	*c = counts{c.stored + o.stored, c.missing + o.missing, c.inTail + o.inTail}
}

func (r *overRow) reset(reduction model.Reduction, buckets int) {
	*r = overRow{reduction, buckets, r.cells[:0], r.means[:0], r.counts[:0], r.hidden[:0]}
}

func needed[T any](column *[]T, n int) []T {
	if len(*column) == 0 {
		*column = zeroed(*column, n)
	}
	return *column
}

func (r *overRow) allCells() []model.Cell     { return needed(&r.cells, r.buckets) }
func (r *overRow) allMeans() []model.MeanCell { return needed(&r.means, r.buckets) }
func (r *overRow) allCounts() []counts        { return needed(&r.counts, r.buckets) }

// settled returns the cells, once they have the means too.
func (r *overRow) settled() []model.Cell {
	cells := r.allCells()
	for i := range r.means {
		r.means[i].AddTo(&cells[i])
	}
	r.means = r.means[:0]
	return cells
}

func (r *overRow) include(other row) {
	o := other.(*overRow)
	for i := range o.cells {
		r.Across.Join(&r.allCells()[i], &o.cells[i])
	}
	for i := range o.means {
		if m := &o.means[i]; !m.IsEmpty() && !r.allMeans()[i].Join(m) {
			m.AddTo(&r.allCells()[i])
		}
	}
	for i, c := range o.counts {
		r.allCounts()[i].add(c)
	}
}

func (r *overRow) append(b []byte, _ *Writer) []byte {
	cells := r.settled()
	for i := range cells {
		b = cells[i].Append(b)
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
	own, cells, all := make([]counts, r.buckets), r.allCells(), r.allCounts()
	for i := range cells {
		length := c.Read(data)
		if length == 0 {
			return codec.ErrMalformed
		}
		r.Across.Join(&cells[i], &c)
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
	cells := r.settled()
	for i, n := range r.allCounts() {
		c := &cells[i]
		c.Stored, c.Missing, c.InTail = n.stored, n.missing, n.inTail
	}
	return w.columns.AppendCells(b, r.Reduction, cells, rounding), nil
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
		m, hasCell := &means[i], len(r.cells) > 0 && (r.cells[i].Complete > 0 || r.cells[i].Missing > 0)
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
	var c model.Cell
	if len(r.cells) > 0 {
		c = r.cells[i]
	}
	r.means[i].AddTo(&c)
	r.Across.Join(&c, &o.settled()[i])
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
	cells := r.settled()
	r.hidden = buffers.Sized(r.hidden, r.buckets)
	for i, n := range r.allCounts() {
		least, below := cells[i].Least.Over(1)
		most, above := cells[i].Greatest.Over(1)
		switch {
		case below|above != 0 || cells[i].Complete|cells[i].Seen|cells[i].Certain != 0:
			r.hidden[i][0] = math.NaN()
		case n.missing == 0:
			r.hidden[i] = [2]float64{}
		default:
			r.hidden[i] = [2]float64{least, most}
		}
	}
	return r.hidden
}
