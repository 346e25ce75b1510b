package level

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// packing says how some consecutive figures of a column are kept, in memory or on their way to
// another node. Sums of whole numbers and of decimals lie close together, and take a byte or two.
//
//	width  places    a figure is
//	0                the float whose bits are base
//	1,2,4  0 to 6    (base + code × 2^shift) / 10^places
//	1      infinite  0 if its code is, and else the infinity whose bits are base
//	8                its own bits
type packing struct {
	base                 int64
	width, shift, places uint8
}

const (
	maxPlaces = 6
	infinite  = maxPlaces + 1
	// A sum of decimals is a decimal but for its rounding errors, which packing may drop up to this share.
	roundingNoise = 0x1p-45
)

var powersOfTen = [8]float64{1, 10, 100, 1e3, 1e4, 1e5, 1e6, 1}

// pack appends the codes of one or more figures.
func pack(codes []byte, figures []float64) ([]byte, packing) {
	low, high := vector.Extremes(figures)
	if low == high {
		return codes, packing{base: int64(math.Float64bits(low))}
	}
	if unbounded := low + high; math.IsInf(unbounded, 0) && (low == 0 || high == 0) {
		if zeros := appendInfinite(codes, figures, unbounded); zeros != nil {
			return zeros, packing{base: int64(math.Float64bits(unbounded)), width: 1, places: infinite}
		}
	}
	for places, power := range powersOfTen[:maxPlaces+1] {
		if max(-low, high)*power >= 1<<53 || (high-low)*power >= vector.MaxSpread {
			break
		}
		base := math.RoundToEven(low * power)
		if union, whole := vector.Whole(figures, power, base, roundingNoise); whole {
			p := packing{base: int64(base), shift: uint8(bits.TrailingZeros64(union) % 64), places: uint8(places)}
			if size := bits.Len64(union >> p.shift); size < 32 {
				p.width = 1 << bits.Len(uint(max(size-1, 0)/8))
				return vector.AppendCodes(codes, figures, power, base, int(p.shift), int(p.width)), p
			}
			break
		}
	}
	for _, f := range figures {
		codes = binary.LittleEndian.AppendUint64(codes, math.Float64bits(f))
	}
	return codes, packing{width: 8}
}

// appendInfinite returns nil unless each figure is 0 or an infinity.
func appendInfinite(codes []byte, figures []float64, infinity float64) []byte {
	for _, f := range figures {
		switch f {
		case 0:
			codes = append(codes, 0)
		case infinity:
			codes = append(codes, 1)
		default:
			return nil
		}
	}
	return codes
}

func (p *packing) constant() float64 { return math.Float64frombits(uint64(p.base)) }

// addTo adds the figures from some index on to dst.
func (p *packing) addTo(dst []float64, codes []byte, first int) {
	switch codes = codes[first*int(p.width):]; {
	case p.width == 0:
		if p.base != 0 {
			vector.Raise(dst, p.constant())
		}
	case p.width == 8:
		for i := range dst {
			dst[i] += math.Float64frombits(binary.LittleEndian.Uint64(codes[8*i:]))
		}
	case p.places == infinite:
		either := [2]float64{0, p.constant()}
		for i, code := range codes[:len(dst)] {
			dst[i] += either[code&1]
		}
	default:
		scale := vector.Scale{Base: float64(p.base), Unit: float64(uint64(1) << (p.shift & 63)), Divisor: powersOfTen[p.places&7]}
		vector.AddCodes(dst, codes, int(p.width), scale)
	}
}

// sum returns the sum of up to a thousand figures that are not kept as their own bits, given that of their codes.
func (p *packing) sum(codes uint64, n int) float64 {
	switch whole := float64(p.whole(codes, n)); {
	case p.width == 0:
		return p.constant() * float64(n)
	case p.places == 0:
		return whole
	case p.places != infinite:
		return whole / powersOfTen[p.places&7]
	case codes > 0:
		return p.constant()
	}
	return 0
}

// whole returns the sum of some figures times their power of ten, given that of their codes.
func (p *packing) whole(codes uint64, n int) int64 {
	return p.base*int64(n) + int64(codes<<(p.shift&63))
}

// sumRaw adds up figures that are kept as their own bits.
func sumRaw(raw []byte) (sum float64) {
	figure := func(raw []byte) float64 { return math.Float64frombits(binary.LittleEndian.Uint64(raw)) }
	for ; len(raw) >= 32; raw = raw[32:] { // in pairs, so that few additions wait for the last
		sum += (figure(raw) + figure(raw[8:])) + (figure(raw[16:]) + figure(raw[24:]))
	}
	for ; len(raw) >= 8; raw = raw[8:] {
		sum += figure(raw)
	}
	return sum
}
