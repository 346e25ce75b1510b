package bounds

import (
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file slides the sums of a variance and of a line. They are sums of digits, so nothing is rounded until a window's
// result is, and that does not depend on the samples which have passed through before.

// wide is a signed number of 128 bits. Its arithmetic wraps round, so a result is right if that alone fits.
type wide struct{ high, low uint64 }

func wideProduct(a, b int64) wide {
	high, low := bits.Mul64(uint64(a), uint64(b))
	return wide{high - uint64(a>>63&b) - uint64(b>>63&a), low}
}

func (w wide) plus(o wide) wide {
	low, carry := bits.Add64(w.low, o.low, 0)
	return wide{w.high + o.high + carry, low}
}

// times needs a factor that is not negative.
func (w wide) times(n int64) wide {
	high, low := bits.Mul64(w.low, uint64(n))
	return wide{high + w.high*uint64(n), low}
}

// mostSlidPlaces is the most with which the square of a power of ten fits in a word.
const mostSlidPlaces = 9

// over returns the float64 that is nearest to w / divisor, and whether that is all of the quotient.
func (w wide) over(divisor uint64) (_ float64, isExact bool) {
	sign := 1.0
	if int64(w.high) < 0 {
		sign, w = -1, wide{^w.high, ^w.low}.plus(wide{0, 1})
	}
	if w == (wide{}) {
		return 0, true
	}
	up := 0
	if w.high == 0 {
		w, up = wide{w.low, 0}, 64
	}
	shift, down := bits.LeadingZeros64(w.high), bits.LeadingZeros64(divisor)
	w = wide{w.high<<shift | w.low>>1>>(63-shift), w.low << shift}
	// The quotient has 62 or 63 bits. Its lowest is set where anything is left, so that the conversion sees no tie.
	quotient, left := bits.Div64(w.high>>2, w.high<<62|w.low>>2, divisor<<down)
	quotient |= min(left|w.low&3, 1)
	rounded := float64(int64(quotient))
	return sign * rounded * math.Float64frombits(uint64(1023+2+down-up-shift)<<52), uint64(rounded) == quotient
}

// slideSpread is stdvar_over_time, or else stddev_over_time.
func slideSpread(squared bool) slider {
	return func(s *Sweep, values []float64, points *Column) {
		places, _, hasDigits := s.setDigits(values)
		if !hasDigits || places > mostSlidPlaces {
			roundedSpread(squared)(s, exact.Figures{Values: values, Least: values, Most: values}, points)
			return
		}
		s.peaks[0].Begin(values, false)
		s.peaks[1].Begin(values, true)
		power := uint64(exact.Power(places))
		var m moved
		var sum int64
		var squares wide
		for i := range s.cuts {
			c := &s.cuts[i]
			if m.to(c) {
				sum, squares = 0, wide{}
			}
			for _, d := range s.digits[m.goneFrom:m.goneTo] {
				sum, squares = sum-d, squares.plus(wideProduct(-d, d))
			}
			for _, d := range s.digits[m.newFrom:m.newTo] {
				sum, squares = sum+d, squares.plus(wideProduct(d, d))
			}
			n := c.samples()
			if n > min((1<<63-1)/s.greatestDigits, 1<<26) {
				s.leave(c)
				continue
			}
			scaled, isExact := squares.times(n).plus(wideProduct(-sum, sum)).over(power * power)
			variance := scaled / float64(n*n)
			deviation := math.Sqrt(variance)
			v, isExact := variance, isExact && math.FMA(variance, float64(n*n), -scaled) == 0
			if !squared {
				v, isExact = deviation, isExact && math.FMA(deviation, deviation, -variance) == 0
			}
			switch {
			case isExact && isRound(v):
				points.PutExactly(int(c.step), v)
			case s.liesWithinRange(deviation, c, values):
				points.putLosing(int(c.step), v, v*fewRoundings+math.SmallestNonzeroFloat64)
			default: // an answer with doubts may have been bounded by half the range, which a Caller does not pass
				s.leave(c)
			}
		}
	}
}

// liesWithinRange tells whether a deviation is clearly less than half the range of a cut's values. Its two ends often show that.
func (s *Sweep) liesWithinRange(deviation float64, c *cut, values []float64) bool {
	const fewValues = 256 // of which the extremes are found sooner than a summit has moved
	first := values[c.first]
	isWithin := func(least, greatest float64) bool {
		return deviation < float64(0.999*((greatest-least)/2))-math.Abs(first)*fewRoundings
	}
	switch {
	case isWithin(min(first, values[c.last]), max(first, values[c.last])):
		return true
	case c.samples() <= fewValues:
		return isWithin(vector.Extremes(values[c.first : c.last+1]))
	}
	return isWithin(s.peaks[1].Of(int(c.first), int(c.last)+1), s.peaks[0].Of(int(c.first), int(c.last)+1))
}

// lineSums are the sums for a line of least squares. X is a sample's milliseconds after the series' first, and Y its digits.
type lineSums struct {
	x, y   int64
	xx, xy wide
}

// add adds some samples, or with a sign of -1 takes them away.
func (l *lineSums) add(sign, origin int64, times, digits []int64) {
	sums := *l
	for i, y := range digits[:len(times)] {
		x := times[i] - origin
		sums = lineSums{sums.x + sign*x, sums.y + sign*y, sums.xx.plus(wideProduct(sign*x, x)), sums.xy.plus(wideProduct(sign*x, y))}
	}
	*l = sums
}

// slidePrediction is predict_linear.
func (s *Sweep) slidePrediction(values []float64, points *Column) {
	places, _, hasDigits := s.setDigits(values)
	if !hasDigits {
		s.roundedPrediction(exact.Figures{Values: values, Least: values, Most: values}, points)
		return
	}
	power, origin, changes := uint64(exact.Power(places)), s.times[0], s.stepsUpTo(values, true)
	var m moved
	var l lineSums
	for i := range s.cuts {
		c := &s.cuts[i]
		if m.to(c) {
			l = lineSums{}
		}
		l.add(-1, origin, s.times[m.goneFrom:m.goneTo], s.digits[m.goneFrom:m.goneTo])
		l.add(1, origin, s.times[m.newFrom:m.newTo], s.digits[m.newFrom:m.newTo])
		n, end := c.samples(), s.grid.Bucket(int(c.step)).To-1
		ahead, ok := s.parameterOf(c)
		switch {
		case !ok || !(ahead >= 0 && ahead < 0x1p60) || n > (1<<63-1)/s.greatestDigits || n > 1<<20 || end-origin >= 1<<42:
			s.leave(c) // the parts of the way might cancel, or the sums overflow
		case changes[c.last] == changes[c.first]:
			points.PutExactly(int(c.step), values[c.first])
		default:
			covariance, _ := l.xy.times(n).plus(wideProduct(-l.x, l.y)).over(power)
			spread, _ := l.xx.times(n).plus(wideProduct(-l.x, l.x)).over(1)
			total, _ := wideProduct(l.y, 1).over(power)
			way := float64((end-origin)*n-l.x)/float64(n) + float64(1000*ahead) // from the mean time, in milliseconds
			mean, rise := total/float64(n), float64(covariance/spread*way)
			lost := (math.Abs(mean) + math.Abs(rise)) * 2 * fewRoundings
			points.putLosing(int(c.step), mean+rise, lost)
		}
	}
}
