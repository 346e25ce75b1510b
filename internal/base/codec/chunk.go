package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

const (
	// chunkLen is the most integers in a chunk: an hour's at a period of 30 s.
	chunkLen = 128
	// Expansion is the most numbers that one encoded byte can hold.
	Expansion = chunkLen
)

// A chunk begins with a byte for its form, which has the width of its numbers in the low bits.
const (
	formSame   = 0      // every integer equals the one before the chunk; nothing follows
	formSparse = 1 << 6 // a bit for each position, set where the integer changes; then the changes
	formDense  = 2 << 6 // the least integer; then each one's distance from it
)

// appendChunk packs from 1 to chunkLen integers that follow prev, in the smallest form.
func appendChunk(dst []byte, prev int64, v []int64, sizes *[chunkLen]int64) []byte {
	changed := [2]uint64{vector.Changes(v[:min(len(v), 64)], prev)}
	if len(v) > 64 {
		changed[1] = vector.Changes(v[64:], v[63])
	}
	count := bits.OnesCount64(changed[0]) + bits.OnesCount64(changed[1])
	if count == 0 {
		return append(dst, formSame)
	}
	least, top := vector.Bounds(v)
	width := bits.Len64(uint64(top - least))
	// Narrow integers that change nearly everywhere are not worth trying sparse.
	if width > 1 && (count < len(v)*7/8 || width > 12) {
		union, before, n := int64(0), prev, uint(0)
		for half, m := range changed {
			for ; m != 0; m, n = m&(m-1), n+1 {
				x := v[half<<6+bits.TrailingZeros64(m)]
				size := int64(zigzag(x-before) - 1)
				sizes[n%chunkLen], union, before = size, union|size, x
			}
		}
		if narrow := bits.Len64(uint64(union)); len(v)+narrow*count < width*len(v) {
			end := len(dst) + 1 + (len(v)+7)/8
			dst = binary.LittleEndian.AppendUint64(append(dst, byte(formSparse|narrow)), changed[0])
			return appendBits(binary.LittleEndian.AppendUint64(dst, changed[1])[:end], sizes[:count], 0, uint(narrow))
		}
	}
	return appendBits(binary.AppendVarint(append(dst, byte(formDense|width)), least-prev), v, least, uint(width))
}

// chunk is a parsed chunk. One in which nothing changes is sparse, with no bit set.
type chunk struct {
	b       []byte
	at      uint // where the numbers begin, in bits
	n       int
	width   uint
	dense   bool
	ref     int64 // the integer before a sparse chunk, or the least of a dense one
	changed [2]uint64
}

// parse reads the chunk of n integers at b[at:].
func (c *chunk) parse(b []byte, at uint, n int, prev int64) {
	form := byte(word(b, at))
	c.b, c.n, c.width, c.dense, c.ref = b, n, uint(form&63), form&formDense != 0, prev
	switch at++; {
	case c.dense:
		least, end := uvarint(b, int(at))
		c.ref, at = prev+unzigzag(least), uint(end)
	case form == formSame:
		c.changed = [2]uint64{}
	default:
		c.changed[0] = word(b, at) & (1<<uint(n) - 1)
		c.changed[1] = word(b, at+8) & (1<<uint(max(n-64, 0)) - 1)
		at += uint(n+7) / 8
	}
	c.at = at * 8
}

// count returns how many numbers are packed in the chunk.
func (c *chunk) count() int {
	if c.dense {
		return c.n
	}
	return bits.OnesCount64(c.changed[0]) + bits.OnesCount64(c.changed[1])
}

// end returns the offset of the byte after the chunk.
func (c *chunk) end() int { return int(c.at+uint(c.count())*c.width+7) / 8 }

// chunkRoom is the memory in which chunks are decoded.
type chunkRoom struct {
	chunk  chunk
	ints   [1 + chunkLen + vector.RepeatRoom]int64
	floats [1 + chunkLen + vector.RepeatRoom]float64
}

var chunkRooms = sync.Pool{New: func() any { return new(chunkRoom) }}

// steps returns the integer before a sparse chunk, and then the one that each change leads to.
func (c *chunk) steps(room *chunkRoom) []int64 {
	steps := room.ints[:1+c.count()]
	unpack(steps[1:], c.b, c.at, c.width, 1)
	steps[0] = c.ref
	vector.Accumulate(steps[1:], c.ref, true)
	return steps
}

// repeat fills in a sparse chunk from its steps.
func repeat[T int64 | float64](c *chunk, out, steps []T) {
	vector.Repeat(out[:min(c.n, 64)], steps, c.changed[0])
	if c.n > 64 {
		vector.Repeat(out[64:c.n], steps[bits.OnesCount64(c.changed[0]):], c.changed[1])
	}
}

// integers sets out to the chunk's integers, and returns the last.
func (c *chunk) integers(out []int64, room *chunkRoom) int64 {
	if c.dense {
		unpack(out[:c.n], c.b, c.at, c.width, c.ref)
	} else {
		c.steps(room)
		repeat(c, out, room.ints[:])
	}
	return out[c.n-1]
}

// values sets out to the values of the chunk's integers, and returns the last integer. Each change is scaled once.
func (c *chunk) values(out []float64, room *chunkRoom, s scale) int64 {
	if c.dense {
		last := c.integers(room.ints[:], room)
		s.applyAll(out, room.ints[:c.n])
		return last
	}
	steps := c.steps(room)
	s.applyAll(room.floats[:], steps)
	repeat(c, out, room.floats[:])
	return steps[len(steps)-1]
}

// appendInts packs integers below [vector.MaxInt] in size: the first, then, if there are more, their chunks.
func appendInts(dst []byte, v []int64) []byte {
	prev := v[0]
	if dst = binary.AppendVarint(dst, prev); len(v) == 1 {
		return dst
	}
	var sizes [chunkLen]int64
	for some := range slices.Chunk(v, chunkLen) {
		dst, prev = appendChunk(dst, prev, some, &sizes), some[len(some)-1]
	}
	return dst
}

// readChunks appends the two or more numbers that appendInts wrote. Expand returns a chunk's last integer.
func readChunks[T any](dst []T, r *Reader, n int, expand func(*chunk, []T, *chunkRoom) int64) []T {
	prev := r.Varint()
	if n > len(r.B)*Expansion {
		r.Fail()
		return dst
	}
	begin := len(dst)
	dst = slices.Grow(dst, n)[:begin+n]
	room := chunkRooms.Get().(*chunkRoom)
	c := &room.chunk
	for out := dst[begin:]; len(out) > 0 && !r.failed; out = out[c.n:] {
		c.parse(r.B, 0, min(len(out), chunkLen), prev)
		prev = expand(c, out, room)
		r.Bytes(c.end())
	}
	c.b = nil
	chunkRooms.Put(room)
	return dst
}
