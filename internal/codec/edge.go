package codec

import "math/bits"

// place is where an edge cuts a cell whose chunk begins at byte at.
type place struct {
	j, n uint8 // readings before the edge, and in the cell
	at   uint32
}

// smallChanges spares the loops below from decoding a narrow change.
var smallChanges = func() (table [256]int16) {
	for size := range table {
		table[size] = int16(unzigzag(uint64(size) + 1))
	}
	return table
}()

// fitsWord tells whether the sizes of the changes in m come in one load, and are in smallChanges.
func fitsWord(m uint64, width uint) bool {
	return width <= 8 && uint(bits.OnesCount64(m))*width <= maxWidth
}

// changes returns the sum of the changes at the positions in m, whose sizes begin at bit at, and
// their sum weighted by position.
func changes(b []byte, m uint64, at, width uint) (moved, weighted int64) {
	mask := lowBits(width)
	if fitsWord(m, width) {
		for sizes := bitsAt(b, at); m != 0; m, sizes = m&(m-1), sizes>>(width&63) {
			d := int64(smallChanges[uint8(sizes&mask)])
			moved, weighted = moved+d, weighted+d*int64(bits.TrailingZeros64(m))
		}
		return moved, weighted
	}
	for ; m != 0; m, at = m&(m-1), at+width {
		d := unzigzag(bitsAt(b, at)&mask + 1)
		moved, weighted = moved+d, weighted+d*int64(bits.TrailingZeros64(m))
	}
	return moved, weighted
}

// sizesAt returns the bit at which the sizes of a sparse chunk's changes begin.
func (p place) sizesAt() uint { return (uint(p.at) + 1 + (uint(p.n)+7)/8) * 8 }

// front returns the sum of the integers before a place, of which there are from 1 to 63, and the last of them.
func (p place) front(b []byte, prev int64) (sum, last int64) {
	form, j := uint(word(b, uint(p.at))), uint(p.j)
	if form&formSparse == 0 {
		return p.plainRange(b, 0, j, prev)
	}
	// A change of d at position p adds d to each of the j-p integers from there on.
	moved, weighted := changes(b, word(b, uint(p.at)+1)&lowBits(j), p.sizesAt(), form&63)
	return (prev+moved)*int64(j) - weighted, prev + moved
}

// back returns the sum of the integers from a place on, which is past 63 and before the end, and the one before them.
func (p place) back(b []byte, prev, last int64) (sum, before int64) {
	form, j, rest := uint(word(b, uint(p.at))), uint(p.j), uint(p.n-p.j)
	if form&formSparse == 0 {
		return p.plainRange(b, j, uint(p.n), prev)
	}
	high := word(b, uint(p.at)+9)
	passed := uint(bits.OnesCount64(word(b, uint(p.at)+1)) + bits.OnesCount64(high&lowBits(j)))
	moved, weighted := changes(b, high>>(j&63)&(2<<((rest-1)&63)-1), p.sizesAt()+passed*(form&63), form&63)
	return last*int64(rest) - weighted, last - moved
}

// plainRange returns the sum of integers i to j-1 of a chunk that is not sparse, and the one before the place.
func (p place) plainRange(b []byte, i, j uint, prev int64) (sum, before int64) {
	form := uint(word(b, uint(p.at)))
	if form&formDense == 0 {
		return prev * int64(j-i), prev
	}
	least, end := uvarint(b, int(p.at)+1)
	ref, at, width := prev+unzigzag(least), uint(end)*8, form&63
	return ref*int64(j-i) + sumBits(b, at+i*width, width, int(j-i)), ref + int64(bitsAt(b, at+uint(p.j-1)*width)&lowBits(width))
}

// greatestBefore returns the greatest of sign times the first j integers.
func (c *chunk) greatestBefore(sign int64, j uint) int64 {
	if c.dense {
		return c.greatestDense(sign, 0, j)
	}
	count := bits.OnesCount64(c.changed[0]&(1<<j-1)) + bits.OnesCount64(c.changed[1]&(1<<(max(j, 64)-64)-1))
	_, best := climb(c.b, c.at, c.width, count, sign, c.changed[0]&1 == 0)
	return sign*c.ref + best
}

// greatestFrom returns the greatest of sign times the integers from j on, the last of which is given.
func (c *chunk) greatestFrom(sign int64, j uint, last int64) int64 {
	if c.dense {
		return c.greatestDense(sign, j, uint(c.n))
	}
	// The value at j counts whether or not it is a change, so only later changes matter.
	count := bits.OnesCount64(c.changed[0]>>(j+1)) + bits.OnesCount64(c.changed[1]>>(max(j+1, 64)-64))
	passed := bits.OnesCount64(c.changed[0]) + bits.OnesCount64(c.changed[1]) - count
	moved, best := climb(c.b, c.at+uint(passed)*c.width, c.width, count, sign, true)
	return sign*last - moved + best
}

// climb follows count changes, each times sign. It returns their sum and the highest that this
// gets, the start included if asked.
func climb(b []byte, at, width uint, count int, sign int64, start bool) (moved, best int64) {
	if !start {
		best = -1 << 62
	}
	mask := lowBits(width)
	for ; width <= 7 && count > 0; count, at = count-8, at+8*width {
		for sizes, n := bitsAt(b, at), min(count, 8); n > 0; sizes, n = sizes>>(width&63), n-1 {
			moved += sign * int64(smallChanges[uint8(sizes&mask)])
			best = max(best, moved)
		}
	}
	for ; count > 0; count, at = count-1, at+width {
		moved += sign * unzigzag(bitsAt(b, at)&mask+1)
		best = max(best, moved)
	}
	return moved, best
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
