package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// chunkLen is the number of integers in a full chunk: about an hour at a period of 30 s.
const chunkLen = 128

// The ways to pack a chunk. The encoder takes the smallest.
const (
	modeSame   = iota // every value equals the one before the chunk; nothing follows
	modeList          // the positions of the changes, then their sizes
	modeMask          // a bit for each position that changes, then the sizes
	modeOffset        // every value, less the least
)

// chunk is a parsed chunk. Its summary lets a scan pass over it without unpacking.
type chunk struct {
	n                     int
	mode, width           uint8
	prev                  int64 // the value before the chunk
	last, sum, least, top int64
	changes               [2]uint64 // in modeList and modeMask, a bit for each position that changes
	data                  int       // where the packed numbers begin
}

// appendChunk packs up to chunkLen integers of at most 53 bits.
func appendChunk(dst []byte, prev int64, v []int64) []byte {
	var (
		sizes    [chunkLen + 1]uint64
		changes  [2]uint64
		count    uint
		sum      int64
		before   = prev
		lo, high = v[0], v[0]
	)
	for i, x := range v {
		z := zigzag(x - before)
		changed := (z | -z) >> 63
		sizes[count%(chunkLen+1)] = z - 1
		count += uint(changed)
		changes[i>>6&1] |= changed << (i & 63)
		sum, lo, high, before = sum+x, min(lo, x), max(high, x), x
	}
	if count == 0 {
		return append(dst, modeSame)
	}
	var union uint64
	for _, z := range sizes[:count] {
		union |= z
	}
	mode, width, where := modeMask, bits.Len64(union), (len(v)+7)/8
	if int(count)+1 < where {
		mode, where = modeList, int(count)+1
	}
	if span := bits.Len64(uint64(high - lo)); span*len(v) <= 8*where+width*int(count) {
		mode, width = modeOffset, span
	}
	dst = append(dst, byte(width<<2|mode))
	dst = binary.AppendVarint(dst, before-prev)
	dst = binary.AppendVarint(dst, lo-prev)
	dst = binary.AppendUvarint(dst, uint64(high-lo))
	dst = binary.AppendUvarint(dst, uint64(sum-lo*int64(len(v))))
	switch mode {
	case modeOffset:
		for i, x := range v {
			sizes[i] = uint64(x - lo)
		}
		count = uint(len(v))
	case modeList:
		dst = append(dst, byte(count))
		for half, m := range changes {
			for ; m != 0; m &= m - 1 {
				dst = append(dst, byte(half<<6+bits.TrailingZeros64(m)))
			}
		}
	case modeMask:
		end := len(dst) + where
		dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, changes[0]), changes[1])[:end]
	}
	return appendPacked(dst, sizes[:count], uint(width))
}

func appendPacked(dst []byte, v []uint64, width uint) []byte {
	end := len(dst) + (len(v)*int(width)+7)/8
	var pending uint64
	var used uint
	for _, x := range v {
		pending |= x << (used & 63)
		if used += width; used >= 64 {
			dst = binary.LittleEndian.AppendUint64(dst, pending)
			used -= 64
			pending = x >> ((width - used) & 63)
		}
	}
	return binary.LittleEndian.AppendUint64(dst, pending)[:end]
}

// next parses the chunk of n integers at b[at:], which follows c, and returns where it ends.
func (c *chunk) next(b []byte, at, n int) int {
	if at >= len(b) {
		return len(b) + 1
	}
	prev := c.last
	c.n, c.prev, c.mode, c.width = n, prev, b[at]&3, b[at]>>2
	if c.mode == modeSame {
		c.sum, c.least, c.top, c.changes = prev*int64(n), prev, prev, [2]uint64{}
		return at + 1
	}
	last, at := uvarint(b, at+1)
	least, at := uvarint(b, at)
	span, at := uvarint(b, at)
	sum, at := uvarint(b, at)
	c.last, c.least = prev+unzigzag(last), prev+unzigzag(least)
	c.top, c.sum = c.least+int64(span), c.least*int64(n)+int64(sum)
	count := n
	switch c.mode {
	case modeList:
		count, c.changes = int(word(b, at)&0xff), [2]uint64{}
		for _, p := range b[min(at+1, len(b)):min(at+1+count, len(b))] {
			c.changes[p>>6&1] |= 1 << (p & 63)
		}
		at += 1 + count
	case modeMask:
		c.changes = [2]uint64{word(b, at), word(b, at+8)}
		if n < chunkLen {
			c.changes = c.changesBefore(n)
		}
		count = bits.OnesCount64(c.changes[0]) + bits.OnesCount64(c.changes[1])
		at += (n + 7) / 8
	}
	c.data = at
	return at + (count*int(c.width)+7)/8
}

