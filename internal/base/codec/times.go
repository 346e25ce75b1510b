package codec

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// AppendTimes packs times as their distances from an even schedule, so that jitter costs only its
// own bits and drift little. Their number is not recorded. Any integers come back exactly.
func AppendTimes(dst []byte, times []int64) []byte {
	if len(times) == 0 {
		return dst
	}
	first := times[0]
	dst = binary.AppendVarint(dst, first)
	if len(times) == 1 {
		return dst
	}
	room := intPool.Get().(*[]int64)
	defer intPool.Put(room)
	*room = buffers.Sized(*room, len(times))
	step := (times[len(times)-1] - first + int64(len(times)-1)/2) / int64(len(times)-1)
	var union uint64
	for i, t := range times {
		offset := t - first - int64(i)*step
		(*room)[i], union = offset, union|uint64(offset+vector.MaxInt)
	}
	if union < 2*vector.MaxInt {
		return appendInts(binary.AppendVarint(append(dst, 0), step), *room)
	}
	// No real source has such times, but the receiver should be able to name them.
	dst = append(dst, 1)
	for _, t := range times[1:] {
		dst = binary.AppendVarint(dst, t)
	}
	return dst
}

// Times appends the n times that AppendTimes wrote.
func (r *Reader) Times(dst []int64, n int) []int64 {
	if n <= 0 {
		return dst
	}
	first := r.Varint()
	if n == 1 || r.Byte() != 0 {
		for dst = append(dst, first); n > 1 && !r.failed; n-- {
			dst = append(dst, r.Varint())
		}
		return dst
	}
	step, begin := r.Varint(), len(dst)
	dst = readChunks(dst, r, n, (*chunk).integers)
	for i := range dst[begin:] {
		dst[begin+i] += first + int64(i)*step
	}
	return dst
}
