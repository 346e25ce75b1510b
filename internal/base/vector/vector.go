// Package vector has loops over slices of numbers, in AVX2 where the processor has it. Each kernel
// takes whole blocks, and the portable loop beside it takes the rest, or all on other processors.
// The hottest loops over rows also have kernels in AVX-512.
// The results are the same bit for bit. No input may be NaN.
package vector

import (
	"encoding/binary"
	"math"
	"unsafe"
)

// Block is how many numbers a kernel takes at a time.
const Block = 8

// blocks returns how many of n numbers the kernels take.
func blocks(n int) int {
	if !accelerated {
		return 0
	}
	return n &^ (Block - 1)
}

// Add sets dst to a + b. It may be either of them.
func Add(dst, a, b []float64) {
	a, b = a[:len(dst)], b[:len(dst)]
	i := blocks(len(dst))
	if i > 0 {
		addKernel(&dst[0], &a[0], &b[0], i)
	}
	for ; i < len(dst); i++ {
		dst[i] = a[i] + b[i]
	}
}

// Divide sets dst to each of v divided by d. It may be v.
func Divide(dst, v []float64, d float64) {
	dst = dst[:len(v)]
	i := blocks(len(v))
	if i > 0 {
		divideKernel(&dst[0], &v[0], i, d)
	}
	for ; i < len(v); i++ {
		dst[i] = v[i] / d
	}
}

// Raise adds v to each of dst.
func Raise(dst []float64, v float64) {
	i := blocks(len(dst))
	if i > 0 {
		raiseKernel(&dst[0], i, v)
	}
	for ; i < len(dst); i++ {
		dst[i] += v
	}
}

// Extremes returns the least and the greatest of v: +Inf and -Inf if it is empty.
func Extremes(v []float64) (least, greatest float64) {
	if blocks(len(v)) > 0 {
		return extremesKernel(&v[0], len(v))
	}
	least, greatest = math.Inf(1), math.Inf(-1)
	for _, x := range v {
		least, greatest = min(least, x), max(greatest, x)
	}
	return least, greatest
}

// Split returns how many of v are at most pivot, the greatest of those or -Inf, and the least of the
// others or +Inf.
func Split(v []float64, pivot float64) (count int, below, above float64) {
	below, above = math.Inf(-1), math.Inf(1)
	i := blocks(len(v))
	if i > 0 && hasWide {
		count, below, above = wideSplitKernel(&v[0], i, pivot)
	} else if i > 0 {
		count, below, above = splitKernel(&v[0], i, pivot)
	}
	for _, x := range v[i:] {
		if x <= pivot {
			count, below = count+1, max(below, x)
		} else {
			above = min(above, x)
		}
	}
	return count, below, above
}

// Scale turns a code into the number (Base + code × Unit) / Divisor. Unit must be such that the
// product is exact whether or not it is fused with the sum.
type Scale struct{ Base, Unit, Divisor float64 }

// Code returns code i of some that are little-endian and 1, 2 or 4 bytes wide. One of 4 is below 2^31.
func Code(codes []byte, width, i int) uint32 {
	switch width {
	case 1:
		return uint32(codes[i])
	case 2:
		return uint32(binary.LittleEndian.Uint16(codes[2*i:]))
	}
	return binary.LittleEndian.Uint32(codes[4*i:]) & math.MaxInt32
}

// AddCodes adds to each of dst the number that its code stands for.
func AddCodes(dst []float64, codes []byte, width int, s Scale) {
	codes = codes[:len(dst)*width]
	if accelerated && hasWide && s.Divisor == 1 && len(dst) > 0 {
		wideCodesKernel(&dst[0], &codes[0], len(dst), width, s.Base, s.Unit)
		return
	}
	i := blocks(len(dst))
	if i > 0 {
		addCodesKernel(&dst[0], &codes[0], i, width, s.Base, s.Unit, s.Divisor)
	}
	for ; i < len(dst); i++ {
		dst[i] += (s.Base + float64(Code(codes, width, i))*s.Unit) / s.Divisor
	}
}

// SumCodes adds up at most 4,096 codes.
func SumCodes(codes []byte, width int) (sum uint64) {
	// The kernel reads whole vectors, and masks off what lies past the end.
	if accelerated && len(codes) > 0 && cap(codes)-len(codes) >= Overread {
		return sumCodesKernel(&codes[0], len(codes), width)
	}
	for i := range len(codes) >> (width >> 1) {
		sum += uint64(Code(codes, width, i))
	}
	return sum
}

// Overread is the room past the end of some codes with which SumCodes is quickest.
const Overread = 31

// PrefetchAt is [Prefetch] for one value, if there is one.
func PrefetchAt[T any](p *T) {
	if accelerated && p != nil {
		prefetchKernel(unsafe.Pointer(p), int(unsafe.Sizeof(*p)))
	}
}

// Prefetch asks the processor to bring a slice into its cache, and does not wait for it.
func Prefetch[T any](s []T) {
	if accelerated && len(s) > 0 {
		prefetchKernel(unsafe.Pointer(&s[0]), len(s)*int(unsafe.Sizeof(s[0])))
	}
}

// PrefetchEach is [Prefetch] for some bytes, and for those that lie so far behind each.
func PrefetchEach(at []*byte, behind int) {
	if accelerated && len(at) > 0 {
		prefetchEachKernel(&at[0], len(at), behind)
	}
}

// Memory is [Prefetch] for a package that imports none.
type Memory struct{}

// Prefetch asks for some bytes.
func (Memory) Prefetch(at unsafe.Pointer, bytes int) { Prefetch(unsafe.Slice((*byte)(at), bytes)) }
