package codec

import (
	"math"
	"math/bits"
)

const (
	// Integers below shortDigits stand for short decimals, which add up as those integers do.
	shortDigits = 1 << 51
	// MostTotal is more than the size of any of [Reader.Totals].
	MostTotal = 1 << 56
)

// Totals reads the n values that AppendSamples wrote, which are numbered from first on, without laying them out.
// It sets the total of those before each of some rising numbers, in units of some decimal place. It fails unless the
// values are short decimals, and leaves the reader anywhere among them.
func (r *Reader) Totals(dst []int64, before []int, first, n int) (places int, ok bool) {
	form, factor := r.Byte(), int64(1)
	if form == rawPlaces {
		return 0, false
	}
	if form&hasFactor != 0 {
		factor = int64(r.Uvarint())
	}
	var size float64 // at least that of each integer
	switch {
	case n == 1:
		only := r.Varint()
		for i, k := range before {
			dst[i], size = only*int64(k-first), math.Abs(float64(only))
		}
	case form&rises != 0:
		size = r.totalRises(dst, before, first, n)
	default:
		size = r.totalChunks(dst, before, first, n)
	}
	for i := 0; i < len(before) && factor != 1; i++ {
		dst[i] *= factor
	}
	size *= float64(factor)
	return int(form & 15), size < shortDigits && size*float64(n) < MostTotal
}

func (r *Reader) totalRises(dst []int64, before []int, first, n int) (size float64) {
	room := intPool.Get().(*[]int64)
	defer intPool.Put(room)
	*room = readChunks(append((*room)[:0], int64(r.Uvarint())), r, n-1, (*chunk).integers)
	var v, total int64
	at := 0
	for i, k := range before {
		for ; at < min(k-first, len(*room)); at++ {
			v += (*room)[at]
			total += v
		}
		dst[i] = total
	}
	return float64(v)
}

func (r *Reader) totalChunks(dst []int64, before []int, first, n int) (size float64) {
	var w chunkWalk
	var total int64
	for prev := r.Varint(); ; first, n = first+chunkLen, n-chunkLen {
		w.parse(r.B, 0, min(n, chunkLen), prev)
		w.passed, w.sum = 0, 0
		r.Bytes(w.end())
		size = max(size, math.Abs(float64(w.ref))+chunkLen*float64(lowBits(w.width)+1))
		for ; len(before) > 0 && (before[0] <= first+w.n || n == w.n); dst, before = dst[1:], before[1:] {
			dst[0] = total + w.total(before[0]-first)
		}
		if len(before) == 0 {
			return size
		}
		total += w.total(w.n)
		if prev = w.ref; w.dense {
			prev += int64(bitsAt(w.b, w.at-w.width) & lowBits(w.width))
		}
	}
}

// chunkWalk uses up a chunk. Of a sparse one, ref is the integer that it has reached.
type chunkWalk struct {
	chunk
	passed int
	// sum is that of a dense one's numbers, or of each change of a sparse one times minus its position.
	sum int64
}

// total returns that of the first n integers, which must be no fewer than last time.
func (w *chunkWalk) total(n int) int64 {
	b, at, width, mask, ref, sum := w.b, w.at, w.width&63, lowBits(w.width), w.ref, w.sum
	if w.dense {
		left := n - w.passed
		for ; left >= 4 && width <= maxWidth/4; left, at = left-4, at+4*width {
			four := bitsAt(b, at)
			sum += int64(four&mask + four>>width&mask + four>>width>>width&mask + four>>width>>width>>width&mask)
		}
		for ; left > 0; left, at = left-1, at+width {
			sum += int64(bitsAt(b, at) & mask)
		}
	}
	for half := 0; half < len(w.changed) && !w.dense; half++ {
		changed := w.changed[half] & (1<<uint(max(n-64*half, 0)) - 1)
		for w.changed[half] &^= changed; changed != 0; changed, at = changed&(changed-1), at+width {
			change := unzigzag(bitsAt(b, at)&mask + 1)
			ref, sum = ref+change, sum-change*int64(64*half+bits.TrailingZeros64(changed))
		}
	}
	w.at, w.ref, w.sum, w.passed = at, ref, sum, n
	return sum + ref*int64(n)
}
