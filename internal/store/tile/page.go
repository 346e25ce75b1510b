package tile

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// A page of format 2 is one day of up to 64 sources of a metric, each in a lane. Its readings lie in blocks, of
// about six hours at a period of 30 s. In a block of rows, each row is kept as its changes from the one before, in a
// Huffman code. Readings that fit no rows lie in loose blocks, lane by lane. docs/internals/storage.md has the bytes.

const (
	// Lanes is the most sources in a page.
	Lanes     = vector.Lanes
	tileRows  = vector.TileRows
	blockRows = 12 * tileRows
	// A height is a reading's integer less its lane's base, from 1 to maxHeight, or 0 for no reading. So the
	// heights of a block add up within 31 bits.
	maxHeight = math.MaxInt32 / blockRows
	// looseReadings is the most that a lane has in a loose block.
	looseReadings = 1024
)

// The kinds of block.
const (
	kindRows = iota
	kindLoose
)

// Page is a page's directory: all but its blocks. It never changes.
type Page struct {
	data   []byte
	blocks []head

	first                    model.SourceID
	day                      int64
	machines                 []uint32 // of each lane, less the first
	periods, steps, numbered codec.List
	numbers                  []byte
}

// head is what the directory says of a block.
type head struct {
	lanes       uint64
	first, last int64 // the times of its readings
	at, size    int64 // in the page
	checksum    uint32

	// Of a block of rows. Its lanes may have any periods, so that of the shape is 1.
	shape
	bases                       codec.List
	count, sum, least, greatest list

	loose []looseLane // for each of its lanes, if it has no rows
}

type looseLane struct {
	count           int
	least, greatest float64
}

// Open has a zero Page read the directory of a page of the day that begins at some time. It keeps the bytes, and
// appends to them.
func (p *Page) Open(directory []byte, at codec.Location, day int64) error {
	if err := VerifyDirectory(directory); err != nil {
		return err
	}
	size := len(directory) - 4
	p.day, p.data = day, append(directory[:size], make([]byte, overread)...)
	r := codec.Reader{B: p.data[:size]}
	p.first, p.machines = model.SourceID(r.Uvarint()), make([]uint32, r.Int(Lanes))
	machines := r.List(p.Len())
	for i := range p.machines {
		if p.machines[i] = uint32(machines.At(i)); i > 0 && p.machines[i] <= p.machines[i-1] {
			r.Fail()
		}
	}
	p.periods, p.steps, p.numbered = r.List(p.Len()), r.List(p.Len()), r.List(p.Len())
	p.blocks = make([]head, r.Int(len(r.B)/16))
	next := at.Directory
	for i := range p.blocks {
		p.readHead(&r, i, size)
		p.blocks[i].at, next = next, next+p.blocks[i].size
	}
	if p.numbers = r.B; r.Err() != nil || p.Len() == 0 || p.first != at.First || p.Source(p.Len()-1) != at.Last || next != at.Size {
		return codec.ErrMalformed
	}
	return nil
}

// VerifyDirectory checks a directory's checksum.
func VerifyDirectory(directory []byte) error {
	if size := len(directory) - 4; size < 0 || codec.Checksum(directory[:size]) != binary.LittleEndian.Uint32(directory[size:]) {
		return codec.ErrChecksum
	}
	return nil
}

// DirectoryRoom is the spare capacity with which Open does not copy a directory.
const DirectoryRoom = overread

func (p *Page) readHead(r *codec.Reader, i, size int) {
	h, kind := &p.blocks[i], r.Byte()
	h.lanes, h.first = r.Uint64(), p.day+int64(r.Int(model.Day))
	h.last, h.size, h.checksum = h.first+int64(r.Int(model.Day)), int64(r.Int(math.MaxInt32)), r.Uint32()
	lanes := bits.OnesCount64(h.lanes)
	if lanes == 0 || bits.Len64(h.lanes) > p.Len() || kind > kindLoose {
		r.Fail()
	}
	if kind == kindLoose {
		h.loose = make([]looseLane, lanes)
		for j := range h.loose {
			var room [3]float64
			h.loose[j].count = r.Int(looseReadings)
			r.Values(room[:0], 3)
			h.loose[j].least, h.loose[j].greatest = room[1], room[2] // after a rounded sum
		}
		return
	}
	h.width, h.start, h.rows = int64(r.Int(model.Day)), p.day+r.Varint(), r.Int(blockRows)
	h.places = r.Int(codec.MaxPlaces)
	h.factor, h.blockRows, h.period = int64(r.Int(1<<53)), h.rows, 1
	if h.start > h.first || h.start < p.day-tileRows*model.Day || h.last >= h.start+int64(h.rows)*h.width {
		r.Fail()
	}
	h.bases = r.List(p.Len())
	h.count, h.sum = readList(r, p.Len(), size), readList(r, p.Len(), size)
	h.least, h.greatest = readList(r, p.Len(), size), readList(r, p.Len(), size)
}

// Len returns the number of sources.
func (p *Page) Len() int { return len(p.machines) }

// Source returns the source in a lane. They rise with the lanes.
func (p *Page) Source(lane int) model.SourceID { return p.first + model.SourceID(p.machines[lane]) }

// Seek returns the first lane whose source is at least id, or Len.
func (p *Page) Seek(id model.SourceID) int {
	lane, _ := slices.BinarySearch(p.machines, uint32(min(max(id, p.first)-p.first, math.MaxUint32)))
	return lane
}

// Period returns the period of a lane's source.
func (p *Page) Period(lane int) int64 { return max(p.periods.At(lane), 1) }

// Blocks returns the number of blocks.
func (p *Page) Blocks() int { return len(p.blocks) }

// Extent returns where a block lies in the page.
func (p *Page) Extent(block int) (offset, size int64) {
	return p.blocks[block].at, p.blocks[block].size
}

func (h *head) has(lane int) bool { return h.lanes>>lane&1 != 0 }

// rank returns how many of the block's lanes come before one.
func (h *head) rank(lane int) int { return bits.OnesCount64(h.lanes & (1<<lane - 1)) }

func (h *head) span() model.Span { return model.Span{From: h.first, To: h.last + 1} }

// readings returns how many a lane of the block has.
func (p *Page) readings(h *head, lane int) int64 {
	if h.loose != nil {
		return int64(h.loose[h.rank(lane)].count)
	}
	return int64(h.count.get(p.data, lane))
}

// Extremes returns the least and the greatest value of a lane: +Inf and -Inf if it has none.
func (p *Page) Extremes(lane int) (least, greatest float64) {
	least, greatest = math.Inf(1), math.Inf(-1)
	for i := range p.blocks {
		switch h := &p.blocks[i]; {
		case !h.has(lane):
		case h.loose != nil:
			least, greatest = min(least, h.loose[h.rank(lane)].least), max(greatest, h.loose[h.rank(lane)].greatest)
		default:
			base := h.bases.At(lane)
			least, greatest = min(least, h.value(base, h.least.get(p.data, lane))), max(greatest, h.value(base, h.greatest.get(p.data, lane)))
		}
	}
	return least, greatest
}

// Number sets a numbering to that of a lane. It reads no block.
func (p *Page) Number(n *codec.Numbering, lane int) error {
	var count int64
	for i := range p.blocks {
		if h := &p.blocks[i]; h.has(lane) {
			count += p.readings(h, lane)
		}
	}
	r := codec.Reader{B: p.numbers}
	r.Bytes(int(p.numbered.At(lane)))
	return n.Read(&r, p.Source(lane), p.day, p.Period(lane), max(p.steps.At(lane), 1), count)
}
