package tile

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Blocks gives the bytes of the blocks of one page. They last until the next call.
type Blocks interface {
	Block(i int) ([]byte, error)
}

// block is a block of format 2. It is read and decoded, whole, only if its directory is not enough. It reuses its memory.
type block struct {
	*head
	page   *Page
	index  int
	source Blocks
	loaded bool
	err    error

	// Of a block of rows, which is a sheet. Room has an empty row before the first.
	room         [1 + blockRows]row
	phase, reach row
	jittering    uint64
	// coded is the offsets of all lanes that jitter. They are decoded when the first is needed.
	coded, plain []byte
	jitter       [Lanes][]int32
	known        uint64

	masks, packed []byte
	changes       [tileRows*Lanes + 32]int32

	// Of a loose block: the readings of one lane after another.
	looseTimes  []int64
	looseValues []float64

	single Readings
}

var spareBlocks = sync.Pool{New: func() any { return new(block) }}

func (b *block) open(p *Page, index int, source Blocks) {
	if b.source = source; b.page != p || b.index != index || b.err != nil {
		b.head, b.page, b.index, b.loaded, b.err = &p.blocks[index], p, index, false, nil
	}
}

// eachBlock visits, the newest first, the blocks that have some lanes in a span.
func (p *Page) eachBlock(source Blocks, lanes uint64, span model.Span, visit func(b *block, lanes uint64) error) error {
	b := spareBlocks.Get().(*block)
	defer spareBlocks.Put(b)
	for i := len(p.blocks) - 1; i >= 0; i-- {
		if h := &p.blocks[i]; h.lanes&lanes == 0 || h.span().Intersect(span).Empty() {
			continue
		}
		b.open(p, i, source)
		if err := visit(b, b.lanes&lanes); err != nil {
			return err
		}
	}
	return nil
}

// Verify checks a block's checksum.
func (p *Page) Verify(block int, body []byte) error {
	if codec.Checksum(body) != p.blocks[block].checksum {
		return codec.ErrChecksum
	}
	return nil
}

// load decodes the block, if it has not yet, and tells whether all is well.
func (b *block) load() bool {
	if !b.loaded {
		b.err = b.decode()
		b.loaded = true
	}
	return b.err == nil
}

func (b *block) decode() error {
	body, err := b.source.Block(b.index)
	if err == nil {
		err = b.page.Verify(b.index, body)
	}
	if err != nil {
		return err
	}
	r := &codec.Reader{B: body}
	if b.loose != nil {
		b.readLoose(r)
	} else {
		b.readRows(r)
		b.readTimes(r)
	}
	return r.Err()
}

func (b *block) readLoose(r *codec.Reader) {
	b.looseTimes, b.looseValues = b.looseTimes[:0], b.looseValues[:0]
	for _, l := range b.loose {
		at, free := len(b.looseTimes), b.first
		b.looseTimes, b.looseValues = r.Times(b.looseTimes, l.count), r.Values(b.looseValues, l.count)
		for _, time := range b.looseTimes[at:] {
			if time < free || time > b.last {
				r.Fail()
			}
			free = time + 1
		}
	}
}

// maskBytes returns the bytes of a mask, from one to another, that have the block's lanes.
func (h *head) maskBytes() (from, to int) {
	return bits.TrailingZeros64(h.lanes) / 8, (bits.Len64(h.lanes) + 7) / 8
}

// A change that does not fit the block's width is a patch. The writer counts so many bytes for each.
const patchSize = 6

func (b *block) readRows(r *codec.Reader) {
	width := readWidth(r)
	var before [blockRows/tileRows + 1]int // the changes before each tile
	n := b.readMasks(r, &before)
	codec.ReadCoded(r, &b.packed, packedSize(n, width))
	b.packed = append(b.packed, make([]byte, overread)...)
	patches, patched := r.Int(n), -1
	nextPatch := func() {
		if patches--; patches < 0 {
			patched = math.MaxInt
		} else {
			patched += 1 + r.Int(n)
		}
	}
	nextPatch()
	for tile := 0; tile*tileRows < b.rows; tile++ {
		first, begin, end := tile*tileRows, before[tile]&^1, before[tile+1]
		widen(b.changes[:end-begin], b.packed[packedSize(begin, width):], width, 0)
		for ; patched < end; nextPatch() {
			b.changes[patched-begin] = int32(r.Varint())
		}
		expand(b.room[first:1+min(first+tileRows, b.rows)], b.masks[8*first:], 8, b.changes[before[tile]-begin:])
	}
	// What the directory says of the block is used without a look at it, so it must be true.
	var found, told total
	found.AddRows(vector.Sum, b.room[:1+b.rows], b.lanes, nil)
	b.addAll(&told, Sum)
	for lane := range eachLane(b.lanes) {
		if patches >= 0 || found.Count[lane] != told.Count[lane] || found.Figure[lane] != told.Figure[lane] {
			r.Fail()
		}
	}
}

