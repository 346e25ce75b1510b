// Package tile is the pages of storage format 2, and the scan over them.
//
// A page is one day of up to 64 sources of a metric, each in a lane. Its readings lie in blocks, of
// about six hours at a period of 30 s. In a block of rows, time is cut into rows that have at most one
// reading in each lane, and each row is kept as its changes from the one before. A scan then moves
// through all 64 lanes at once. Readings that fit no rows, such as floats that are no short decimals, lie
// in loose blocks, lane by lane.
//
// In a file a block is Huffman-coded. In memory it is cut into tiles of 60 rows, each with a checkpoint,
// so that a bucket's edge costs one tile whatever the length of the buckets. docs/storage.md has the bytes.
package tile

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unique"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

const (
	// Lanes is the most sources in a page.
	Lanes     = 64
	tileRows  = 60
	blockRows = 12 * tileRows
	// A height is a reading's integer less its lane's base, from 1 to maxHeight, or 0 for no reading. So the
	// heights of a block add up within 31 bits, and a height has room for its row's number above it.
	maxHeight  = math.MaxInt32 / blockRows
	heightBits = 22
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
	// What every scan looks at comes first, and in one piece of memory.
	sources unique.Handle[string] // the same for pages that have the same sources
	data    []byte
	blocks  []head
	// whole, unless it has no lanes, is all the blocks as if they were one. Its lists are in wholeData.
	whole     head
	wholeData []byte
	headRoom  [usualBlocks]head

	first                    model.SourceID
	day                      int64
	machines                 []uint32 // of each lane, less the first
	periods, steps, numbered codec.List
	numbers                  []byte
}

// usualBlocks is how many a day has at a period of 30 s.
const usualBlocks = 4

// byteBases are the bases of every block whose values are small whole numbers.
var byteBases = (*[Lanes]float64)(slices.Repeat([]float64{-1}, Lanes))

// head is what the directory says of a block.
type head struct {
	lanes       uint64
	first, last int64 // the times of its readings
	at, size    int64 // in the page
	checksum    uint32

	// Of a block of rows. Row i begins at start + i × width.
	rows         int
	start, width int64
	scale
	count, sum, least, greatest list
	largeBases                  bool // their sum may be rounded
	// A value is a whole number of units of so many decimal places. Without their signs, no value has more than
	// largest, and all of a lane's no more than total.
	places         int
	largest, total float64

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
	p.sources = unique.Make(string(p.data[:size-len(r.B)]))
	p.periods, p.steps, p.numbered = r.List(p.Len()), r.List(p.Len()), r.List(p.Len())
	p.blocks = buffers.Sized(p.headRoom[:0], r.Int(len(r.B)/16))
	next := at.Directory
	for i := range p.blocks {
		p.readHead(&r, i, size)
		p.blocks[i].at, next = next, next+p.blocks[i].size
	}
	if p.numbers = r.B; r.Err() != nil || p.Len() == 0 || p.first != at.First || p.Source(p.Len()-1) != at.Last || next != at.Size {
		return codec.ErrMalformed
	}
	p.joinBlocks()
	return nil
}

// joinBlocks sets whole, if there are several blocks that are alike. Most of a long range's days lie within one bucket.
func (p *Page) joinBlocks() {
	if len(p.blocks) < 2 {
		return
	}
	whole := p.blocks[0]
	whole.total = 0
	var count, sum, least, greatest, next row
	for i := range p.blocks {
		h := &p.blocks[i]
		if h.loose != nil || h.scale != whole.scale || h.width != whole.width || (h.start-whole.start)%h.width != 0 {
			return
		}
		for _, list := range [...]struct {
			from *list
			to   *row
		}{{&h.count, &count}, {&h.sum, &sum}} {
			list.from.widen(&next, p.data)
			for lane := range eachLane(h.lanes) {
				if list.to[lane] += next[lane]; list.to[lane] < 0 || next[lane] < 0 {
					return
				}
			}
		}
		for lane := range eachLane(h.lanes) {
			if height := h.least.get(p.data, lane); least[lane] == 0 || height < least[lane] {
				least[lane] = height
			}
			greatest[lane] = max(greatest[lane], h.greatest.get(p.data, lane))
		}
		whole.total += h.total
		whole.lanes, whole.first, whole.last = whole.lanes|h.lanes, min(whole.first, h.first), max(whole.last, h.last)
	}
	p.wholeData, whole.count = keepList(make([]byte, 0, 6*Lanes+overread), &count)
	p.wholeData, whole.sum = keepList(p.wholeData, &sum)
	p.wholeData, whole.least = keepList(p.wholeData, &least)
	p.wholeData, whole.greatest = keepList(p.wholeData, &greatest)
	p.whole, p.wholeData = whole, append(p.wholeData, make([]byte, overread)...)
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
	h.power, h.factor, h.base = exact.Power(h.places), float64(r.Uvarint()), new([Lanes]float64)
	if h.start > h.first || h.start < p.day-tileRows*model.Day || h.last >= h.start+int64(h.rows)*h.width {
		r.Fail()
	}
	bases := r.List(p.Len())
	for lane := range p.Len() {
		h.base[lane] = float64(bases.At(lane))
		h.largeBases = h.largeBases || math.Abs(h.base[lane]) >= 1<<53/Lanes
	}
	if slices.Equal(h.base[:p.Len()], byteBases[:p.Len()]) {
		h.base = byteBases
	} else if i > 0 && p.blocks[i-1].base != nil && *p.blocks[i-1].base == *h.base {
		h.base = p.blocks[i-1].base
	}
	h.count, h.sum = readList(r, p.Len(), size), readList(r, p.Len(), size)
	h.least, h.greatest = readList(r, p.Len(), size), readList(r, p.Len(), size)
	if r.Err() != nil {
		return
	}
	for lane := range eachLane(h.lanes) {
		h.largest = max(h.largest, (math.Abs(h.base[lane])+float64(h.greatest.get(p.data, lane)))*h.factor)
	}
	h.total = h.largest * float64(h.rows)
}

// Bytes returns the memory that the directory holds.
func (p *Page) Bytes() int {
	n := int(unsafe.Sizeof(*p)) + cap(p.data) + cap(p.wholeData) + 4*cap(p.machines)
	if len(p.blocks) > usualBlocks {
		n += int(unsafe.Sizeof(head{})) * cap(p.blocks)
	}
	for i := range p.blocks {
		h := &p.blocks[i]
		if n += int(unsafe.Sizeof(looseLane{})) * cap(h.loose); h.base != nil && h.base != byteBases &&
			(i == 0 || h.base != p.blocks[i-1].base) {
			n += int(unsafe.Sizeof(*h.base))
		}
	}
	return n
}

// Prefetch asks for what a scan looks at first, which is more if it cuts the page's day.
func (p *Page) Prefetch(cut bool) {
	size := unsafe.Offsetof(p.headRoom)
	if cut {
		size = unsafe.Offsetof(p.first)
	}
	vector.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(p)), size))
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
			least, greatest = min(least, h.value(lane, h.least.get(p.data, lane), 1)), max(greatest, h.value(lane, h.greatest.get(p.data, lane), 1))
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
