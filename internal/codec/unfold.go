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

// unfold prepares for a chunk that follows prev.
func (u *unfolded) unfold(c *chunk, prev int64) {
	u.values[0] = prev
	if c.dense {
		u.rank([2]uint64{1<<64 - 1, 1<<64 - 1})
		unpack(u.values[1:c.n+1], c.b, c.at, c.width, c.ref)
		var total int64
		for r := uint8(1); r <= uint8(c.n); r++ {
			total += u.values[r]
			u.offsets[r] = total - u.values[r]*int64(r)
		}
		return
	}
	u.rank(c.changed)
	sizes := u.values[1 : int(u.ranks[chunkLen])+1]
	unpack(sizes, c.b, c.at, c.width, 1)
	value, offset, r := prev, int64(0), uint8(0)
	for half, m := range c.changed {
		for ; m != 0; m &= m - 1 {
			r++
			d := unzigzag(uint64(u.values[r]))
			value, offset = value+d, offset-d*int64(half<<6+bits.TrailingZeros64(m))
			u.values[r], u.offsets[r] = value, offset
		}
	}
}

func (u *unfolded) rank(changed [2]uint64) {
	const everyByte = 0x0101010101010101
	var counts uint64
	for half, m := range changed {
		for k := range 8 {
			counts, m = counts>>56*everyByte+runningCounts[uint8(m)], m>>8
			binary.LittleEndian.PutUint64(u.ranks[1+(64*half+8*k)&127:], counts)
		}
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
