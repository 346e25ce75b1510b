package dayfile

import (
	"cmp"
	"math"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has what a scan of rows or columns reads.

// record returns the record that the head names.
func (g *Group) record(which func(*Head) Record) ([]byte, error) {
	h, err := g.Head()
	if err != nil {
		return nil, err
	}
	return g.Bytes(which(h))
}

// Figures returns a page's lanes for each block, for [vector.ReadLanes]: of heights in rows, and only of Absent in columns.
func (g *Group) Figures(f Figure, page int) ([]byte, error) {
	return g.record(func(h *Head) Record { return h.FigureRecord(f, page) })
}

// Checkpoint returns the heights of the row before a tile, for [vector.ReadLanes]. For tile 0 they are those of row 0,
// whose changes are 0. They last until the next call. The head must have been read.
func (g *Group) Checkpoint(page, tile int) ([]byte, error) {
	return g.passing(g.head.CheckpointRecord(page, tile), &g.checkpoint)
}

// Tile reads a tile of a page, which lasts until the next call. The head must have been read.
func (g *Group) Tile(t *vector.Tile, page, tile int) error {
	b, err := g.passing(g.head.TileRecord(page, tile), &g.tile)
	if err != nil {
		return err
	}
	return g.readTile(t, b, page, tile)
}

func (g *Group) readTile(t *vector.Tile, b []byte, page, tile int) error {
	_, rows := g.head.RowsOf(tile)
	if _, ok := t.Read(b, g.head.Pages[page].Lanes, rows, &g.head.Steps); !ok {
		return g.malformed()
	}
	return nil
}

// WholeDay stands for all blocks together.
const WholeDay = -1

// columnFigure returns the bytes of one figure of a page of columns.
func (g *Group) columnFigure(f Figure, page, block int) (codec.Reader, error) {
	h, err := g.Head()
	if err != nil {
		return codec.Reader{}, err
	}
	if block == WholeDay {
		return codec.Reader{B: h.Pages[page].daily[f]}, nil
	}
	b, err := g.Figures(f, page)
	return codec.Reader{B: nthSized(b, block)}, err
}

// nthSized returns one of some sized strings of bytes, or nil.
func nthSized(b []byte, n int) []byte {
	r := codec.Reader{B: b}
	for range n {
		r.Sized()
	}
	return r.Sized()
}

// ColumnSums gives the sum of each lane of a page of columns in a block.
func (g *Group) ColumnSums(dst *[PageLanes]exact.Sum, page, block int) error {
	r, err := g.columnFigure(Sums, page, block)
	if err != nil {
		return err
	}
	readSums(&r, dst[:g.head.Pages[page].Lanes])
	return g.failure(r.Err())
}

// ColumnExtremes is ColumnSums for Greatest or Least. They mean nothing for a lane without readings in the block.
func (g *Group) ColumnExtremes(dst *[PageLanes]float64, f Figure, page, block int) error {
	r, err := g.columnFigure(f, page, block)
	if err != nil {
		return err
	}
	g.room.extremes = r.Values(g.room.extremes[:0], g.head.Pages[page].Lanes)
	copy(dst[:], g.room.extremes)
	return g.failure(r.Err())
}

// Column is a lane's readings in a block of columns. It reuses its memory.
type Column struct {
	Values []float64
	Filled []Stretch // the rows that have them, counted from the group's row 0
}

// Stretch is the rows from one to before another.
type Stretch struct{ From, To int }

// Column decodes a block of a lane of columns.
func (g *Group) Column(c *Column, lane, block int) error {
	h, err := g.Head()
	if err != nil {
		return err
	}
	filled, err := g.filled(lane)
	if err != nil {
		return err
	}
	from, to, n := block*h.BlockRows, (block+1)*h.BlockRows, 0
	c.Filled = c.Filled[:0]
	for i := sort.Search(len(filled), func(i int) bool { return filled[i].To > from }); i < len(filled) && filled[i].From < to; i++ {
		s := Stretch{max(filled[i].From, from), min(filled[i].To, to)}
		c.Filled, n = append(c.Filled, s), n+s.To-s.From
	}
	b, err := g.Bytes(g.head.ValuesRecord(lane, block))
	if err != nil {
		return err
	}
	r := codec.Reader{B: nthSized(b, lane%columnsTogether)}
	c.Values = r.Values(c.Values[:0], n)
	return g.failure(r.Err())
}

// Extremes returns a lane's least and greatest value in the day, or +Inf and -Inf, in a group of any kind.
func (g *Group) Extremes(lane int) (least, greatest float64, _ error) {
	h, err := g.Head()
	if err != nil {
		return 0, 0, err
	}
	switch page := lane / PageLanes; g.entry.Kind {
	case Rows:
		return h.value(lane, laneOf(h.Pages[page].Least, lane)), h.value(lane, laneOf(h.Pages[page].Greatest, lane)), nil
	case Columns:
		var low, high [PageLanes]float64
		err := cmp.Or(g.ColumnExtremes(&low, Least, page, WholeDay), g.ColumnExtremes(&high, Greatest, page, WholeDay))
		return low[lane%PageLanes], high[lane%PageLanes], err
	}
	least, greatest = math.Inf(1), math.Inf(-1)
	for _, b := range g.loose.of(lane) {
		least, greatest = min(least, b.Least), max(greatest, b.Greatest)
	}
	return least, greatest, nil
}
