package tile

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Block is a block as a scan needs it in memory. It has been checked, and never changes.
type Block struct {
	// Of a block of rows.
	tiles    []tile // and one more, with only the checkpoint
	data     []byte // of the tiles, one after another
	width    uint8  // of a change, in bits
	wordBits uint8  // of a height, if the block is narrow; see words.go
	stride   int    // between the masks of two rows, which is 0 if every lane has a change in each
	// phases has where in its row each lane's readings lie, or for a lane that jitters the earliest.
	phases  row
	jitters []jitter
	offsets []byte
	// flips has, in order, where the lanes begin and cease to have readings.
	flips []flip

	// A scan's first look at the block then takes one trip to memory.
	jitterRoom [6]jitter
	tileRoom   [blockRows/tileRows + 1]tile

	// Of a loose block: the runs of each of its lanes, which have only times and values.
	runs [][]model.Fact
	// sums has that of each, once one was needed.
	sums    []exact.Sum
	sumOnce sync.Once

	bytes int
}

// tile is up to tileRows rows. Its bytes come in the order of these fields.
type tile struct {
	// The checkpoint: the row before the tile, and the sum and the count of the block's heights before it.
	row, sum, count         list
	masks, changes, patches uint32
	least, greatest         list
	// n is the number of changes, and skip 1 if the first of them belongs to the tile before.
	n, skip uint16
}

// A change that does not fit the block's width is a patch: two bytes of its index in the tile, and four of it.
const patchSize = 6

// jitter is a lane whose readings lie up to reach after its phase. It has an offset for each row.
type jitter struct {
	at    uint32
	reach int32
	lane  uint8
}

// offsetSize returns the bytes of each offset up to reach.
func offsetSize(reach int32) int { return 1 << bits.Len(uint(bits.Len32(uint32(reach))-1)/8) }

// offset returns how long after its lane's phase the reading of a row lies.
func (b *Block) offset(j *jitter, row int) int32 {
	switch offsets := b.offsets[j.at:]; {
	case j.reach < 1<<8:
		return int32(offsets[row])
	case j.reach < 1<<16:
		return int32(binary.LittleEndian.Uint16(offsets[2*row:]))
	default:
		return int32(binary.LittleEndian.Uint32(offsets[4*row:]) % (1 << 30))
	}
}

// jitterOf returns that of a lane, or nil.
func (b *Block) jitterOf(lane int) *jitter {
	for i := range b.jitters {
		if int(b.jitters[i].lane) == lane {
			return &b.jitters[i]
		}
	}
	return nil
}

// Bytes returns the memory that the block holds.
func (b *Block) Bytes() int { return b.bytes }

// Load checks a block as its file has it, and returns it ready for scans.
func (p *Page) Load(block int, body []byte) (*Block, error) {
	h := &p.blocks[block]
	if err := p.Verify(block, body); err != nil {
		return nil, err
	}
	r, b := &codec.Reader{B: body}, &Block{bytes: int(unsafe.Sizeof(Block{}))}
	if h.loose != nil {
		b.readLoose(r, h)
	} else {
		l := loaders.Get().(*loader)
		defer loaders.Put(l)
		l.readRows(r, p, h, b)
	}
	if r.Err() != nil || len(r.B) > 0 {
		return nil, codec.ErrMalformed
	}
	return b, nil
}

// Verify checks a block's checksum.
func (p *Page) Verify(block int, body []byte) error {
	if codec.Checksum(body) != p.blocks[block].checksum {
		return codec.ErrChecksum
	}
	return nil
}

func (b *Block) readLoose(r *codec.Reader, h *head) {
	b.runs = make([][]model.Fact, len(h.loose))
	var times []int64
	for i := range h.loose {
		n := h.loose[i].count
		times = r.Times(times[:0], n)
		values := r.Values(make([]float64, 0, n), n)
		if r.Err() != nil || n == 0 || times[0] < h.first || times[n-1] > h.last {
			r.Fail()
			return
		}
		breaks := 0
		for j := 1; j < n; j++ {
			if times[j] <= times[j-1] {
				r.Fail()
				return
			}
			if j > 1 && times[j]-times[j-1] != times[j-1]-times[j-2] {
				breaks++
			}
		}
		if breaks > n/32 {
			b.runs[i], b.bytes = []model.Fact{{Time: times[0], Times: slices.Clone(times), Values: values}}, b.bytes+8*n
		} else {
			b.runs[i] = evenRuns(times, values)
		}
		b.bytes += 8*n + cap(b.runs[i])*int(unsafe.Sizeof(model.Fact{})) + int(unsafe.Sizeof(b.runs)+unsafe.Sizeof(exact.Sum{}))
	}
}

