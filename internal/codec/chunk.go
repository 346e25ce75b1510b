package codec

import "math/bits"

// The fields of chunk k's row. Each takes one load.

func (c *column) form(k int) (width uint, dense bool) {
	form := uint(bitsAt(c.b, uint(k)*c.row)) & (1<<formBits - 1)
	return form >> 1, form&1 != 0
}

func (c *column) value(k int, field uint) int64 {
	return c.base + int64(bitsAt(c.b, uint(k)*c.row+formBits+c.offsetBits+field*c.valueBits)&c.valueMask)
}

func (c *column) last(k int) int64  { return c.value(k, 0) }
func (c *column) least(k int) int64 { return c.value(k, 1) }
func (c *column) top(k int) int64   { return c.value(k, 2) }

// start returns where chunk k begins, in bits.
func (c *column) start(k int) uint {
	if k == 0 {
		return c.data
	}
	return c.data + uint(bitsAt(c.b, uint(k-1)*c.row+formBits)&c.offsetMask)*8
}

// before returns the integer before chunk k. The first integer counts as unchanged.
func (c *column) before(k int) int64 {
	if k == 0 {
		return c.first
	}
	return c.last(k - 1)
}

// totalBefore returns the sum of the integers in the chunks before k.
func (c *column) totalBefore(k int) int64 {
	if k == 0 {
		return 0
	}
	return c.base*int64(min(k*chunkLen, c.n)) + int64(bitsAt(c.b, uint(k-1)*c.row+formBits+c.offsetBits+3*c.valueBits)&c.total)
}

// expand writes out the integers of chunk k, and returns their number.
func (c *column) expand(k int, out *[chunkLen]int64) int {
	n, at := min(c.n-k*chunkLen, chunkLen), c.start(k)
	width, dense := c.form(k)
	b, mask := c.b, lowBits(width)
	if dense {
		least := c.least(k)
		for i := 0; i < n && i <= chunkLen-4; i, at = i+4, at+4*width {
			v0, v1, v2, v3 := fourAt(b, at, width, mask)
			out[i], out[i+1], out[i+2], out[i+3] = least+v0, least+v1, least+v2, least+v3
		}
		return n
	}
	clear(out[:])
	changed := [2]uint64{word(b, at>>3), word(b, at>>3+8)}
	at += chunkLen
	for half, m := range changed {
		for ; m != 0; m &= m - 1 {
			out[uint(half<<6+bits.TrailingZeros64(m))%chunkLen] = unzigzag(bitsAt(b, at)&mask + 1)
			at += width
		}
	}
	v := c.before(k)
	for i, d := range out {
		v += d
		out[i] = v
	}
	return n
}