// readMasks sets the mask of each row, and returns the number of changes.
func (b *block) readMasks(r *codec.Reader, before *[blockRows/tileRows + 1]int) (changes int) {
	from, to := b.maskBytes()
	always := b.lanes
	if masked := r.Int(1) == 1; masked {
		always = 0
		codec.ReadCoded(r, &b.packed, b.rows*(to-from))
	} else {
		to = from
	}
	b.packed, b.masks = append(b.packed, make([]byte, 8)...), buffers.Sized(b.masks, 8*b.rows)
	packed, masks, lanes, shift := b.packed, b.masks, b.lanes, uint(8*from)%Lanes
	for tile := 1; len(masks) > 0; tile++ {
		for range min(len(masks)/8, tileRows) {
			mask := binary.LittleEndian.Uint64(packed)<<shift&lanes | always
			binary.LittleEndian.PutUint64(masks, mask)
			packed, masks, changes = packed[to-from:], masks[8:], changes+bits.OnesCount64(mask)
		}
		before[tile] = changes
	}
	return changes
}

func (b *block) readTimes(r *codec.Reader) {
	phases := r.List(bits.OnesCount64(b.lanes))
	for lane := range eachLane(b.lanes) {
		b.phase[lane], b.reach[lane] = int32(min(max(phases.At(b.rank(lane)), 0), b.width)), 0
	}
	b.jittering, b.known = r.Uvarint()&b.lanes, 0
	for lane := range eachLane(b.jittering) {
		b.reach[lane] = int32(1 + r.Int(int(b.width)))
	}
	b.coded = append(b.coded[:0], r.B...)
}

// offsetSize returns the bytes of each offset up to reach.
func offsetSize(reach int32) int { return 1 << bits.Len(uint(bits.Len32(uint32(reach))-1)/8) }

// offsetBytes returns the bytes of the offsets of the lanes before one.
func (b *block) offsetBytes(end int) (size int) {
	for lane := range eachLane(b.jittering & (1<<end - 1)) {
		size += b.rows * offsetSize(b.reach[lane])
	}
	return size
}

func (b *block) offsets(lane int) []int32 {
	if b.known == 0 {
		r := codec.Reader{B: b.coded}
		codec.ReadCoded(&r, &b.plain, b.offsetBytes(Lanes))
		b.err = cmp.Or(b.err, r.Err())
	}
	if b.known>>lane&1 == 0 {
		b.jitter[lane], b.known = buffers.Sized(b.jitter[lane], b.rows), b.known|1<<lane
		codes, size := b.plain[b.offsetBytes(lane):], offsetSize(b.reach[lane])
		for r := range b.jitter[lane] {
			b.jitter[lane][r] = int32(vector.Code(codes, size, r))
		}
	}
	return b.jitter[lane]
}

func (b *block) failure() error { return b.err }

func (b *block) scale(bases *[Lanes]int64, greatest *row) {
	b.bases.Unpack(bases[:b.page.Len()], 0)
	b.greatest.widen(greatest, b.page.data)
}

func (b *block) times(phase, reach *row) uint64 {
	if !b.load() {
		return 0
	}
	*phase, *reach = b.phase, b.reach
	return b.jittering
}

func (b *block) addAll(t *total, stat Stat) {
	b.count.widen(&t.Count, b.page.data)
	if stat.hasFigure() {
		[...]*list{Sum: &b.sum, Min: &b.least, Max: &b.greatest}[stat].widen(&t.Figure, b.page.data)
	}
}

// addBlocks is only called for sums and counts, since a walk that takes the one block whole takes all rows.
func (b *block) addBlocks(t *total, _ Stat, _ stretch) {
	var own total
	b.addAll(&own, Sum)
	for lane := range Lanes {
		t.Count[lane], t.Figure[lane] = t.Count[lane]+own.Count[lane], t.Figure[lane]+own.Figure[lane]
	}
}

func (b *block) heights(wanted int, _ stretch) (int, []row) {
	b.load()
	first := wanted - wanted%tileRows
	return first, b.room[1+first : 1+min(first+tileRows, b.rows)]
}

// eachRun visits the readings of some lanes, as runs that have only times and values, and last until visit returns.
func (b *block) eachRun(lanes uint64, columns []int16, visit func(column int, f *model.Fact)) {
	one := &b.single
	var run model.Fact
	for ; lanes != 0 && b.load(); lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes)
		one.Times, one.Values = one.Times[:0], one.Values[:0]
		b.appendLane(one, lane)
		for times, values := one.Times, one.Values; len(times) > 0; times, values = times[run.Len():], values[run.Len():] {
			run = firstRun(times, values)
			visit(int(columns[lane]), &run)
		}
	}
}

// firstRun returns the readings up to a change of their step. If those are few, it returns more, with their times.
func firstRun(times []int64, values []float64) model.Fact {
	const few, more = 8, 128
	n := min(2, len(times))
	for n < len(times) && times[n]-times[n-1] == times[1]-times[0] {
		n++
	}
	if n > few && times[1] > times[0] {
		return model.Fact{Time: times[0], Step: times[1] - times[0], Values: values[:n]}
	}
	n = min(more, len(times))
	return model.Fact{Time: times[0], Times: times[:n], Values: values[:n]}
}
