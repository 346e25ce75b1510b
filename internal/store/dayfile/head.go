package dayfile

import (
	"encoding/binary"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Head describes a group. A loose one has only Lanes, and the Lanes of its pages.
type Head struct {
	Lanes int
	Pages []Page
	Grid
	BlockRows int
	// Tiles begin afresh in each block, which has BlockTiles of them, but for the last.
	Blocks, Tiles, BlockTiles int
	// In rows, a value is (base + height) × Factor / 10^Places.
	Places int
	Factor int64
	Steps  vector.Steps

	pages      [MaxLanes / PageLanes]Page
	ends       codec.List // in the body, of each record after the levelRecords
	beforeEnds []byte
	// The first record of each sort, and the number of all.
	figures, readings, jitter, numbers, records Record
	pageRecords                                 int // a page's checkpoints and tiles
	// even tells that a block is whole pairs of tiles, as most are, which spares divisions.
	even bool
}

// Grid is a group's rows. Row r begins at Start + r × Width. The first block has a reading, and so has the last row.
type Grid struct {
	Start, Width int64
	Rows         int
}

func (g *Grid) append(dst []byte, day int64) []byte {
	return appendUvarints(binary.AppendVarint(appendUvarints(dst, g.Width), g.Start-day), g.Rows)
}

func (g *Grid) read(r *codec.Reader, day, period int64) {
	g.Width, g.Start, g.Rows = int64(r.Int(model.Day)), day+r.Varint(), r.Int(mostRows)
	inDay := g.Rows > 0 && g.Start > day-g.Width && g.Start < day+model.Day-int64(g.Rows-1)*g.Width
	if !inDay || g.Width < leastWidth || g.Width%period != 0 || g.Start%period != 0 {
		r.Fail()
	}
}

// Page is what a head has for up to 64 lanes. Its bytes are for [vector.ReadLanes], which will accept them.
type Page struct {
	Lanes int
	// A reading lies Phase + offset after the start of its row. An offset is from 0 to Reach.
	Readings, Phase, Reach []byte
	// Jitters has a bit for each lane with a reach.
	Jitters uint64
	// The rest is for rows. The sum of a lane's heights is SumLow + SumHigh × 2²⁴.
	Bases                            codec.List
	SumLow, SumHigh, Greatest, Least []byte

	daily [figureCount][]byte // of columns, each like one block of its record
}

// lowBits is how many bits of a day's sum are in SumLow.
const lowBits = 24

// Figure is what is kept for each lane and block.
type Figure int

// The figures. In rows, both extremes are 0 where there is no reading.
const (
	Sums   Figure = iota
	Absent        // BlockRows less the readings, also in a last block that is shorter
	Greatest
	Least
	figureCount
)

// columnsTogether is how many lanes of columns share a record. A question about one reads them all.
const columnsTogether = 8

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// blockRowsOf returns the rows of a block: an hour's, if that is a whole number and fills a tile.
func blockRowsOf(width int64) int {
	if model.Hour%width == 0 && model.Hour/width >= TileRows {
		return int(model.Hour / width)
	}
	return 2 * TileRows
}

func (h *Head) setLanes(lanes int) {
	h.Lanes, h.Pages = lanes, h.pages[:ceilDiv(lanes, PageLanes)]
	for i := range h.Pages {
		h.Pages[i].Lanes = min(lanes-i*PageLanes, PageLanes)
	}
}

// layOut works out the blocks, tiles and records from the pages, the width and the rows.
func (h *Head) layOut(e *Entry) {
	h.BlockRows = blockRowsOf(h.Width)
	h.even = h.BlockRows%(2*TileRows) == 0
	h.Blocks, h.BlockTiles = ceilDiv(h.Rows, h.BlockRows), ceilDiv(h.BlockRows, TileRows)
	h.Tiles = h.TileOf(h.Rows-1) + 1
	h.pageRecords = h.tileInPage(h.Tiles-1) + 2
	h.figures = levelRecords
	if e.Kind == Columns && e.HasTotals {
		h.figures += dayHours
	}
	h.readings = h.FigureRecord(figureCount, 0)
	if e.Kind == Rows {
		h.jitter = h.readings + Record(len(h.Pages)*h.pageRecords)
	} else {
		h.jitter = h.readings + Record(ceilDiv(h.Lanes, columnsTogether)*h.Blocks)
	}
	h.numbers = h.jitterRecord(h.Lanes)
	h.records = h.numbers + Record(len(h.Pages))
}

func (h *Head) parse(b []byte, e *Entry, day int64) error {
	r := codec.Reader{B: b}
	h.setLanes(e.Lanes())
	h.read(&r, day, e.Period)
	if r.Err() != nil {
		return codec.ErrMalformed
	}
	if e.Kind == Rows {
		s := readScale(&r)
		h.Places, h.Factor = s.places, s.factor
		for i, step := range r.Bytes(len(h.Steps)) {
			h.Steps[i] = int8(step)
		}
	}
	for i := range h.Pages {
		h.Pages[i].parse(&r, e.Kind)
	}
	h.layOut(e)
	h.readEnds(&r, b)
	return r.Err()
}

// readEnds reads the last part of some head.
func (h *Head) readEnds(r *codec.Reader, head []byte) {
	h.beforeEnds = head[:len(head)-len(r.B)]
	h.ends = r.List(int(h.records - levelRecords))
}

func (p *Page) parse(r *codec.Reader, kind Kind) {
	n := p.Lanes
	p.Jitters, p.Readings, p.Phase, p.Reach = r.Uvarint(), readLanes(r, n), readLanes(r, n), readLanes(r, n)
	if kind == Rows {
		p.Bases, p.SumLow, p.SumHigh, p.Greatest, p.Least = r.List(n), readLanes(r, n), readLanes(r, n), readLanes(r, n), readLanes(r, n)
	} else {
		p.daily[Sums], p.daily[Greatest], p.daily[Least] = r.Sized(), r.Sized(), r.Sized()
	}
	if p.Jitters>>n != 0 {
		r.Fail()
	}
}

// RowsOf returns a tile's first row, and their number.
func (h *Head) RowsOf(tile int) (first, rows int) {
	if h.even {
		return tile * TileRows, min(TileRows, h.Rows-tile*TileRows)
	}
	block, within := tile/h.BlockTiles, tile%h.BlockTiles*TileRows
	first = block*h.BlockRows + within
	return first, min(TileRows, h.BlockRows-within, h.Rows-first)
}

// TileOf returns the tile that has a row.
func (h *Head) TileOf(row int) int {
	if h.even {
		return row / TileRows
	}
	return row/h.BlockRows*h.BlockTiles + row%h.BlockRows/TileRows
}

// HasCheckpoint holds for tiles 0, 2, 4 and so on of each block, and for Tiles, which stands for the end.
func (h *Head) HasCheckpoint(tile int) bool {
	if h.even {
		return tile&1 == 0 || tile == h.Tiles
	}
	return tile%h.BlockTiles%2 == 0 || tile == h.Tiles
}

// tileInPage returns how many of a page's checkpoints and tiles lie before a tile.
func (h *Head) tileInPage(tile int) int {
	if h.even {
		return tile + tile>>1 + 1
	}
	return tile + tile/h.BlockTiles*ceilDiv(h.BlockTiles, 2) + tile%h.BlockTiles/2 + 1
}

// FigureRecord returns the record of one figure of a page. These lie before the readings, by figure and then by page.
func (h *Head) FigureRecord(f Figure, page int) Record {
	return h.figures + Record(int(f)*len(h.Pages)+page)
}

// TileRecord returns the record of a tile. Those of a page lie together, among its checkpoints.
func (h *Head) TileRecord(page, tile int) Record {
	return h.readings + Record(page*h.pageRecords+h.tileInPage(tile))
}

// CheckpointRecord returns the record of the checkpoint before a tile that has one.
func (h *Head) CheckpointRecord(page, tile int) Record {
	if tile == h.Tiles {
		return h.TileRecord(page, tile-1) + 1
	}
	return h.TileRecord(page, tile) - 1
}

// ValuesRecord returns the record that has a block of a lane of columns. Eight lanes share each, and their blocks lie together.
func (h *Head) ValuesRecord(lane, block int) Record {
	return h.readings + Record(lane/columnsTogether*h.Blocks+block)
}

// jitterRecord returns the record of the first lane with a reach, from some lane on.
func (h *Head) jitterRecord(lane int) Record {
	r := h.jitter
	for i := 0; lane > 0; i, lane = i+1, lane-PageLanes {
		r += Record(bits.OnesCount64(h.Pages[i].Jitters & (1<<lane - 1)))
	}
	return r
}

// value returns what a height stands for in a lane of rows.
func (h *Head) value(lane int, height int32) float64 {
	base := h.Pages[lane/PageLanes].Bases.At(lane % PageLanes)
	return float64((base+int64(height))*h.Factor) / exact.Power(h.Places)
}
