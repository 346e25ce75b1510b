package vector

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
)

// This file has the loops that turn values into small integers and back. Here NaN is allowed.

// MaxInt bounds the size of the integers that stand for values.
const MaxInt = 1 << 52

// Scaled returns v times a power of ten, if that is an integer which gives v back bit for bit.
func Scaled(v, power float64) (int64, bool) {
	i := int64(v)
	back := float64(i)
	if power != 1 {
		i = int64(math.RoundToEven(v * power))
		back = float64(i) / power
	}
	return i, math.Float64bits(back) == math.Float64bits(v) && uint64(i+MaxInt) < 2*MaxInt
}

// ScaleAll sets dst to the [Scaled] values, up to the first that has none, and returns how many that is.
func ScaleAll(dst []int64, v []float64, power float64) int {
	dst = dst[:len(v)]
	i := blocks(len(v))
	if i > 0 {
		i = scaleKernel(&dst[0], &v[0], i, power)
	}
	for ; i < len(v); i++ {
		x, ok := Scaled(v[i], power)
		if !ok {
			break
		}
		dst[i] = x
	}
	return i
}

// Bounds returns the least and the greatest of one or more integers.
func Bounds(v []int64) (least, greatest int64) {
	least, greatest = v[0], v[0]
	i := blocks(len(v))
	if i > 0 {
		least, greatest = boundsKernel(&v[0], i)
	}
	for _, x := range v[i:] {
		least, greatest = min(least, x), max(greatest, x)
	}
	return least, greatest
}

// Changes returns a bit for each of at most 64 integers that differs from the one before it.
func Changes(v []int64, before int64) (changed uint64) {
	i := blocks(len(v))
	if i > 0 {
		changed, before = changesKernel(&v[0], i, before), v[i-1]
	}
	for ; i < len(v); i++ {
		d := uint64(v[i] ^ before)
		changed, before = changed|(d|-d)>>63<<i, v[i]
	}
	return changed
}

// RepeatRoom is how many numbers Repeat may read beyond the last that it needs.
const RepeatRoom = 3

// Repeat undoes Changes. It fills at most 64 places with the first of some numbers, and goes on to the next
// number at each place whose bit is set.
func Repeat[T int64 | float64](dst, numbers []T, changed uint64) {
	i, next := blocks(len(dst)), 0
	if i > 0 {
		next = bits.OnesCount64(changed << (64 - i))
		_ = numbers[next+RepeatRoom]
		repeatKernel(unsafe.Pointer(&dst[0]), unsafe.Pointer(&numbers[0]), i, changed)
	}
	for ; i < len(dst); i++ {
		next += int(changed >> i & 1)
		dst[i] = numbers[next]
	}
}

// repeats has, for the bits of three places, which halves of four numbers go to them and to the place before.
//
//nolint:unused // the assembly reads it
var repeats = func() (table [8][8]int32) {
	for m := range table {
		for half := range 8 {
			table[m][half] = int32(2*bits.OnesCount(uint(m)&(1<<(half/2)-1)) + half%2)
		}
	}
	return table
}()

// Narrow sets dst to the low 32 bits of v × factor − base, and returns those of their sum.
func Narrow(dst []int32, v []int64, factor, base int64) (sum int32) {
	dst = dst[:len(v)]
	i := blocks(len(v))
	if i > 0 {
		sum = narrowKernel(&dst[0], &v[0], i, int32(factor), int32(base))
	}
	for ; i < len(v); i++ {
		dst[i] = int32(v[i]*factor - base)
		sum += dst[i]
	}
	return sum
}

// Pack sets dst to the low 0, 4, 8, 16 or 32 bits of each number less bias, lowest bits first.
func Pack(dst []byte, v []int32, bias int32, width int) {
	dst = dst[:(len(v)*width+7)/8]
	i := blocks(len(v))
	if i > 0 && width > 0 {
		packKernel(&dst[0], &v[0], i, width, bias)
	}
	for ; i < len(v); i++ {
		switch x := v[i] - bias; width {
		case 4:
			if i%2 == 0 {
				dst[i/2] = 0
			}
			dst[i/2] |= byte(x) & 15 << (i % 2 * 4)
		case 8:
			dst[i] = byte(x)
		case 16:
			binary.LittleEndian.PutUint16(dst[2*i:], uint16(x))
		case 32:
			binary.LittleEndian.PutUint32(dst[4*i:], uint32(x))
		}
	}
}

// Wider returns how many signed numbers need more than so many bits.
func Wider(v []int32, width int) (n int) {
	most := int32(1)<<(width-1) - 1
	i := blocks(len(v))
	if i > 0 {
		n = widerKernel(&v[0], i, most)
	}
	for _, x := range v[i:] {
		n += int(uint32(most-(x^x>>31)) >> 31)
	}
	return n
}
