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
	// Most spans are short. Adding a whole block to each, of which some are zeros, spares a branch that nothing predicts.
	masked := [2 * Block]float64{units, units, units, units, units, units, units, units}
	for _, span := range spans {
		i, j := int(span.From), int(span.To)
		switch {
		case !ok:
			s.Raise(i, j, v)
		case j-i <= Block && i+Block <= len(s.Units):
			d, m := (*[Block]float64)(s.Units[i:]), (*[Block]float64)(masked[Block-(j-i):])
			d[0], d[1], d[2], d[3] = d[0]+m[0], d[1]+m[1], d[2]+m[2], d[3]+m[3]
			d[4], d[5], d[6], d[7] = d[4]+m[4], d[5]+m[5], d[6]+m[6], d[7]+m[7]
		default:
			Raise(s.Units[i:j], units)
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
