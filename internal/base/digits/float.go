package digits

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

// maxPoint is the most bits after the binary point that [PutFloat] spells by itself: those of a float from 0.5 up.
const maxPoint = 53

// decimalGrid is the coarsest grid of decimal places that is finer than the floats with some number of bits after
// the point. So neighbouring floats lie between one and ten of its units apart.
type decimalGrid struct {
	units uint64 // in 1, a power of ten
	// reach is half the distance between those floats, in units: the whole part, then 64 bits after the point.
	reach [2]uint64
	pad   uint64 // turns units into sixteen places
}

var grids = func() (table [maxPoint + 1]decimalGrid) {
	for point := range table {
		g := decimalGrid{units: 1, pad: tenTo8 * tenTo8}
		for g.units < 1<<point {
			g.units, g.pad = g.units*10, g.pad/10
		}
		g.reach[0], g.reach[1] = bits.Mul64(g.units, 1<<(63-point))
		table[point] = g
	}
	return table
}()

// nearest returns the shortest decimal, in units, that reads back as a fraction of 64 bits.
//
// The decimals that do so lie within reach of the fraction. That span is under ten units long, so it holds at most
// one multiple of ten, and any shorter text would be that one. Or else the closest unit wins, or the even of two.
func (g *decimalGrid) nearest(fraction uint64) uint64 {
	return g.nearestTo(bits.Mul64(fraction, g.units))
}

// nearestTo is nearest for so many units: the whole part, then 64 bits after the point.
func (g *decimalGrid) nearestTo(whole, part uint64) uint64 {
	_, carry := bits.Add64(part, g.reach[1], 0)
	_, borrow := bits.Sub64(part, g.reach[1], 0)
	below, top := whole-g.reach[0]-borrow, whole+g.reach[0]+carry // neither end of the span is a whole unit
	_, roundUp := bits.Add64(part, math.MaxInt64, whole&1)
	best := whole + roundUp
	if round := top - top%10; round > below {
		best = round
	}
	return best
}

// PutFloat writes the shortest text that reads back as f. As in JavaScript, that has an exponent only
// below 1e-6 and from 1e21. What JSON has no number for is the string "NaN", "Infinity" or "-Infinity".
func PutFloat(b []byte, at int, f float64) int {
	const bias, implicit = 1075, 1 << 52
	raw := math.Float64bits(f)
	point := bias - raw>>52 // bits after the point; a sign wraps this around
	if point == 0 || point > maxPoint {
		return putUnusual(b, at, f)
	}
	mantissa := raw%implicit + implicit
	if whole := int64(mantissa >> (point & 63)); whole < Small {
		at = PutSmall(b, at, whole)
	} else {
		at = PutInt(b, at, whole)
	}
	fraction := mantissa << ((64 - point) & 63)
	if fraction == 0 {
		return at
	}
	grid := &grids[point]
	places := grid.nearest(fraction) * grid.pad
	high, low := octet(uint32(places/tenTo8)), octet(uint32(places%tenTo8))
	text := (*[17]byte)(b[at:])
	text[0] = '.'
	binary.LittleEndian.PutUint64(text[1:], high|ascii)
	binary.LittleEndian.PutUint64(text[9:], low|ascii)
	last, end := low, at+len(text)
	if low == 0 {
		last, end = high, end-8
	}
	return end - bits.LeadingZeros64(last)/8 // without the trailing zeros
}

func putUnusual(b []byte, at int, f float64) int {
	format := byte('f')
	switch {
	case math.IsNaN(f):
		return at + copy(b[at:], `"NaN"`)
	case f > math.MaxFloat64:
		return at + copy(b[at:], `"Infinity"`)
	case f < -math.MaxFloat64:
		return at + copy(b[at:], `"-Infinity"`)
	case math.Signbit(f):
		b[at] = '-'
		return PutFloat(b, at+1, math.Abs(f))
	case f == 0:
		return putOctet(b, at, 0)
	case f < 1e-6 || f >= 1e21:
		format = 'e'
	case f < 1 && math.Float64bits(f)<<12 != 0: // below a power of two the floats lie closer
		return putSmall(b, at, math.Float64bits(f))
	}
	return len(strconv.AppendFloat(b[:at], f, format, -1, 64))
}

// fineGrid is a [decimalGrid] for floats from 1e-6 to 0.5. Its units in 1 are too many for a word, so it has only their fives.
type fineGrid struct {
	decimalGrid
	places int
}

// fineGrids go by the bits after the point, beyond maxPoint.
var fineGrids = func() (table [20]fineGrid) {
	for i := range table {
		g, point := fineGrid{decimalGrid{units: 1}, 0}, maxPoint+i
		for math.Pow10(g.places) < math.Ldexp(1, point) {
			g.units, g.places = g.units*5, g.places+1
		}
		g.reach[0], g.reach[1] = bits.Mul64(g.units, 1<<(63-point+g.places))
		table[i] = g
	}
	return table
}()

// putSmall writes such a float, given its bits. It has 17 digits at most after its zeros.
func putSmall(b []byte, at int, raw uint64) int {
	const bias, implicit = 1075, 1 << 52
	point := int(bias - raw>>52)
	grid := &fineGrids[point-maxPoint]
	high, low := bits.Mul64(raw%implicit+implicit, grid.units)
	shift := uint(point-grid.places) & 63
	places := grid.nearestTo(high<<(64-shift)|low>>shift, low<<(64-shift))
	binary.LittleEndian.PutUint64(b[at:], ascii-('0'-'.')<<8)
	at += 2 + grid.places - 17
	text := (*[17]byte)(b[at:])
	first, second := octet(uint32(places/tenTo8%tenTo8)), octet(uint32(places%tenTo8))
	text[0] = '0' + byte(places/(tenTo8*tenTo8))
	binary.LittleEndian.PutUint64(text[1:], first|ascii)
	binary.LittleEndian.PutUint64(text[9:], second|ascii)
	if second == 0 {
		return at + 9 - bits.LeadingZeros64(first)/8
	}
	return at + 17 - bits.LeadingZeros64(second)/8
}

// AppendFigures is [AppendInts] for [PutFloat].
func AppendFigures(b []byte, figures []float64) []byte {
	const longest, together = len("-0.0000012345678901234567,"), 256 // room for the longest only a few at a time
	for some := range slices.Chunk(figures, together) {
		at := len(b)
		b = Reserve(b, len(some)*longest+wideRoom)
		for len(some) > 0 {
			var bytes, taken int
			if hasWide {
				bytes, taken = wideFiguresKernel(&b[at], &some[0], len(some))
			} else if accelerated {
				bytes, taken = figuresKernel(&b[at], &some[0], len(some))
			}
			at, some = at+bytes, some[taken:]
			few := some[:min(len(some), betweenKernels)]
			for _, f := range few {
				at = PutFloat(b, at, f) + 1
				b[at-1] = ','
			}
			some = some[len(few):]
		}
		b = b[:at]
	}
	return b
}