// looseSum returns the sum of the readings in one of a loose block's lanes, by its rank.
func (b *Block) looseSum(rank int) exact.Sum {
	b.sumOnce.Do(func() {
		b.sums = make([]exact.Sum, len(b.runs))
		for i, runs := range b.runs {
			for j := range runs {
				b.sums[i] = b.sums[i].Add(exact.Total(runs[j].Values))
			}
		}
	})
	return b.sums[rank]
}

// evenRuns cuts readings wherever their step changes.
func evenRuns(times []int64, values []float64) (runs []model.Fact) {
	for len(times) > 0 {
		f, n := model.Fact{Time: times[0], Step: 1}, 1
		if len(times) > 1 {
			f.Step = times[1] - times[0]
		}
		for n < len(times) && times[n]-times[n-1] == f.Step {
			n++
		}
		f.Values = values[:n]
		runs, times, values = append(runs, f), times[n:], values[n:]
	}
	return runs
}

// loader is the memory in which a block of rows is checked and cut into tiles.
type loader struct {
	cursor
	masks, changes, data []byte
	patches              []patch
	flips                []flip
}

type patch struct{ index, change int32 }

var loaders = sync.Pool{New: func() any { return new(loader) }}

// maskBytes returns the bytes of a mask, from one to another, that have the block's lanes.
func (h *head) maskBytes() (from, to int) {
	return bits.TrailingZeros64(h.lanes) / 8, (bits.Len64(h.lanes) + 7) / 8
}

func (l *loader) readRows(r *codec.Reader, p *Page, h *head, b *Block) {
	b.width, b.stride = readWidth(r), 8*r.Int(1)
	masks, n := l.readMasks(r, h, b)
	changes := codec.ReadCoded(r, &l.changes, packedSize(n, b.width))
	l.patches = buffers.Sized(l.patches, r.Int(n))
	for i, index := 0, -1; i < len(l.patches); i++ {
		index += 1 + r.Int(n)
		if l.patches[i] = (patch{int32(index), int32(r.Varint())}); index >= n {
			r.Fail()
		}
	}
	b.readTimes(r, h)
	if r.Err() != nil || b.width == 0 {
		r.Fail()
		return
	}
	l.cutTiles(r, h, b, masks, changes)
	// What the directory says of the block is used without a look at it, so it must be true.
	for lanes := h.lanes; lanes != 0; lanes &= lanes - 1 {
		if lane := bits.TrailingZeros64(lanes); l.count[lane] != h.count.get(p.data, lane) || l.sum[lane] != h.sum.get(p.data, lane) {
			r.Fail()
		}
	}
	b.bytes += cap(b.data) + cap(b.offsets) + 2*cap(b.flips) + cap(b.jitters)*int(unsafe.Sizeof(jitter{}))
}

// readMasks returns the mask of each row, or the one of all, and the number of changes.
func (l *loader) readMasks(r *codec.Reader, h *head, b *Block) (masks []byte, changes int) {
	if b.stride == 0 {
		l.masks = binary.LittleEndian.AppendUint64(l.masks[:0], h.lanes)
		return l.masks, h.rows * bits.OnesCount64(h.lanes)
	}
	from, to := h.maskBytes()
	narrow := append(codec.ReadCoded(r, &l.changes, h.rows*(to-from)), make([]byte, 8)...)
	l.masks = buffers.Sized(l.masks, 8*h.rows)
	for i := range h.rows {
		mask := binary.LittleEndian.Uint64(narrow[i*(to-from):]) << (8 * from) & h.lanes
		binary.LittleEndian.PutUint64(l.masks[8*i:], mask)
		changes += bits.OnesCount64(mask)
	}
	return l.masks, changes
}

