package exact

import (
	"math"
	"math/bits"
)

// Unit is the least that a [Sum] keeps in its words, rounded up.
const Unit = 5.4211e-34

// Scaled returns digits / 10^places × times / over, cut to a multiple of [Unit], and whether that is all of it. The quotient
// times / over must be below 2¹⁶.
func Scaled(digits int64, places int, times, over int64) (_ Sum, whole bool) {
	high, low := bits.Mul64(uint64(max(digits, -digits)), fives[MaxPlaces-places]<<(MaxPlaces-places))
	up, bottom := bits.Mul64(low, uint64(times))
	top, middle := bits.Mul64(high, uint64(times))
	middle, carry := bits.Add64(middle, up, 0)
	var s Sum
	left := middle
	if top+carry != 0 || middle >= uint64(over) {
		s.high, left = bits.Div64(top+carry, middle, uint64(over))
	}
	s.middle, left = bits.Div64(left, bottom, uint64(over))
	s.low, left = bits.Div64(left, 0, uint64(over))
	return s.signed(digits < 0), left == 0
}

// Scaler is [Scaled] for many digits with the same other arguments. It takes one division for each, where that takes three in a row.
type Scaler struct {
	// each is what a digit of 1 gives, and rest is how many parts in over are cut from that.
	each       Sum
	rest, over uint64
}

// NewScaler takes the arguments of [Scaled].
func NewScaler(places int, times, over int64) Scaler {
	each, _ := Scaled(1, places, times, over)
	// What was divided has 64 zeros for its lowest word, and the rest is less than over.
	return Scaler{each, -(each.low * uint64(over)), uint64(over)}
}

// AddTo adds what [Scaled] makes of some digits to a sum, and tells whether that is whole.
func (f *Scaler) AddTo(sum *Sum, digits int64) (whole bool) {
	size := uint64(max(digits, -digits))
	high, low := bits.Mul64(size, f.rest)
	more, left := bits.Div64(high, low, f.over)
	over, low := bits.Mul64(f.each.low, size)
	further, middle := bits.Mul64(f.each.middle, size)
	term := Sum{low: low, middle: middle, high: f.each.high * size}.plus(Sum{low: more, middle: over, high: further}).signed(digits < 0)
	sum.addWords(term.low, term.middle, term.high)
	return left == 0
}

// AddUnits adds so many times [Unit] in place, which must not be negative.
func (s *Sum) AddUnits(n int32) { s.addWords(uint64(n), 0, 0) }

// nearestWhole returns the whole number that is nearest to a value below 2⁵¹ in size.
func nearestWhole(v float64) int64 {
	const noFraction = 0x1.8p52
	return int64(math.Float64bits(float64(v)+noFraction) - math.Float64bits(noFraction))
}

// AllDigits sets the digits of as many values, and returns the places that they have in common, if all are short decimals.
// It also tells whether any is less than the one before.
func AllDigits(digits []int64, values []float64) (places int, falls, ok bool) {
	for {
		taken, falls := someDigits(digits, values, tens[places])
		if taken == len(values) {
			return places, falls, true
		}
		more, isShort := Places(values[taken])
		if !isShort || more <= places {
			return 0, false, false
		}
		places = more
	}
}

// someDigits stops at the first value that is no short decimal with the places of a power.
func someDigits(digits []int64, values []float64, power float64) (taken int, falls bool) {
	digits = digits[:len(values)]
	before, last, steps := math.NaN(), int64(-maxDigits), int64(0)
	for i, v := range values {
		if v != before {
			d := nearestWhole(v * power)
			if float64(d)/power != v || uint64(d+maxDigits-1) >= 2*maxDigits-1 {
				return i, false
			}
			before, last, steps = v, d, steps|(d-last)
		}
		digits[i] = last
	}
	return len(values), steps < 0
}

// WholeQuotient is [Quotient] for whole numbers as [Quotients.Add] takes them.
func WholeQuotient(n, d int64) (float64, Side) {
	v := float64(n) / float64(d)
	digits, places, ok := short(v)
	decimal := n*int64(tens[places]) - digits*d
	ofDecimal, ofFloat := Side(oneIf(decimal < 0))*Below|Side(oneIf(decimal > 0))*Above, sideOf(math.FMA(-v, float64(d), float64(n)))
	return v, ofFloat ^ (ofFloat^ofDecimal)&-Side(oneIf(ok))
}

// shortSum returns a + b if all three are short decimals with a place to spare, as the readings of a gauge mostly are.
func shortSum(a, b float64) (sum float64, ok bool) {
	exponent := max(int(math.Float64bits(math.Abs(a)+math.Abs(b))>>52)-1023, 0)
	if exponent >= len(mostPlaces) || mostPlaces[exponent] < 2 {
		return 0, false
	}
	power := tens[mostPlaces[exponent]-1]
	x, y := float64(nearestWhole(a*power)), float64(nearestWhole(b*power))
	return (x + y) / power, x/power == a && y/power == b
}

// AddAtLeast adds a figure above 0 in place, or up to three times as much. Unlike a tiny [Binary] term, that needs no memory.
func (s *Sum) AddAtLeast(v float64) {
	const unitBits = 111 // 2⁻¹¹¹ is less than a unit
	shift := max(int(math.Float64bits(v)>>52)-1022+unitBits, 0)
	if shift > 150 || s.high>>62 != 0 {
		*s = s.Add(Binary(v))
		return
	}
	var words [3]uint64
	words[shift/64] = 1 << (shift % 64)
	s.addWords(words[0], words[1], words[2])
}
