package codec

import "math/bits"

// unfolded is a chunk made ready for many cuts. After r changes the running total is a straight
// line, values[r] times the position plus offsets[r], so a cut only counts the changes before it.
// In a dense chunk every position counts as a change. The lengths spare bounds checks.
type unfolded struct {
	values, offsets [2 * chunkLen]int64
	changed         [4]uint64
	passed          [4]int
	slope           int64 // 0 if the offsets are the totals themselves, and else 1
}

// unfold prepares for total if totals is set, and otherwise for values.
func (u *unfolded) unfold(c *chunk, totals bool) {
	if c.dense {
		u.changed, u.passed, u.slope = [4]uint64{1<<64 - 1, 1<<64 - 1}, [4]int{0, 64, 128}, 0
		if !totals {
			unpack(u.values[1:c.n+1], c.b, c.at, c.width, c.ref)
			return
		}
		offsets, total := u.offsets[1:c.n+1], int64(0)
		unpack(offsets, c.b, c.at, c.width, c.ref)
		for i, v := range offsets {
			total += v
			offsets[i] = total
		}
		return
	}
	b, at, width, mask := c.b, c.at, c.width, lowBits(c.width)
	value, offset, r := c.ref, int64(0), uint8(0)
	u.values[0], u.slope = value, 1
	for half, m := range c.changed {
		for u.changed[half] = m; m != 0; m, at = m&(m-1), at+width {
			d := unzigzag(bitsAt(b, at)&mask + 1)
			value, offset, r = value+d, offset-d*int64(half<<6+bits.TrailingZeros64(m)), r+1
			u.values[r], u.offsets[r] = value, offset
		}
		u.passed[half+1] = int(r)
	}
}

// rank returns the number of changes before position j: the index of the value at j-1.
func (u *unfolded) rank(j uint8) uint8 {
	return uint8(u.passed[j>>6] + bits.OnesCount64(u.changed[j>>6]&lowBits(uint(j))))
}

// total returns the sum of the first j integers.
func (u *unfolded) total(j uint8) int64 {
	r := u.rank(j)
	return u.values[r]*u.slope*int64(j) + u.offsets[r]
}

// greatest returns the greatest of sign times the integers from i to j-1.
func (u *unfolded) greatest(sign int64, i, j uint) int64 {
	r, last := u.rank(uint8(i+1)), u.rank(uint8(j))
	// Most small buckets hold three values or fewer, and take no branch that is hard to predict.
	best := max(sign*u.values[r], sign*u.values[min(r+1, last)], sign*u.values[last])
	for r += 2; r < last; r++ {
		best = max(best, sign*u.values[r])
	}
	return best
}
