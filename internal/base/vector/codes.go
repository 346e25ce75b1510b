package vector

import (
	"encoding/binary"
	"math"
	"slices"
)

// MaxSpread is more than any figure times its power may lie above the base of its codes.
const MaxSpread = 1 << 51

// distance returns how far the whole number nearest to a figure times power lies above base.
func distance(figure, power, base float64) uint64 {
	return uint64(int64(math.RoundToEven(figure*power) - base))
}

// Whole tells whether the figures times power are whole numbers, to within some share of each. It also
// returns every bit that is set in any of their distances from base.
func Whole(figures []float64, power, base, noise float64) (union uint64, whole bool) {
	i := blocks(len(figures))
	if i > 0 {
		if union, whole = wholeKernel(&figures[0], i, power, base, noise); !whole {
			return 0, false
		}
	}
	for _, f := range figures[i:] {
		if x := float64(f * power); math.Abs(x-math.RoundToEven(x)) > math.Abs(x)*noise {
			return 0, false
		}
		union |= distance(f, power, base)
	}
	return union, true
}

// AppendCodes appends the distance of each figure that [Whole] accepted, without its lowest bits, in 1, 2 or 4 bytes.
func AppendCodes(codes []byte, figures []float64, power, base float64, shift, width int) []byte {
	const overwrite = 16
	at, size := len(codes), width*len(figures)
	codes = slices.Grow(codes, size+overwrite)
	out, i := codes[at:at+size+overwrite], blocks(len(figures))
	if i > 0 {
		codesKernel(&out[0], &figures[0], i, power, base, shift, width)
	}
	for ; i < len(figures); i++ {
		binary.LittleEndian.PutUint32(out[i*width:], uint32(distance(figures[i], power, base)>>(shift&63)))
	}
	return codes[:at+size]
}

// Below sets a bit for each value that is below a limit, and clears the others.
func Below(set []uint64, values []int32, limit int32) {
	clear(set)
	_ = set[:(len(values)+63)/64]
	i := blocks(len(values))
	if i > 0 {
		belowKernel(&set[0], &values[0], i, limit)
	}
	for ; i < len(values); i++ {
		set[i/64] |= uint64(int64(values[i])-int64(limit)) >> 63 << (i % 64)
	}
}

// AppendBeyond appends the values that lie above a bound, or with a sign of -1 below it. They may lie in dst's
// own memory, at or after its end.
func AppendBeyond(dst, values []float64, bound, sign float64) []float64 {
	n, i := len(dst), blocks(len(values))
	dst = slices.Grow(dst, len(values))[:n+len(values)]
	if i > 0 && hasWide {
		n += wideBeyondKernel(&dst[n], &values[0], i, bound*sign, sign)
	} else if i > 0 {
		n += beyondKernel(&dst[n], &values[0], i, bound*sign, sign)
	}
	for _, v := range values[i:] {
		if dst[n] = v; v*sign > bound*sign {
			n++
		}
	}
	return dst[:n]
}

// squeeze has, for each mask of four floats, the halves of those that are set.
//
//nolint:unused // the assembly reads it
var squeeze = func() (table [16][8]int32) {
	for m := range table {
		halves := table[m][:0]
		for i := range int32(4) {
			if m>>i&1 != 0 {
				halves = append(halves, 2*i, 2*i+1)
			}
		}
	}
	return table
}()
