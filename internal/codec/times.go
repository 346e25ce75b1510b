package codec

import (
	"encoding/binary"
	"slices"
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
	offsets := slices.Grow((*room)[:0], len(times))
	*room = offsets
	step := (times[len(times)-1] - first + int64(len(times)-1)/2) / int64(len(times)-1)
	for i, t := range times {
		offset := t - first - int64(i)*step
		if offset < -maxInt || offset >= maxInt {
			return appendWildTimes(dst, times[1:])
		}
		offsets = append(offsets, offset)
	}
	return appendInts(binary.AppendVarint(append(dst, 0), step), offsets)
}

// appendWildTimes writes times that no real source has, so that the receiver can refuse them by name.
func appendWildTimes(dst []byte, times []int64) []byte {
	dst = append(dst, 1)
	for _, t := range times {
		dst = binary.AppendVarint(dst, t)
	}
	return dst
}

// Times appends the n times that AppendTimes wrote. One byte can hold 128 of them.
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
	dst = readInts(dst, r, n)
	for i := range dst[begin:] {
		dst[begin+i] += first + int64(i)*step
	}
	return dst
}

// DecodeTimes appends the n times at the front of b, and returns the bytes after them.
func DecodeTimes(dst []int64, b []byte, n int) (times []int64, rest []byte, err error) {
	r := Reader{B: b}
	times = r.Times(dst, n)
	return times, r.B, r.Err()
}
