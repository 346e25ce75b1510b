package level

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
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
	// noise is the share by which a decimal times its power may miss a whole number.
	noise = 0x1p-51
	// listed stands for the places of sums that are no plain units. They follow one another in their own encoding.
	listed = 0xff
)

var powersOfTen = [8]float64{1, 10, 100, 1e3, 1e4, 1e5, 1e6, 1}

// pack appends the codes of one or more figures, which come back as they were.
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
		if union, whole := vector.Whole(figures, power, base, noise*float64(min(places, 1))); whole && (places == 0 || comeBack(figures, power)) {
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

func comeBack(figures []float64, power float64) bool {
	return !slices.ContainsFunc(figures, func(f float64) bool { return math.RoundToEven(f*power)/power != f })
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

// appendPacked appends the packing and the codes of some figures, for another node.
func appendPacked(b []byte, figures []float64) []byte {
	head := len(b)
	b, p := pack(append(b, make([]byte, 11)...), figures)
	binary.LittleEndian.PutUint64(b[head:], uint64(p.base))
	b[head+8], b[head+9], b[head+10] = p.width, p.shift, p.places
	return b
}

// readPacked undoes appendPacked, into as many zeros.
func readPacked(r *codec.Reader, zeros []float64) []float64 {
	p := packing{base: int64(r.Uint64()), width: r.Byte(), shift: r.Byte(), places: r.Byte()}
	if p.width > 8 || p.width&(p.width-1) != 0 {
		r.Fail()
	}
	if codes := r.Bytes(len(zeros) * int(p.width)); r.Err() == nil {
		p.addTo(zeros, codes, 0)
	}
	return zeros
}

// appendListed appends the sums from one index to another, each in its own encoding.
func appendListed(b []byte, sums *vector.Sums, from, to int) []byte {
	for i := from; i < to; i++ {
		b = sums.At(i).Append(b)
	}
	return b
}
