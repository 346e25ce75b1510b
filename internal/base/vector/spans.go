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
func (s *Sums) addScaled(first int, values []float64) (taken int) {
	var room [64]int64
	for n := len(room); n == len(room); taken += n {
		n = ScaleAll(room[:], values[taken:min(taken+len(room), len(values))], exact.Power(s.places))
		if n == 0 {
			break
		}
		if least, greatest := Bounds(room[:n]); !s.hasRoom(float64(max(-least, greatest))) {
			break
		}
		units := s.Units[first+taken:][:n]
		for i, u := range room[:n] {
			units[i] += float64(u)
		}
	}
	return taken
}
