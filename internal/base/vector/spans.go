package vector

import (
	"math"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// Span is the indexes from one to before another.
type Span struct{ From, To int32 }

// RaiseSpans is Raise for some spans, of which at most so many overlap.
func (s *Sums) RaiseSpans(spans []Span, overlapping int, v float64) {
	units, ok := v, math.IsInf(v, 0)
	if !ok {
		units, ok = exact.Digits(v, exact.Power(s.places))
		ok = ok && s.hasRoom(math.Abs(units)*float64(overlapping))
	}
	var masked [32]float64
	for i := range len(masked) / 2 {
		masked[i] = units
	}
	for k := 0; k < len(spans); k++ {
		if ok && accelerated {
			k += spansKernel(&s.Units[0], len(s.Units), &spans[k], len(spans)-k, &masked)
		}
		switch {
		case k == len(spans):
		case ok:
			Raise(s.Units[spans[k].From:spans[k].To], units)
		default:
			s.Raise(int(spans[k].From), int(spans[k].To), v)
		}
	}
}

// hasRoom is Room for the column's own units.
func (s *Sums) hasRoom(size float64) bool {
	_, ok := s.Room(size, s.places)
	return ok
}

// addScaled is AddEach for as long as the readings are whole units, and returns how many it took.
func (s *Sums) addScaled(first int, values []float64) int {
	n := len(values) &^ 3
	if !accelerated || n == 0 || s.reach > maxUnits-maxTerm {
		return 0
	}
	taken, largest := addDigitsKernel(&s.Units[first:][:n][0], &values[0], n, exact.Power(s.places), maxTerm)
	s.reach += largest
	return taken
}

// Raising is what [Sums.RaiseSpans] takes.
type Raising struct {
	Spans       []Span
	Overlapping int
	By          float64
}

// sumsPerSpan is how many sums a pass of the kernel goes through in the time that raising one span takes.
const sumsPerSpan = 32

// RaiseAll is RaiseSpans for each of some. If the spans are many, it notes only where they begin and end, and adds that up
// in one pass. Zeros has one more than the sums, and is all 0 again afterwards.
func (s *Sums) RaiseAll(all []Raising, zeros []float64) {
	factor, ok := s.roomForSteps(all)
	for _, r := range all {
		if !ok {
			s.RaiseSpans(r.Spans, r.Overlapping, r.By)
			continue
		}
		step, _ := s.stepOf(r.By, factor)
		for _, span := range r.Spans {
			zeros[span.From] += step
			zeros[span.To] -= step
		}
	}
	if ok {
		climb(s.Units, zeros, factor)
	}
}

// roomForSteps tells whether that pass is quicker, and exact. Its steps are units, or else numbers of one infinite factor.
func (s *Sums) roomForSteps(all []Raising) (factor float64, ok bool) {
	factor = 1
	if len(all) > 0 && math.IsInf(all[0].By, 0) {
		factor = all[0].By
	}
	spans, size := 0, 0.0
	for _, r := range all {
		step, ok := s.stepOf(r.By, factor)
		if !ok {
			return 0, false
		}
		spans, size = spans+len(r.Spans), size+math.Abs(step)*float64(r.Overlapping)
	}
	return factor, accelerated && spans*sumsPerSpan > len(s.Units) && (factor != 1 || s.hasRoom(size))
}

func (s *Sums) stepOf(v, factor float64) (step float64, ok bool) {
	if factor != 1 || math.IsInf(v, 0) {
		return 1, v == factor
	}
	return exact.Digits(v, exact.Power(s.places))
}

// RaiseSteps adds to each sum all the steps up to its own, times a factor, in units of some place. The steps are whole
// numbers, no sum of them is larger than size, and that is at most 2⁵². An infinite factor raises the sums where the steps
// do not add up to 0. There is one step more than there are sums, and all are 0 afterwards.
func (s *Sums) RaiseSteps(steps []float64, size, factor float64, places int) {
	scale, ok := 1.0, true
	if !math.IsInf(factor, 0) {
		scale, ok = s.Room(size*factor, places)
	}
	if ok {
		climb(s.Units, steps, factor*scale)
		return
	}
	var sum float64
	for i := range s.Units {
		sum += steps[i]
		s.AddProduct(i, int64(sum), int64(factor), places)
	}
	clear(steps[:len(s.Units)+1])
}
