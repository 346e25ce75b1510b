package vector

import (
	"encoding/binary"
	"math/bits"
)

// A packed gap is a little-endian word that is not 0: the distance from the gap before, above gapBits for its length.
const gapBits = 12

// GapsAtOnce is the most gaps that UnpackGaps takes.
const GapsAtOnce = 48

// UnpackGaps sets dst to the packed gaps that follow an index, up to a word of 0 or the first that ends after a limit.
// It returns their number and their length. The rest of dst is spoilt. The index and the limit are below 2³⁰.
func UnpackGaps(dst *[GapsAtOnce]Span, packed []byte, end, limit int32) (n int, length int32) {
	words := min(len(packed)/4, GapsAtOnce)
	if hasWide && words > 0 {
		return gapsKernel(dst, &packed[0], words, end, limit)
	}
	for ; n < words; n++ {
		word := binary.LittleEndian.Uint32(packed[4*n:])
		from, size := end+int32(word>>gapBits), int32(word&(1<<gapBits-1))
		if end = from + size; word == 0 || end > limit {
			break
		}
		dst[n], length = Span{from, end}, length+size
	}
	return n, length
}

// Bins are of one width, and follow each other from a beginning. Index i lasts from i to i+1 times the unit.
type Bins struct{ Unit, Begin, Width int64 }

// LongestBins is how far bins may reach, so that no rounding moves an index to another.
const LongestBins = 1 << 46

// AddLengths adds to the sum of each bin the spans that lie in it. It moves the others to the front, and returns them.
// No span is empty, or reaches outside the bins.
func (b Bins) AddLengths(sums []int64, spans []Span) (others []Span) {
	width := float64(b.Width)
	scale, first, last := float64(b.Unit)/width, (0.5-float64(b.Begin))/width, (-0.5-float64(b.Begin))/width
	others = spans[:0]
	if !hasWide {
		for _, s := range spans {
			bin := int(float64(s.From)*scale + first)
			if bin == int(float64(s.To)*scale+last) {
				sums[bin] += int64(s.To - s.From)
			} else {
				others = append(others, s)
			}
		}
		return others
	}
	var terms [64]term
	for len(spans) > 0 {
		n := min(len(spans), len(terms))
		left := binsKernel(&terms, &spans[0], n, scale, first, last)
		addTerms(sums, terms[:(n+7)&^7])
		for ; left != 0; left &= left - 1 {
			others = append(others, spans[bits.TrailingZeros64(left)])
		}
		spans = spans[n:]
	}
	return others
}

// term is a number to add, above 32 bits for the index of its sum.
type term uint64

func (t term) addTo(sums []int64) { sums[uint32(t)] += int64(t >> 32) }

// addTerms adds a multiple of eight. It loads those before it stores one, so that no load waits for a store's address.
func addTerms(sums []int64, terms []term) {
	for i := 0; i+8 <= len(terms); i += 8 {
		t := terms[i : i+8]
		a, b, c, d, e, f, g, h := t[0], t[1], t[2], t[3], t[4], t[5], t[6], t[7]
		a.addTo(sums)
		b.addTo(sums)
		c.addTo(sums)
		d.addTo(sums)
		e.addTo(sums)
		f.addTo(sums)
		g.addTo(sums)
		h.addTo(sums)
	}
}