// changes returns the sum of the changes at the positions in m, whose sizes begin at bit at, and
// their sum weighted by position.
func changes(b []byte, m uint64, at, width uint) (moved, weighted int64) {
	mask := lowBits(width)
	if uint(bits.OnesCount64(m))*width <= maxWidth {
		for sizes := bitsAt(b, at); m != 0; m, sizes = m&(m-1), sizes>>(width&63) {
			d := unzigzag(sizes&mask + 1)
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

// sumPacked returns the sum of n packed numbers. It takes as many from each load as that holds.
func sumPacked(b []byte, at, width uint, n int) (sum int64) {
	mask := lowBits(width)
	if width <= maxWidth/4 {
		for ; n >= 4; n, at = n-4, at+4*width {
			w := bitsAt(b, at)
			pairs := w&(mask|mask<<(2*width&63)) + w>>(width&63)&(mask|mask<<(2*width&63))
			sum += int64(pairs&lowBits(2*width) + pairs>>(2*width&63))
		}
	}
	for ; n > 0; n, at = n-1, at+width {
		sum += int64(bitsAt(b, at) & mask)
	}
	return sum
}

// chunkRoom is scratch space for one chunk. Its length spares bounds checks.
type chunkRoom [2 * chunkLen]struct{ value, offset int64 }

// prefixes sets each total to the sum of the integers before its cut. The cuts rise.
func (c *column) prefixes(cuts []int, totals []int64, room *chunkRoom) {
	for i := 0; i < len(cuts); {
		k := int(uint(cuts[i]) / chunkLen)
		end, j := min(k*chunkLen+chunkLen, c.n), i+1
		for j < len(cuts) && cuts[j] < end {
			j++
		}
		switch {
		case cuts[i] == c.n:
			totals[i] = c.totalBefore((c.n + chunkLen - 1) / chunkLen)
			j = i + 1
		case j-i <= 2:
			totals[i] = c.prefix(cuts[i])
			j = i + 1
		default:
			c.chunkPrefixes(k, cuts[i:j], totals[i:j], room)
		}
		i = j
	}
}

// chunkPrefixes serves many cuts in one chunk. After r changes the running total is a straight
// line, value times position plus offset, so a cut only has to count the changes before it.
func (c *column) chunkPrefixes(k int, cuts []int, totals []int64, room *chunkRoom) {
	b, at, total := c.b, c.start(k), c.totalBefore(k)
	width, dense := c.form(k)
	mask := lowBits(width)
	totals = totals[:len(cuts)]
	if dense {
		least, sum := c.least(k), int64(0)
		room[0].offset = 0
		for j, n := uint8(0), uint8(cuts[len(cuts)-1]%chunkLen); j < n; j, at = j+4, at+4*width {
			v0, v1, v2, v3 := fourAt(b, at, width, mask)
			room[j+1].offset, room[j+2].offset, room[j+3].offset = sum+v0, sum+v0+v1, sum+v0+v1+v2
			sum += v0 + v1 + v2 + v3
			room[j+4].offset = sum
		}
		for i, cut := range cuts {
			j := uint(cut) % chunkLen
			totals[i] = total + least*int64(j) + room[j].offset
		}
		return
	}
	changed := [2]uint64{word(b, at>>3), word(b, at>>3+8)}
	at += chunkLen
	value, r := c.before(k), uint8(0)
	room[0].value, room[0].offset = value, total
	for half, m := range changed {
		for ; m != 0; m, at = m&(m-1), at+width {
			d := unzigzag(bitsAt(b, at)&mask + 1)
			value, total, r = value+d, total-d*int64(half<<6+bits.TrailingZeros64(m)), r+1
			room[r].value, room[r].offset = value, total
		}
	}
	passed := [2]int{0, bits.OnesCount64(changed[0])}
	for i, cut := range cuts {
		j := uint(cut) % chunkLen
		line := &room[uint8(passed[j>>6]+bits.OnesCount64(changed[j>>6]&lowBits(j)))]
		totals[i] = line.value*int64(j) + line.offset
	}
}

// prefix returns the sum of the integers before index i. It works from the nearer end of i's chunk.
func (c *column) prefix(i int) int64 {
	k, j := int(uint(i)/chunkLen), uint(i)%chunkLen
	if j == 0 {
		return c.totalBefore(k)
	}
	at := c.start(k)
	width, dense := c.form(k)
	if j < 64 {
		if dense {
			return c.totalBefore(k) + c.least(k)*int64(j) + sumPacked(c.b, at, width, int(j))
		}
		// A change of d at position p adds d to each of the j-p integers from there on.
		moved, weighted := changes(c.b, word(c.b, at>>3)&lowBits(j), at+chunkLen, width)
		return c.totalBefore(k) + (c.before(k)+moved)*int64(j) - weighted
	}
	rest := min(c.n-k*chunkLen, chunkLen) - int(j)
	if dense {
		return c.totalBefore(k+1) - c.least(k)*int64(rest) - sumPacked(c.b, at+j*width, width, rest)
	}
	m := word(c.b, at>>3+8)
	skipped := bits.OnesCount64(word(c.b, at>>3)) + bits.OnesCount64(m&lowBits(j))
	_, weighted := changes(c.b, m>>(j&63), at+chunkLen+uint(skipped)*width, width)
	return c.totalBefore(k+1) - c.last(k)*int64(rest) + weighted
}

// at returns integer i.
func (c *column) at(i int) int64 {
	k, j := i/chunkLen, uint(i%chunkLen)
	at := c.start(k)
	width, dense := c.form(k)
	if dense {
		return c.least(k) + int64(bitsAt(c.b, at+j*width)&lowBits(width))
	}
	low := word(c.b, at>>3)
	if j < 64 {
		moved, _ := changes(c.b, low<<(63-j), at+chunkLen, width)
		return c.before(k) + moved
	}
	m := word(c.b, at>>3+8)
	skipped := bits.OnesCount64(low) + bits.OnesCount64(m<<(127-j))
	moved, _ := changes(c.b, m>>(j-63), at+chunkLen+uint(skipped)*width, width)
	return c.last(k) - moved
}

// greatest returns the greatest of acc and sign times the integers from index i to j-1. It looks
// inside a chunk only where the range cuts it, and its row shows that it could matter.
func (c *column) greatest(acc, sign int64, i, j int) int64 {
	for ; i < j; i += chunkLen - i%chunkLen {
		k := i / chunkLen
		best := sign * c.value(k, uint(3+sign)/2)
		from, to := i%chunkLen, min(j-k*chunkLen, chunkLen)
		if best <= acc || from == 0 && (to == chunkLen || j == c.n) {
			acc = max(acc, best)
			continue
		}
		b, at := c.b, c.start(k)
		width, dense := c.form(k)
		mask := lowBits(width)
		if dense {
			least := c.least(k)
			for at += uint(from) * width; from < to; from, at = from+1, at+width {
				acc = max(acc, sign*(least+int64(bitsAt(b, at)&mask)))
			}
			continue
		}
		v := c.at(i)
		acc = max(acc, sign*v)
		changed := [2]uint64{word(b, at>>3), word(b, at>>3+8)}
		at += chunkLen
		for half, m := range changed {
			passed := m & (1<<uint(max(from+1-64*half, 0)) - 1)
			at += uint(bits.OnesCount64(passed)) * width
			for m = (m ^ passed) & (1<<uint(max(to-64*half, 0)) - 1); m != 0; m, at = m&(m-1), at+width {
				v += unzigzag(bitsAt(b, at)&mask + 1)
				acc = max(acc, sign*v)
			}
		}
	}
	return acc
}
