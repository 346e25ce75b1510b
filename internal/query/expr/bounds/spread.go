package bounds

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"sort"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// A variance is the least mean of squares about any centre. So its bounds are the least with each point at the nearer and at
// the further of its own, and they only narrow while those do.

func deviation(points []Point) Point { return Functions["sqrt"](variance(points)) }

func variance(points []Point) Point {
	s := scatters.Get().(*scatter)
	defer scatters.Put(s)
	*s = scatter{values: slices.Grow(s.values[:0], len(points)), others: s.others[:0]}
	certain, values := 0.0, s.values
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
	slices.SortFunc(s.others, func(a, b Point) int { return cmp.Or(cmp.Compare(a.Lower, b.Lower), cmp.Compare(a.Upper, b.Upper)) })
	if s.count = float64(len(values)); slices.ContainsFunc(values, func(v float64) bool { return !finite(v) }) {
		s.squares = nan
	} else if s.count > 0 {
		s.mean, s.squares = scatterOf(values)
	}
	all, n := hull(points), float64(len(points))
	if len(s.others) == 0 || s.squares != s.squares {
		return all.At(s.squares / n)
	}
	lower, upper, half := s.squares/n, inf, (all.Upper-all.Lower)/2
	if certain > s.count {
		lower = s.leastSquares(nearer) / n
	}
	if half < inf {
		upper = s.leastSquares(further) / max(certain, 1)
	}
	if lower != lower {
		lower = 0
	}
	if !(upper < half*half) {
		upper = half * half
	}
	return all.within(lower, max(lower, upper), all.MayBeNaN || all.isInfinite())
}

// scatterOf returns the mean of some finite values, and the sum of the squares about that. Neither depends on their order, and the
// errors hardly grow with their number.
func scatterOf(values []float64) (mean, squares float64) {
	mean, _ = exact.Total(values).Over(int64(len(values)))
	least, greatest := vector.Extremes(values)
	largest := max((least-mean)*(least-mean), (greatest-mean)*(greatest-mean))
	if !finite(largest) {
		return mean, inf
	}
	// Each square becomes two whole numbers of 36 bits.
	const word = 0x1p36
	_, exponent := math.Frexp(largest)
	exponent = max(exponent, -960)
	scale := math.Ldexp(word, -exponent)
	var high, low int64
	for _, v := range values {
		square := float64(float64((v-mean)*(v-mean)) * scale)
		whole := int64(square)
		high, low = high+whole, low+int64((square-float64(whole))*word)
	}
	return mean, math.Ldexp(float64(high)+float64(low)/word, exponent-36)
}

// scatter is so many exact points, with the squares about their mean, and some others.
type scatter struct {
	count, mean, squares float64
	others               []Point
	values               []float64 // of the exact points
}

var scatters = sync.Pool{New: func() any { return new(scatter) }}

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

// carrySpread gives a variance, or else a deviation, what it loses by itself, and what its points have lost.
func carrySpread(squared bool) carrier {
	return func(r Point, points []Point) Point {
		all := hullWithLosses(points).widest()
		size, isRound, doubts := all.magnitude(), r.isRound() && all.magnitude() < 0x1p23, 0
		for i := range points {
			p := &points[i]
			if p.Presence == Certain { // the others are no further from it than the spread allows
				least, most := p.widestBounds()
				size = min(size, max(math.Abs(least), math.Abs(most)))
			}
			if p.Presence != Absent && !p.exact() {
				doubts++
			}
			isRound = isRound && !p.lost && p.isRound()
		}
		if isRound && doubts == 0 && (!finite(r.Lower) || isSpreadOf(points, r.Lower, squared)) {
			return r
		}
		wide := r
		switch {
		case doubts == 0 || r.Known() || anyLost(points):
			wide = Aggregation(deviation).ofWidest(points)
		case squared:
			wide = Functions["sqrt"](r)
		}
		return r.spreadWithin(wide, all, size, len(points), doubts, squared)
	}
}

// spreadRoom returns what the arithmetic may take from a bound of the deviation of so many points, of which the least has some size.
func spreadRoom(bound, size float64, count int) float64 {
	const underflow = 0x1p-530 // the root of what the squares can lose by that
	root := math.Sqrt(float64(count))
	return float64((size+float64(root*bound))*root*fewRoundings) + underflow
}

// spreadWithin gives a variance or a deviation its losses, given the deviation and the hull of its points at their widest.
func (p Point) spreadWithin(wide, all Point, size float64, count, doubts int, squared bool) Point {
	left := answersLeft(p.Missing, doubts)
	wide = wide.losingAboveZero(spreadRoom(wide.Lower, size, count)*left, spreadRoom(wide.Upper, size, count)*left).widest()
	if !(wide.Upper < float64(0.499*(all.Upper-all.Lower))-float64(all.magnitude()*fewRoundings)) { // no deviation is over half the range
		wide.Upper = min(wide.Upper, over(minus(Exactly(all.Upper), Exactly(all.Lower)), Exactly(2)).widest().Upper)
	}
	if squared {
		wide = times(wide, wide)
	}
	return p.confinedTo(wide)
}

// spread is [spreadOf] for at least one point.
func (u *usualPoints) spread(squared bool) (_ Point, isDone bool) {
	all := u.hull()
	if all.isPlain() {
		return Exactly(0), true
	}
	return spreadOf(u.values, all, u.loss(all.magnitude()), squared)
}

// spreadOf is the variance, or else the deviation, of some values, given their hull and twice the most that any has lost. It leaves a
// result that may be exact, and values whose losses the room for its arithmetic does not cover.
func spreadOf(values []float64, all Point, loss float64, squared bool) (_ Point, isDone bool) {
	n := len(values)
	_, squares := scatterOf(values)
	r, deviation := Exactly(squares/float64(n)), math.Sqrt(squares/float64(n))
	if !squared {
		r = Exactly(deviation)
	}
	size := min(math.Abs(all.Lower), math.Abs(all.Upper))
	for i := 0; all.Lower < 0 && all.Upper > 0 && i < n; i++ {
		size = min(size, math.Abs(values[i]))
	}
	// With four points or more, the arithmetic needs under half of its room.
	isCovered := loss == 0 || n >= 4 && loss <= spreadRoom(deviation, size, n)
	if !isCovered || r.isRound() && all.magnitude() < 0x1p23 && loss == 0 {
		return r, false
	}
	return r.spreadWithin(Exactly(deviation), all.widest(), size, n, 0, squared), true
}

// isSpreadOf tells whether a figure is just the variance, or else the deviation, of some known points.
func isSpreadOf(points []Point, spread float64, squared bool) bool {
	var sum, squares big.Rat
	n := 0.0
	for _, p := range points {
		if p.Presence != Absent {
			v := rational(p.Lower)
			sum.Add(&sum, v)
			squares.Add(&squares, v.Mul(v, v))
			n++
		}
	}
	count, want := rational(n), rational(spread)
	if !squared {
		want.Mul(want, want)
	}
	squares.Sub(squares.Mul(&squares, count), sum.Mul(&sum, &sum))
	return squares.Cmp(want.Mul(want, count.Mul(count, count))) == 0
}
