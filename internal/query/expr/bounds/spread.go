package bounds

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// A variance is the least mean of squares about any centre. So its bounds are the least with each point at the nearer and at
// the further of its own, and they only narrow while those do.

func deviation(points []Point) Point { return Functions["sqrt"](variance(points)) }

func variance(points []Point) Point {
	var s scatter
	certain, values := 0.0, make([]float64, 0, len(points))
	for _, p := range points {
		if p.Presence == Certain {
			certain++
		}
		if p.exact() {
			values = append(values, p.Lower)
		} else {
			s.others = append(s.others, p)
		}
	}
	slices.Sort(values) // so that the rounding does not depend on the order of the series
	slices.SortFunc(s.others, func(a, b Point) int { return cmp.Or(cmp.Compare(a.Lower, b.Lower), cmp.Compare(a.Upper, b.Upper)) })
	for _, v := range values {
		s.count++
		off := v - s.mean
		s.mean += off / s.count
		s.squares += float64(off * (v - s.mean))
	}
	all, n := hull(points), float64(len(points))
	if len(s.others) == 0 || s.squares != s.squares {
		return all.At(s.squares / n)
	}
	lower, half := s.leastSquares(nearer)/n, (all.Upper-all.Lower)/2
	upper := s.leastSquares(further) / max(certain, 1)
	if lower != lower {
		lower = 0
	}
	if !(upper < half*half) {
		upper = half * half
	}
	return all.within(lower, max(lower, upper), all.MayBeNaN || all.isInfinite())
}

// scatter is so many exact points, with the squares about their mean, and some others.
type scatter struct {
	count, mean, squares float64
	others               []Point
}

// placing returns where a point counts, given the centre.
type placing func(p *Point, centre float64) float64

func nearer(p *Point, centre float64) float64 {
	if p.Presence != Certain {
		return centre
	}
	return min(max(centre, p.Lower), p.Upper)
}

func further(p *Point, centre float64) float64 {
	if centre < p.Lower/2+p.Upper/2 {
		return p.Upper
	}
	return p.Lower
}

// leastSquares finds the best centre among those at which some point changes its place, and then between two of them.
func (s *scatter) leastSquares(place placing) float64 {
	turns := []float64{s.mean}
	for _, p := range s.others {
		turns = append(turns, p.Lower, p.Lower/2+p.Upper/2, p.Upper)
	}
	turns = slices.DeleteFunc(turns, func(v float64) bool { return !finite(v) })
	slices.Sort(turns)
	turns = slices.Compact(turns)
	i := sort.Search(len(turns)-1, func(i int) bool { _, pull := s.about(turns[i], place); return pull <= 0 })
	from, to := turns[max(i-1, 0)], turns[i]
	_, pull := s.about(from/2+to/2, place)
	least := inf
	for _, centre := range [...]float64{from, to, min(max(from/2+to/2+pull, from), to)} {
		squares, _ := s.about(centre, place)
		least = min(least, squares)
	}
	return least
}

// about returns the squares about a centre, and the way from it to the mean of the points that count elsewhere.
func (s *scatter) about(centre float64, place placing) (squares, pull float64) {
	n, off := s.count, s.mean-centre
	if n > 0 {
		squares, pull = s.squares+float64(n*off*off), float64(n*off)
	}
	for i := range s.others {
		if off := place(&s.others[i], centre) - centre; off != 0 {
			n, squares, pull = n+1, squares+float64(off*off), pull+off
		}
	}
	return squares, pull / max(n, 1)
}

// carrySpread gives a variance, or else a deviation, what it loses by its running mean, and what its points have lost.
func carrySpread(squared bool) carrier {
	return func(r Point, points []Point) Point {
		all := Aggregation(hull).ofWidest(points)
		size, isRound, doubts := all.magnitude(), r.isRound() && all.magnitude() < 0x1p23, 0
		for _, p := range points {
			if p.Presence == Certain { // the others are no further from it than the spread allows
				size = min(size, p.widest().magnitude())
			}
			if p.Presence != Absent && !p.exact() {
				doubts++
			}
			isRound = isRound && !p.lost && p.isRound()
		}
		if isRound && doubts == 0 {
			return r
		}
		wide, root := Aggregation(deviation).ofWidest(points), math.Sqrt(float64(len(points)))
		room := func(bound float64) float64 {
			return (size + float64(root*bound)) * root * fewRoundings * answersLeft(r.Missing, doubts)
		}
		wide = wide.losingAboveZero(room(wide.Lower), room(wide.Upper)).widest()
		wide.Upper = min(wide.Upper, over(minus(Exactly(all.Upper), Exactly(all.Lower)), Exactly(2)).widest().Upper)
		if squared {
			wide = times(wide, wide)
		}
		return r.confinedTo(wide)
	}
}
