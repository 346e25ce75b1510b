package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// A column of values begins with a byte that holds its number of decimal places, or rawPlaces.
const (
	rawPlaces = 15     // the values are not short decimals, and are kept as they are
	hasFactor = 1 << 4 // a common factor of the integers follows
)

var powers = [16]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1}

var intPool = sync.Pool{New: func() any { return new([]int64) }}

// scale turns a column's integers back into values, with one rounding.
type scale struct{ factor, power float64 }

func (s scale) apply(v float64) float64 {
	if s.power == 1 {
		return v * s.factor
	}
	return v * s.factor / s.power
}

func (s scale) applyAll(dst []float64, ints []int64) { vector.Unscale(dst, ints, s.factor, s.power) }

func readScale(r *Reader) (s scale, raw bool) {
	form := r.Byte()
	s = scale{1, powers[form&15]}
	if form&hasFactor != 0 {
		s.factor = float64(r.Uvarint())
	}
	return s, form == rawPlaces
}

// decimal returns v as an integer with the fewest decimal places from places on, or rawPlaces.
func decimal(v float64, places int) (int64, int) {
	for ; places < rawPlaces; places++ {
		if i, ok := vector.Scaled(v, powers[places&15]); ok {
			return i, places
		}
	}
	return 0, rawPlaces
}

// MaxPlaces is the most decimal places with which values are kept as integers.
const MaxPlaces = rawPlaces - 1

// ToInts scales all values alike, and divides out their common factor, so that each comes back bit for bit as
// its integer times factor, divided by 10^places. It returns more than MaxPlaces if it cannot.
func ToInts(ints []int64, values []float64) (places int, factor int64) {
	ints = ints[:len(values)]
	for {
		done := vector.ScaleAll(ints, values, powers[places&15])
		if done == len(values) {
			break
		}
		if _, places = decimal(values[done], places+1); places == rawPlaces {
			return rawPlaces, 1
		}
	}
	return places, takeFactor(ints)
}

// takeFactor divides the integers by their greatest common divisor, and returns it.
func takeFactor(ints []int64) int64 {
	var g, prev int64
	for _, v := range ints {
		if v == prev {
			continue
		}
		for prev = v; g != 0; {
			v, g = g, v%g
		}
		if g = max(v, -v); g == 1 {
			return 1
		}
		if g&(g-1) == 0 { // as for sizes in bytes. Only the lowest bit of the others can matter now
			return takeTwos(ints)
		}
	}
	if g == 0 {
		return 1
	}
	for i, v := range ints {
		ints[i] = int64(float64(v) / float64(g)) // exact, and quicker than dividing integers
	}
	return g
}

// takeTwos divides integers, which are not all 0, by the greatest power of two that they share, and returns it.
func takeTwos(ints []int64) int64 {
	var union int64
	rest := ints
	for ; len(rest) >= 4; rest = rest[4:] {
		union |= rest[0] | rest[1] | rest[2] | rest[3]
	}
	for _, v := range rest {
		union |= v
	}
	shift := bits.TrailingZeros64(uint64(union)) & 63
	for ; len(ints) >= 4; ints = ints[4:] {
		ints[0], ints[1], ints[2], ints[3] = ints[0]>>shift, ints[1]>>shift, ints[2]>>shift, ints[3]>>shift
	}
	for i := range ints {
		ints[i] >>= shift
	}
	return 1 << shift
}

// Extremes widens least and top to cover some finite values.
func Extremes(values []float64, least, top float64) (float64, float64) {
	low, high := vector.Extremes(values)
	return min(least, low), max(top, high)
}

// AppendValues packs values so that they come back bit for bit. Their number is not recorded.
func AppendValues(dst []byte, values []float64) []byte {
	switch len(values) {
	case 0:
		return dst
	case 1:
		if v, places := decimal(values[0], 0); places != rawPlaces {
			return binary.AppendVarint(append(dst, byte(places)), v)
		}
		return appendRaw(dst, values)
	}
	room := intPool.Get().(*[]int64)
	defer intPool.Put(room)
	*room = buffers.Sized(*room, len(values))
	switch places, factor := ToInts(*room, values); {
	case places == rawPlaces:
		return appendRaw(dst, values)
	case factor > 1:
		return appendInts(binary.AppendUvarint(append(dst, byte(places|hasFactor)), uint64(factor)), *room)
	default:
		return appendInts(append(dst, byte(places)), *room)
	}
}

// appendRaw writes, for every eight values, a byte that marks those that differ from the one
// before, and then their bits.
func appendRaw(dst []byte, values []float64) []byte {
	dst = append(dst, rawPlaces)
	var prev uint64
	for group := range slices.Chunk(values, 8) {
		marks := len(dst)
		dst = append(dst, 0)
		for i, v := range group {
			if b := math.Float64bits(v); b != prev {
				dst[marks] |= 1 << i
				dst, prev = binary.LittleEndian.AppendUint64(dst, b), b
			}
		}
	}
	return dst
}

// Values appends the n values that AppendValues wrote.
func (r *Reader) Values(dst []float64, n int) []float64 {
	if n <= 0 {
		return dst
	}
	s, raw := readScale(r)
	if raw {
		return r.raw(dst, n)
	}
	if n == 1 {
		return append(dst, s.apply(float64(r.Varint())))
	}
	return readChunks(dst, r, n, func(c *chunk, out []float64, room *chunkRoom) int64 { return c.values(out, room, s) })
}

// raw appends n values that appendRaw wrote, after its first byte.
func (r *Reader) raw(dst []float64, n int) []float64 {
	var v float64
	for ; n > 0 && !r.failed; n -= 8 {
		marks, size := r.Byte(), min(n, 8)
		b := r.Bytes(8 * bits.OnesCount8(marks&uint8(1<<size-1)))
		dst = slices.Grow(dst, size)[:len(dst)+size]
		out := dst[len(dst)-size:]
		if len(b) == 8*8 {
			all, words := (*[8]float64)(out), (*[8 * 8]byte)(b)
			for i := range all {
				all[i] = math.Float64frombits(binary.LittleEndian.Uint64(words[8*i:]))
			}
			v = out[7]
			continue
		}
		for i := range size {
			if marks>>i&1 != 0 && len(b) >= 8 {
				v, b = math.Float64frombits(binary.LittleEndian.Uint64(b)), b[8:]
			}
			out[i] = v
		}
	}
	return dst
}
