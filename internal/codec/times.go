package codec

import (
	"encoding/binary"
	"slices"
	"sort"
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
	*room = sized(*room, len(times))
	step := (times[len(times)-1] - first + int64(len(times)-1)/2) / int64(len(times)-1)
	for i, t := range times {
		(*room)[i] = t - first - int64(i)*step
	}
	if packed, ok := appendColumn(binary.AppendVarint(append(dst, 0), step), *room); ok {
		return packed
	}
	dst = append(dst, 1)
	for _, t := range times[1:] {
		dst = binary.AppendVarint(dst, t)
	}
	return dst
}

// clock gives the times of uneven readings, from times if that is set, and otherwise as they are packed.
type clock struct {
	times       []int64
	first, step int64
	offsets     column
}

func (c *clock) read(r *Reader, n int) {
	c.times, c.first = nil, r.Varint()
	if n > 1 && r.Byte() == 0 {
		c.step = r.Varint()
		c.offsets.read(r, n)
		return
	}
	for c.times = []int64{c.first}; len(c.times) < n && !r.failed; {
		c.times = append(c.times, r.Varint())
	}
}

func (c *clock) decode(dst []int64) []int64 {
	if c.times != nil {
		return append(dst, c.times...)
	}
	begin := len(dst)
	dst = decode(dst, &c.offsets)
	for i := range dst[begin:] {
		dst[begin+i] += c.first + int64(i)*c.step
	}
	return dst
}

func (c *clock) at(i int) int64 {
	if c.times != nil {
		return c.times[i]
	}
	return c.first + int64(i)*c.step + c.offsets.at(i)
}

// search returns the index of the first of n times that is not before t. It is at least low.
func (c *clock) search(t int64, low, n int) int {
	if c.times != nil {
		for ; low < n && c.times[low] < t; low++ {
			if low+8 < n && c.times[low+8] < t {
				i, _ := slices.BinarySearch(c.times[low:], t)
				return low + i
			}
		}
		return low
	}
	if low == n {
		return n
	}
	// The schedule is nearly always right to within one reading.
	guess := min(max(int((t-c.first)/max(c.step, 1)), low), n-1)
	if c.at(guess) >= t {
		if n = guess; guess == low || c.at(guess-1) < t {
			return guess
		}
	} else if low = max(low, guess+1); low == n || c.at(low) >= t {
		return low
	}
	return low + sort.Search(n-low, func(i int) bool { return c.at(low+i) >= t })
}

// Times appends the n times that AppendTimes wrote.
func (r *Reader) Times(dst []int64, n int) []int64 {
	if n <= 0 {
		return dst
	}
	var c clock
	if c.read(r, n); r.failed {
		return dst
	}
	return c.decode(dst)
}

// DecodeTimes appends the n times at the front of b, and returns the bytes after them.
func DecodeTimes(dst []int64, b []byte, n int) (times []int64, rest []byte, err error) {
	r := Reader{B: b}
	times = r.Times(dst, n)
	return times, r.B, r.Err()
}