func (b *Block) readTimes(r *codec.Reader, h *head) {
	phases, size := r.List(bits.OnesCount64(h.lanes)), 0
	for i, lanes := 0, h.lanes; lanes != 0; i, lanes = i+1, lanes&(lanes-1) {
		b.phases[bits.TrailingZeros64(lanes)] = int32(min(max(phases.At(i), 0), h.width))
	}
	b.jitters = b.jitterRoom[:0]
	for lanes := r.Uvarint() & h.lanes; lanes != 0; lanes &= lanes - 1 {
		j := jitter{at: uint32(size), reach: int32(1 + r.Int(int(h.width))), lane: uint8(bits.TrailingZeros64(lanes))}
		b.jitters, size = append(b.jitters, j), size+h.rows*offsetSize(j.reach)
	}
	codec.ReadCoded(r, &b.offsets, size)
}

// cutTiles decodes every row once, to lay out the tiles with their checkpoints and extremes.
func (l *loader) cutTiles(r *codec.Reader, h *head, b *Block, masks, changes []byte) {
	b.tiles, l.block, l.head = b.tileRoom[:(h.rows+tileRows-1)/tileRows+1], b, h
	l.tally, l.rows[0], l.flips = tally{}, row{}, l.flips[:0]
	data, patches, first := l.data[:0], l.patches, 0
	var top int32
	for i := range b.tiles {
		t, rows := &b.tiles[i], l.rowsOf(i)
		data, t.row = keepList(data, &l.rows[0])
		data, t.sum = keepList(data, &l.sum)
		if data, t.count = keepList(data, &l.count); rows <= 0 {
			t.masks, t.greatest.at = uint32(len(data)), uint32(len(data))
			break
		}
		own := masks[i*tileRows*b.stride:][:max(rows*b.stride, 8)]
		if b.width == 4 {
			t.skip = uint16(first % 2)
		}
		begin, end := first-int(t.skip), first+changesIn(own, b.stride, rows)
		t.n, first = uint16(end-begin), end
		t.masks, data = uint32(len(data)), append(data, own...)
		t.changes, data = uint32(len(data)), append(data, changes[packedSize(begin, b.width):packedSize(end, b.width)]...)
		for t.patches = uint32(len(data)); len(patches) > 0 && int(patches[0].index) < end; patches = patches[1:] {
			data = binary.LittleEndian.AppendUint16(data, uint16(int(patches[0].index)-begin))
			data = binary.LittleEndian.AppendUint32(data, uint32(patches[0].change))
		}
		t.least.at, b.data = uint32(len(data)), append(data, make([]byte, overread)...)
		data = b.data[:len(data)]
		l.decode(t, rows)
		var least, greatest row
		raiseKeys(&least, l.rows[1:1+rows], -1, 0, 0)
		raiseKeys(&greatest, l.rows[1:1+rows], 1, 0, 0)
		for lane := range Lanes {
			if least[lane] = -least[lane]; uint32(greatest[lane]) > maxHeight || uint32(least[lane]) > maxHeight {
				r.Fail()
				return
			}
			top = max(top, greatest[lane])
		}
		data, t.least = keepList(data, &least)
		data, t.greatest = keepList(data, &greatest)
		l.flips = appendFlips(l.flips, l.rows[:1+rows], i*tileRows-1)
		l.pass(l.rows[1:2+rows], &b.phases, 0)
		l.rows[0] = l.rows[rows]
	}
	l.data, b.data = data, append(make([]byte, 0, len(data)+overread), data...)[:len(data)+overread]
	b.wordBits = wordBits(top, b.width)
	b.flips, l.block, l.head = slices.Clone(l.flips), nil, nil
}

// changesIn returns the number of changes in the first rows of some masks.
func changesIn(masks []byte, stride, rows int) (n int) {
	if stride == 0 {
		return rows * bits.OnesCount64(binary.LittleEndian.Uint64(masks))
	}
	if masks = masks[:8*rows]; accelerated && rows > 0 {
		return onesKernel(&masks[0], rows)
	}
	for ; len(masks) >= 8; masks = masks[8:] {
		n += bits.OnesCount64(binary.LittleEndian.Uint64(masks))
	}
	return n
}
