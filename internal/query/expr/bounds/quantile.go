package bounds

import (
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

var noUsualPoints usualPoints

// quantileBeside is PromQL's quantile of two kinds of points. It interpolates between neighbours, and sorts NaN first.
func quantileBeside(share Point, points []Point, usual *usualPoints) Point {
	r := rankings.Get().(*ranking)
	defer rankings.Put(r)
	r.setBeside(share, points, usual)
	return r.interpolated(r.quantile())
}

var rankings = sync.Pool{New: func() any { return new(ranking) }}

// ranking has the points on which a quantile may rest. Of all others it has only the number.
type ranking struct {
	share  Point
	points []Point
	// So many finite, exact points lie below all that the quantile may rest on, and so many above. They lack so many readings.
	below, above int
	missing      int64

	values, possible []float64
}

func (p *Point) isNumber() bool {
	return p.Presence == Certain && p.Lower == p.Upper && !p.MayBeNaN && finite(p.Lower) && p.Known()
}

// setPoints takes points, of which any may be absent.
func (r *ranking) setPoints(share Point, points []Point) { r.setBeside(share, points, &noUsualPoints) }

// setBeside takes some usual points too.
func (r *ranking) setBeside(share Point, points []Point, usual *usualPoints) {
	r.share, r.points, r.below, r.above, r.missing = share, r.points[:0], 0, 0, 0
	values, loss, hasMinusZero := append(r.values[:0], usual.values...), 0.0, false
	if usual.reach > 0 && len(values) > 0 {
		least, greatest := vector.Extremes(values)
		loss = usual.loss(max(-least, greatest))
	}
	for i := range points {
		p := &points[i]
		switch {
		case p.isNumber():
			values, r.missing, hasMinusZero = append(values, p.Lower), r.missing+p.Missing, hasMinusZero || math.Float64bits(p.Lower) == 1<<63
			if p.most-p.least > loss {
				loss = p.most - p.least
			}
		case p.Presence != Absent:
			r.points = append(r.points, *p)
		}
	}
	r.values = values
	if loss == 0 && !hasMinusZero {
		r.addValues(len(r.points))
		return
	}
	// Rounding may have changed the order of points that lie close together, so all those are kept.
	from, to := -inf, inf
	if len(values) > 0 {
		first, end := r.sortMiddle(len(r.points))
		from, to = values[first]-4*loss, values[end-1]+4*loss
	}
	for i, v := range usual.values {
		isBelow, isAbove := oneIf(v < from), oneIf(v > to)
		r.below, r.above = r.below+int(isBelow), r.above+int(isAbove)
		if isBelow|isAbove == 0 {
			r.points = append(r.points, usual.at(i))
		}
	}
	for i := range points {
		switch p := &points[i]; {
		case !p.isNumber():
		case p.Lower < from:
			r.below++
		case p.Lower > to:
			r.above++
		default:
			r.points, r.missing = append(r.points, *p), r.missing-p.Missing
		}
	}
}

// setWindow takes the samples and doubts of a window that is no subquery's.
func (r *ranking) setWindow(share Point, w *doubtful) {
	r.values = r.values[:0]
	for _, s := range w.Samples {
		r.values = append(r.values, s.F)
	}
	if w.isTooLong() || !areOrdinary(r.values) {
		r.setPoints(share, w.points())
		return
	}
	r.share, r.points, r.below, r.above, r.missing = share, w.appendDoubts(r.points[:0]), 0, 0, 0
	r.addValues(len(r.points))
}

// addValues adds the ranking's values that matter beside so many other points. They have lost nothing.
func (r *ranking) addValues(others int) {
	first, end := r.sortMiddle(others)
	r.below, r.above = first, len(r.values)-end
	for _, v := range r.values[first:end] {
		r.points = append(r.points, Exactly(v))
	}
}

// sortMiddle sorts the ranking's values where the quantile may lie, if so many other points lie anywhere, and returns those ranks.
func (r *ranking) sortMiddle(others int) (first, end int) {
	n, share := len(r.values), r.share.Lower
	if !r.share.isPlain() || !(share >= 0 && share <= 1) {
		slices.Sort(r.values)
		return 0, n
	}
	rank := int(share * float64(n))
	first, end = max(rank-others-3, 0), min(rank+others+3, n)
	sortRanks(r.values, first, end)
	return first, end
}

// quantile bounds the quantile as floats give it.
func (r *ranking) quantile() Point {
	all := hull(r.points).Needing(r.share)
	all.Missing += r.missing
	if r.share.Known() && !slices.ContainsFunc(r.points, func(p Point) bool { return !p.exact() }) {
		r.values = r.values[:0]
		for i := range r.points {
			r.values = append(r.values, r.points[i].Lower)
		}
		slices.Sort(r.values)
		return all.At(quantileOf(r.share.Lower, r.below+len(r.values)+r.above, func(i int) float64 { return r.values[i-r.below] }))
	}
	if all.MayBeNaN || r.share.MayBeNaN {
		return all.unknown()
	}
	lower := r.least(r.share.Lower, r.below, func(p *Point) float64 { return p.Lower }, quantileOf)
	upper := -r.least(1-r.share.Upper, r.above, func(p *Point) float64 { return -p.Upper }, quantileOf)
	return all.within(min(lower, upper), max(lower, upper), all.Lower == -inf && all.Upper == inf)
}

// interpolated gives the quantile what it loses by itself, and what the points have lost.
func (r *ranking) interpolated(quantile Point) Point {
	if len(r.points) == 0 {
		return quantile.confinedTo(Point{})
	}
	lowest := func(p *Point) float64 {
		least, _ := p.widestBounds()
		return least
	}
	negated := func(p *Point) float64 {
		if p.onlyNaN() {
			return inf
		}
		_, most := p.widestBounds()
		return -most
	}
	return quantile.confinedTo(Point{
		Lower: r.least(r.share.widest().Lower, r.below, lowest, quantileBelow),
		Upper: -r.least(minus(Exactly(1), r.share).widest().Lower, r.above, negated, quantileBelow),
	})
}

// least returns the least quantile of one value of each point, if so many lie before them. NaN counts as −∞. It tries each
// number of possible points, since for any number the least ones give the least quantile.
func (r *ranking) least(share float64, before int, value func(*Point) float64, of func(float64, int, func(int) float64) float64) float64 {
	certain, possible := r.values[:0], r.possible[:0]
	for i := range r.points {
		v := value(&r.points[i])
		if v != v {
			v = -inf
		}
		if r.points[i].Presence == Certain {
			certain = append(certain, v)
		} else {
			possible = append(possible, v)
		}
	}
	r.values, r.possible = certain, possible
	slices.Sort(certain)
	slices.Sort(possible)
	lower, j, isShare := inf, len(possible), share >= 0 && share <= 1
	sorted := func(i int) float64 { return nth(certain, possible[:j], i-before) }
	for ; j >= max(0, 1-len(certain)) && lower != -inf; j-- {
		n := r.below + r.above + len(certain) + j
		// A quantile is never less than the value below it.
		if j == len(possible) || !isShare || sorted(int(share*float64(n-1)*(1-fewRoundings))) < lower {
			lower = min(lower, of(share, n, sorted))
		}
	}
	return lower
}

// nth returns item n of two sorted lists, merged.
func nth(a, b []float64, n int) float64 {
	first := max(0, n-len(b))
	fromA := first + sort.Search(min(n, len(a))-first, func(i int) bool { return a[first+i] >= b[n-first-i-1] })
	v := inf
	if fromA < len(a) {
		v = a[fromA]
	}
	if n-fromA < len(b) {
		v = min(v, b[n-fromA])
	}
	return v
}

func quantileOf(share float64, n int, sorted func(int) float64) float64 {
	switch {
	case n == 0 || share != share:
		return nan
	case share < 0 || share > 1:
		return math.Copysign(inf, share)
	}
	below, weight := math.Modf(float64(share * float64(n-1)))
	if weight == 0 {
		return sorted(int(below))
	}
	return float64(sorted(int(below))*(1-weight)) + float64(sorted(int(below)+1)*weight)
}

// quantileBelow is quantileOf, rounded down.
func quantileBelow(share float64, n int, sorted func(int) float64) float64 {
	if !(share >= 0 && share <= 1) {
		return quantileOf(share, n, sorted)
	}
	rank := rankBelow(share, n)
	return rank.below(sorted(rank.index), sorted(rank.next()))
}

// quantilePlace finds a share's quantile among sorted values. It remembers the last, since the next mostly has the same count
// and often the same neighbours.
type quantilePlace struct {
	share float64
	count int
	// The true rank lies between lower and upper. The second counts from the greatest value.
	lower, upper exactRank
	// neighbours are the values that result was made from.
	neighbours [6]float64
	result     Point
}

// exactRank is a place between the value at an index and the next, which has some weight. The first has the rest.
type exactRank struct {
	index        int
	weight, rest Point
}

// rankBelow returns the rank of a share from 0 to 1 among n values, rounded down.
func rankBelow(share float64, n int) exactRank {
	rank := times(Exactly(share), Exactly(float64(n-1))).widest().Lower
	below := math.Floor(rank)
	weight := Exactly(minus(Exactly(rank), Exactly(below)).widest().Lower)
	return exactRank{int(below), weight, minus(Exactly(1), weight)}
}

// next returns the index of the second value, which is the first if it has no weight.
func (r *exactRank) next() int {
	if r.weight.Lower == 0 {
		return r.index
	}
	return r.index + 1
}

// below returns what lies at the rank between two values, rounded down.
func (r *exactRank) below(least, next float64) float64 {
	if least == next || least == -inf {
		return least
	}
	return max(least, plus(times(Exactly(least), r.rest), times(Exactly(next), r.weight)).widest().Lower)
}

// in is the quantile of exact values. They and each of their widest bounds are sorted around the share's rank. The share is from 0 to 1.
func (q *quantilePlace) in(sorted, least, most []float64, share float64) Point {
	last := len(sorted) - 1
	if share != q.share || len(sorted) != q.count {
		*q = quantilePlace{share: share, count: len(sorted)}
		q.lower, q.upper = rankBelow(share, q.count), rankBelow(minus(Exactly(1), Exactly(share)).widest().Lower, q.count)
	}
	plain := int(float64(share * float64(last)))
	around := [...]float64{
		least[q.lower.index], least[q.lower.next()], most[last-q.upper.index], most[last-q.upper.next()], sorted[plain], sorted[min(plain+1, last)],
	}
	if around != q.neighbours || q.result.Presence == Absent {
		wide := Point{Lower: q.lower.below(around[0], around[1]), Upper: -q.upper.below(-around[2], -around[3])}
		q.neighbours, q.result = around, Exactly(quantileOf(share, q.count, func(i int) float64 { return sorted[i] })).confinedTo(wide)
	}
	return q.result
}
