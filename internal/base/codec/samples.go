package codec

import (
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// rises, in the first byte of some samples, says that they are kept as the first and the rise to each further one.
const rises = 1 << 5

// AppendSamples is [AppendValues] for values that may be a counter's, whose rises are much alike.
func AppendSamples(dst []byte, values []float64) []byte {
	if !keepsRising(values) {
		return AppendValues(dst, values)
	}
	room := intPool.Get().(*[]int64)
	defer intPool.Put(room)
	ints := buffers.Sized(*room, len(values))
	*room = ints
	places, factor := ToInts(ints, values)
	if places == rawPlaces {
		return appendRaw(dst, values)
	}
	if factor > 1 {
		dst = binary.AppendUvarint(append(dst, byte(places|rises|hasFactor)), uint64(factor))
	} else {
		dst = append(dst, byte(places|rises))
	}
	for i := len(ints) - 1; i > 0; i-- {
		ints[i] -= ints[i-1]
	}
	return appendInts(binary.AppendUvarint(dst, uint64(ints[0])), ints[1:])
}

// keepsRising tells whether values are not negative, never fall, and mostly rise.
func keepsRising(values []float64) bool {
	rose, before := 0, 0.0
	for _, v := range values {
		if !(v >= before) {
			return false
		}
		if v > before {
			rose++
		}
		before = v
	}
	return rose > 2+len(values)*3/4
}

// Samples appends the n values that AppendSamples wrote.
func (r *Reader) Samples(dst []float64, n int) []float64 {
	if n < 3 || len(r.B) == 0 || r.B[0]&rises == 0 {
		return r.Values(dst, n)
	}
	s, _ := readScale(r)
	room := intPool.Get().(*[]int64)
	*room = readChunks(append((*room)[:0], int64(r.Uvarint())), r, n-1, (*chunk).integers)
	begin := len(dst)
	dst = slices.Grow(dst, len(*room))[:begin+len(*room)]
	vector.Accumulate(*room, 0, false)
	s.applyAll(dst[begin:], *room)
	intPool.Put(room)
	return dst
}
