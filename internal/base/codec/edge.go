package codec

import "math/bits"

// changes returns the sum of the changes at the positions in m, which are the chunk's from some
// number on, and their sum weighted by position.
func (c *chunk) changes(m uint64, first int) (moved, weighted int64) {
	b, width, mask := c.b, c.width, lowBits(c.width)
	for at := c.at + uint(first)*width; m != 0; m, at = m&(m-1), at+width {
		d := unzigzag(bitsAt(b, at)&mask + 1)
		moved, weighted = moved+d, weighted+d*int64(bits.TrailingZeros64(m))
	}
	return moved, weighted
}

// rank returns the number of changes before position j.
func (c *chunk) rank(j uint) int {
	return bits.OnesCount64(c.changed[0]&(1<<j-1)) + bits.OnesCount64(c.changed[1]&(1<<(max(j, 64)-64)-1))
}

// sumBefore returns the sum of the first j integers, of which there are under 64.
func (c *chunk) sumBefore(j uint) int64 {
	if c.dense {
		return c.ref*int64(j) + sumBits(c.b, c.at, c.width, int(j))
	}
	moved, weighted := c.changes(c.changed[0]&lowBits(j), 0)
	return (c.ref+moved)*int64(j) - weighted
}

// sumFrom returns the sum of the integers from j on, which is past 63. The last is given.
func (c *chunk) sumFrom(j uint, last int64) int64 {
	rest := c.n - int(j)
	if c.dense {
		return c.ref*int64(rest) + sumBits(c.b, c.at+j*c.width, c.width, rest)
	}
	_, weighted := c.changes(c.changed[1]>>(j-64), c.rank(j))
	return last*int64(rest) - weighted
}

// lastBefore returns the integer before position j, which is not 0.
func (c *chunk) lastBefore(j uint) int64 {
	if c.dense {
		return c.ref + int64(bitsAt(c.b, c.at+(j-1)*c.width)&lowBits(c.width))
	}
	moved, _ := climb(c.b, c.at, c.width, c.rank(j), 1)
	return c.ref + moved
}

// greatestBefore returns the greatest of sign times the first j integers.
func (c *chunk) greatestBefore(sign int64, j uint) int64 {
	if c.dense {
		return c.greatestDense(sign, 0, j)
	}
	_, best := climb(c.b, c.at, c.width, c.rank(j), sign)
	if c.changed[0]&1 == 0 {
		best = max(best, 0)
	}
	return sign*c.ref + best
}

// greatestFrom returns the greatest of sign times the integers from j on, the last of which is given.
func (c *chunk) greatestFrom(sign int64, j uint, last int64) int64 {
	if c.dense {
		return c.greatestDense(sign, j, uint(c.n))
	}
	// The value at j counts whether or not it is a change, so only later changes matter.
	passed := c.rank(j + 1)
	count := bits.OnesCount64(c.changed[0]) + bits.OnesCount64(c.changed[1]) - passed
	moved, best := climb(c.b, c.at+uint(passed)*c.width, c.width, count, sign)
	return sign*last - moved + max(best, 0)
}

func (c *chunk) greatestDense(sign int64, i, j uint) int64 {
	b, at, width, mask := c.b, c.at+i*c.width, c.width&63, lowBits(c.width)
	flip := uint64(sign >> 63) // turns the least into the greatest
	var best uint64
	for ; width <= maxWidth/4 && i+4 <= j; i, at = i+4, at+4*width {
		w0 := bitsAt(b, at) ^ flip
		w1 := w0 >> width
		w2 := w1 >> width
		best = max(best, w0&mask, w1&mask, w2&mask, w2>>width&mask)
	}
	for ; i < j; i, at = i+1, at+width {
		best = max(best, (bitsAt(b, at)^flip)&mask)
	}
	return sign * (c.ref + int64((best^flip)&mask))
}