func (c *chunk) changesBefore(k int) [2]uint64 {
	return [2]uint64{c.changes[0] & (1<<uint(k) - 1), c.changes[1] & (1<<uint(max(k-64, 0)) - 1)}
}

// expand writes out the chunk's values.
func (c *chunk) expand(b []byte, out *[chunkLen]int64) {
	bit, width := c.data*8, int(c.width)
	mask := uint64(1)<<c.width - 1
	if c.mode == modeOffset {
		for i := range out[:c.n] {
			out[i] = c.least + int64(word(b, bit>>3)>>(bit&7)&mask)
			bit += width
		}
		return
	}
	clear(out[:])
	for half, m := range c.changes {
		for ; m != 0; m &= m - 1 {
			out[(half<<6+bits.TrailingZeros64(m))%chunkLen] = unzigzag(word(b, bit>>3)>>(bit&7)&mask + 1)
			bit += width
		}
	}
	v := c.prev
	for i, d := range out[:c.n] {
		v += d
		out[i] = v
	}
}

// prefix returns the sum of the first k values, and the last of them. K must be at least 1.
func (c *chunk) prefix(b []byte, k int) (sum, last int64) {
	bit, width := c.data*8, int(c.width)
	mask := uint64(1)<<c.width - 1
	if c.mode == modeOffset {
		for range k {
			last = int64(word(b, bit>>3) >> (bit & 7) & mask)
			sum += last
			bit += width
		}
		return c.least*int64(k) + sum, c.least + last
	}
	// A change of d at position p adds d to each of the k-p values from there on.
	var moved, weighted int64
	for half, m := range c.changesBefore(k) {
		for ; m != 0; m &= m - 1 {
			d := unzigzag(word(b, bit>>3)>>(bit&7)&mask + 1)
			moved += d
			weighted += d * int64(half<<6+bits.TrailingZeros64(m))
			bit += width
		}
	}
	last = c.prev + moved
	return last*int64(k) - weighted, last
}

// appendInts packs integers of at most 53 bits: the first, then, if there are more, their chunks.
func appendInts(dst []byte, v []int64) []byte {
	prev := v[0]
	dst = binary.AppendVarint(dst, prev)
	if len(v) == 1 {
		return dst
	}
	for len(v) > 0 {
		n := min(len(v), chunkLen)
		dst = appendChunk(dst, prev, v[:n])
		prev, v = v[n-1], v[n:]
	}
	return dst
}

// readInts appends the n integers that appendInts wrote.
func readInts[T int64 | float64](dst []T, r *Reader, n int) []T {
	c := chunk{last: r.Varint()}
	if n == 1 {
		return append(dst, T(c.last))
	}
	if n > len(r.B)*chunkLen {
		r.Fail()
		return dst
	}
	dst = slices.Grow(dst, n)
	var values [chunkLen]int64
	at := 0
	for ; n > 0; n -= c.n {
		if at = c.next(r.B, at, min(n, chunkLen)); at > len(r.B) {
			break
		}
		c.expand(r.B, &values)
		out := dst[len(dst) : len(dst)+c.n]
		for i, v := range values[:c.n] {
			out[i] = T(v)
		}
		dst = dst[:len(dst)+c.n]
	}
	r.Bytes(at)
	return dst
}
