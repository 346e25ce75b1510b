package codec

import (
	"encoding/binary"
	"math/bits"
)

// unfolded is a chunk made ready for many cuts. After r changes the running total is a straight
// line, values[r] times the position plus offsets[r], so a cut only needs the number of changes
// before it. In a dense chunk every position counts as a change. The lengths spare bounds checks.
type unfolded struct {
	values, offsets [256]int64
	ranks           [256]uint8 // the number of changes before each position
}

// runningCounts has, in byte k of each entry, the number of bits up to bit k of its index.
var runningCounts = func() (table [256]uint64) {
	for b := range table {
		for k := range 8 {
			table[b] |= uint64(bits.OnesCount8(uint8(b<<(7-k)))) << (8 * k)
		}
	}
	return table
}()

// unfold prepares for a chunk that follows prev: for total if totals is set, and else only for its values.
func (u *unfolded) unfold(c *chunk, prev int64, totals bool) {
	changed := c.changed
	if c.dense {
		changed = [2]uint64{1<<64 - 1, 1<<64 - 1}
	}
	half := u.rank(0, changed[0], 0)
	count := u.rank(64, changed[1], half)
	switch u.values[0] = prev; {
	case c.dense:
		unpack(u.values[1:c.n+1], c.b, c.at, c.width, c.ref)
		var total int64
		for r := uint8(1); totals && r <= uint8(c.n); r++ {
			total += u.values[r]
			u.offsets[r] = total - u.values[r]*int64(r)
		}
	case totals:
		unpack(u.values[1:count+1], c.b, c.at, c.width, 1)
		u.lines(0, changed[0], 0)
		u.lines(64, changed[1], uint8(half))
	default:
		sizes := u.values[1 : count+1]
		unpack(sizes, c.b, c.at, c.width, 1)
		for r, size := range sizes {
			prev += unzigzag(uint64(size))
			sizes[r] = prev
		}
	}
}

// rank sets the ranks after 64 positions, given the changes before them, and returns those in all.
func (u *unfolded) rank(first uint8, changed, passed uint64) uint64 {
	const everyByte = 0x0101010101010101
	out := (*[64]byte)(u.ranks[1+first&64:])
	for k := 0; k < 64; k, changed = k+8, changed>>8 {
		counts := runningCounts[uint8(changed)]
		binary.LittleEndian.PutUint64(out[k:k+8], passed*everyByte+counts)
		passed += counts >> 56
	}
	return passed
}

// lines turns the zigzagged changes in values, after the first r, into the lines that follow them.
func (u *unfolded) lines(first int, changed uint64, r uint8) {
	for value, offset := u.values[r], u.offsets[r]; changed != 0; changed &= changed - 1 {
		r++
		d := unzigzag(uint64(u.values[r]))
		value, offset = value+d, offset-d*int64(first+bits.TrailingZeros64(changed))
		u.values[r], u.offsets[r] = value, offset
	}
}

// last returns the integer before position j.
func (u *unfolded) last(j uint8) int64 { return u.values[u.ranks[j]] }

// total returns the sum of the first j integers.
func (u *unfolded) total(j uint8) int64 {
	r := u.ranks[j]
	return u.values[r]*int64(j) + u.offsets[r]
}

// greatest returns the greatest of sign times the integers from i to j-1.
func (u *unfolded) greatest(sign int64, i, j uint8) int64 {
	r, last := u.ranks[i+1], u.ranks[j]
	// Most small buckets hold three values or fewer, and take no branch that is hard to predict.
	best := max(sign*u.values[r], sign*u.values[min(r+1, last)], sign*u.values[last])
	for r += 2; r < last; r++ {
		best = max(best, sign*u.values[r])
	}
	return best
}
