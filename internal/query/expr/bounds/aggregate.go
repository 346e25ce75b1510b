package bounds

import (
	"cmp"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Aggregation reduces some points, of which none is absent. The result is there if any of them is.
type Aggregation func(points []Point) Point

// Aggregations holds those of PromQL that take no parameter, by name.
var Aggregations = map[string]Aggregation{
	"sum": Aggregation(sum).carrying(), "avg": Aggregation(avg).carrying(), "count": count,
	"min": Aggregation(least).carrying(), "max": Aggregation(greatest).carrying(), "group": group,
	"stdvar": carrySpread(true).around(variance), "stddev": carrySpread(false).around(deviation),
}

func group(points []Point) Point { return Any(points).At(1) }

// Any returns a point without a value, which is there if any of some is.
func Any(points []Point) (r Point) {
	for i := range points {
		r.Presence, r.Missing = max(r.Presence, points[i].Presence), r.Missing+points[i].Missing
	}
	return r
}

// count and sum allow 0 where no point may be there. A threshold on the lower bound would otherwise take
// a result that is only possible for a certain one.
func count(points []Point) Point {
	certain := 0
	for i := range points {
		if points[i].Presence == Certain {
			certain++
		}
	}
	return Any(points).within(float64(certain), float64(len(points)), false)
}

func sum(points []Point) Point { return plainSum(points).roundedOnce(points, 1) }

// plainSum is right about infinities, NaN and the sign of 0.
func plainSum(points []Point) Point {
	total := Exactly(minusZero)
	for i := range points {
		if p := &points[i]; p.Presence == Certain && p.Lower == p.Upper && !p.MayBeNaN && finite(p.Lower) {
			total.Lower, total.Upper, total.Missing = total.Lower+p.Lower, total.Upper+p.Upper, total.Missing+p.Missing
		} else {
			total = Add(total, p.orZero())
		}
	}
	total.Presence = Any(points).Presence
	return total
}

func (p Point) orZero() Point {
	if p.Presence == Possible {
		return either(p, Exactly(0))
	}
	return p
}

// roundedOnce corrects the plain sum of some points, divided by n. A bound stands if a term of it is not finite.
func (p Point) roundedOnce(points []Point, n int) Point {
	var lower, upper exact.Sum
	for i := range points {
		least, most := points[i].Lower, points[i].Upper
		if points[i].Presence == Possible {
			term := points[i].orZero()
			least, most = term.Lower, term.Upper
		}
		bound := exact.Of(least)
		lower = lower.Add(bound)
		if most != least {
			bound = exact.Of(most)
		}
		upper = upper.Add(bound)
	}
	var below, above exact.Side
	p.Lower, below = nearest(lower, n, p.Lower)
	p.Upper, above = nearest(upper, n, p.Upper)
	return p.Rounded(model.Rounding(below&exact.Below|above&exact.Above)).ofFiniteTerms(!lower.IsInf(), !upper.IsInf())
}

// nearest returns sum / n rounded once, or else a plain figure, which keeps its −0.
func nearest(sum exact.Sum, n int, plain float64) (float64, exact.Side) {
	f, side := sum.Figure(int64(max(n, 1)))
	if f == plain || sum.IsInf() {
		return plain, side
	}
	return f, side
}

func finite(v float64) bool { return math.Abs(v) <= math.MaxFloat64 }

// hugeScale keeps the sum of any number of finite values finite.
const hugeScale = 0x1p64

func avg(points []Point) Point {
	huge := func(v float64) bool { return math.Abs(v) > math.MaxFloat64/hugeScale && !math.IsInf(v, 0) }
	if r := mean(points); !r.isInfinite() && !r.MayBeNaN ||
		!slices.ContainsFunc(points, func(p Point) bool { return huge(p.Lower) || huge(p.Upper) }) {
		return r
	}
	scaled := make([]Point, len(points))
	for i, p := range points {
		scaled[i] = Div(p, Exactly(hugeScale))
	}
	return Mul(mean(scaled), Exactly(hugeScale))
}

func mean(points []Point) Point {
	total := plainSum(points)
	if total.onlyNaN() || !slices.ContainsFunc(points, func(p Point) bool { return p.Presence == Possible }) {
		return Div(total, Exactly(float64(len(points)))).roundedOnce(points, len(points))
	}
	lower, below := leastMean(points, func(p Point) float64 { return p.Lower })
	negated, above := leastMean(points, func(p Point) float64 { return -p.Upper })
	return total.meanBetween(lower, below, negated, above)
}

// meanBetween gives the plain sum of some points the bounds of their mean, of which the upper one is negated.
func (p Point) meanBetween(lower float64, below exact.Side, negated float64, above exact.Side) Point {
	if lower > -negated {
		return p.unknown()
	}
	return p.within(lower, -negated, p.MayBeNaN).Rounded(model.Rounding(below&exact.Below | above.Opposite()&exact.Above))
}

// leastMean is [meanTerms.least] for one value of each point. NaN counts as −∞.
func leastMean(points []Point, value func(Point) float64) (float64, exact.Side) {
	var certain meanTerms
	var room [16]repeated
	possible := room[:0]
	for _, p := range points {
		v := value(p)
		if v != v {
			v = -inf
		}
		switch last := len(possible) - 1; {
		case p.Presence == Certain:
			certain.add(repeated{v, 1})
		case last >= 0 && possible[last].value == v:
			possible[last].times++
		default:
			possible = append(possible, repeated{v, 1})
		}
	}
	return certain.least(possible)
}

// repeated is a term that comes several times.
type repeated struct {
	value float64
	times int64
}

// meanTerms is the terms of a mean.
type meanTerms struct {
	finite exact.Sum
	count  int64
	// infinite is the sum of those terms.
	infinite float64
}

func (m *meanTerms) add(term repeated) {
	switch {
	case !finite(term.value):
		m.infinite, term.times = m.infinite+term.value, 1 // more change nothing
	case term.times == 1:
		m.finite.AddReading(term.value)
	default:
		m.finite = m.finite.Add(exact.Of(term.value).Times(term.times))
	}
	m.count += term.times
}

// least takes in some possible terms, least first, for as long as they lower the mean. It sorts them.
func (m meanTerms) least(possible []repeated) (float64, exact.Side) {
	slices.SortFunc(possible, func(a, b repeated) int { return cmp.Compare(a.value, b.value) })
	for _, term := range possible {
		mean, _ := m.finite.Over(max(m.count, 1))
		mean += m.infinite
		lowers := term.value < mean || term.value == mean && finite(mean) && exact.Of(mean).Times(m.count).Less(m.finite)
		if m.count > 0 && !lowers {
			break
		}
		m.add(term)
	}
	mean, side := m.finite.Figure(max(m.count, 1))
	return mean + m.infinite, side
}

// greatest and least ignore NaN, unless there is nothing else.
func greatest(points []Point) Point {
	r := hull(points)
	for _, p := range points {
		if p.Presence == Certain && !p.MayBeNaN {
			r.Lower, r.MayBeNaN = max(r.Lower, p.Lower), false
		}
	}
	return r
}

func least(points []Point) Point {
	r := hull(points)
	for _, p := range points {
		if p.Presence == Certain && !p.MayBeNaN {
			r.Upper, r.MayBeNaN = min(r.Upper, p.Upper), false
		}
	}
	return r
}

// Scalar is PromQL's scalar: the one point, or NaN if there are none or several.
func Scalar(points []Point) Point { return carryBy(scalar)(scalar(points), points) }

func scalar(points []Point) Point {
	r, n := hull(points), count(points)
	switch {
	case n.Lower > 1 || n.Upper == 0:
		r = r.At(nan)
	case n.Lower == 1:
		one := points[slices.IndexFunc(points, func(p Point) bool { return p.Presence == Certain })]
		r.Lower, r.Upper, r.MayBeNaN = one.Lower, one.Upper, one.MayBeNaN || n.Upper > 1
	default:
		r.MayBeNaN = true
	}
	r.Presence = Certain
	return r
}
