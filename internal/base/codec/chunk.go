package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"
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

// summary describes the integers of a chunk.
type summary struct{ sum, least, top, last int64 }

// appendChunk packs from 1 to chunkLen integers that follow prev, in the smallest form.
func appendChunk(dst []byte, prev int64, v []int64) ([]byte, summary) {
	var changed [2]uint64
	s := summary{least: v[0], top: v[0], last: prev}
	for half := range (len(v) + 63) / 64 {
		changed[half] = s.scan(v[half*64 : min(half*64+64, len(v))])
	}
	count := bits.OnesCount64(changed[0]) + bits.OnesCount64(changed[1])
	if count == 0 {
		return append(dst, formSame), s
	}
	width := bits.Len64(uint64(s.top - s.least))
	// Narrow integers that change nearly everywhere are not worth trying sparse.
	if width > 1 && (count < len(v)*7/8 || width > 12) {
		var sizes [chunkLen]int64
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
			return appendBits(binary.LittleEndian.AppendUint64(dst, changed[1])[:end], sizes[:count], 0, uint(narrow)), s
		}
	}
	return appendBits(binary.AppendVarint(append(dst, byte(formDense|width)), s.least-prev), v, s.least, uint(width)), s
}

// scan adds up to 64 integers to the summary, and returns a bit for each that is a change.
func (s *summary) scan(v []int64) (changed uint64) {
	sum, least, top, last := s.sum, s.least, s.top, s.last
	for _, x := range v {
		d := uint64(x ^ last)
		changed = changed>>1 | (d|-d)&(1<<63)
		sum, least, top, last = sum+x, min(least, x), max(top, x), x
	}
	*s = summary{sum, least, top, last}
	return changed >> (64 - len(v))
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

// end returns the offset of the byte after the chunk.
func (c *chunk) end() int {
	n := c.n
	if !c.dense {
		n = bits.OnesCount64(c.changed[0]) + bits.OnesCount64(c.changed[1])
	}
	return int(c.at+uint(n)*c.width+7) / 8
}

// expand returns the chunk's integers, in room.
func (c *chunk) expand(room *[chunkLen]int64) []int64 {
	out := room[:c.n]
	if c.dense {
		unpack(out, c.b, c.at, c.width, c.ref)
		return out
	}
	clear(out)
	b, at, width, mask := c.b, c.at, c.width, lowBits(c.width)
	for half, m := range c.changed {
		for ; m != 0; m, at = m&(m-1), at+width {
			room[uint(half<<6+bits.TrailingZeros64(m))%chunkLen] = unzigzag(bitsAt(b, at)&mask + 1)
		}
	}
	v := c.ref
	for i, d := range out {
		v += d
		out[i] = v
	}
	return out
}

// appendInts packs integers below maxInt in size: the first, then, if there are more, their chunks.
func appendInts(dst []byte, v []int64) []byte {
	s := summary{last: v[0]}
	if dst = binary.AppendVarint(dst, v[0]); len(v) == 1 {
		return dst
	}
	for ; len(v) > 0; v = v[min(len(v), chunkLen):] {
		dst, s = appendChunk(dst, s.last, v[:min(len(v), chunkLen)])
	}
	return dst
}

// readInts appends the n integers that appendInts wrote.
func readInts[T int64 | float64](dst []T, r *Reader, n int) []T {
	prev := r.Varint()
	if n == 1 {
		return append(dst, T(prev))
	}
	if n > len(r.B)*Expansion {
		r.Fail()
		return dst
	}
	begin := len(dst)
	dst = slices.Grow(dst, n)[:begin+n]
	var room [chunkLen]int64
	var c chunk
	for out := dst[begin:]; len(out) > 0 && !r.failed; out = out[c.n:] {
		c.parse(r.B, 0, min(len(out), chunkLen), prev)
		for i, v := range c.expand(&room) {
			out[i], prev = T(v), v
		}
		r.Bytes(c.end())
	}
	return dst
}
