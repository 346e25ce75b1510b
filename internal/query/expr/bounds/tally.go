package bounds

import (
	"math"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Tally has what a sum, a count or a mean needs of some points. Tallies add up, and the result does not depend on how the
// points were shared among them. The zero Tally has none.
type Tally struct {
	// These are for the points that are complete, certain and one finite number, as nearly all are.
	sum   exact.Sum
	count int32
	// So many of them came in bulk and were rounded, none by more than lost.
	lossy int32
	lost  float64
	rest  *unsure
}

// unsure has the other points of a tally.
type unsure struct {
	certain, possible terms
	// any may be any of the possible ones.
	any     Point
	missing int64
	// These are what all the points have lost, but for those of lossy.
	below, above exact.Sum
}

// terms is the sum of some points.
type terms struct {
	// These have the finite bounds. In shape each of those counts as 0, so it tells of infinities and NaN.
	lower, upper exact.Sum
	shape        Point
	count        float64
}

// Tallies tells whether a [Tally] can give the aggregation of some name.
func Tallies(name string) bool { return name == "sum" || name == "count" || name == "avg" }

// IsEmpty tells whether it has no point.
func (t *Tally) IsEmpty() bool { return t.count == 0 && t.rest == nil }

// Add adds a point that is not absent.
func (t *Tally) Add(p Point) {
	if p.Presence == Possible {
		t.addPossible(p, p.orZero().losing(p.lostBelow(), p.lostAbove()), 1)
		return
	}
	t.noteLoss(p)
	switch {
	case p.Missing > 0 || !p.Known() || !finite(p.Lower):
		t.unsure().join(&unsure{certain: termsOf(p, 1), missing: p.Missing})
	default:
		t.sum, t.count = t.sum.Add(p.term(p.Lower)), t.count+1
	}
}

// term returns what a finite bound counts as. One that was rounded is a short decimal only by chance.
func (p Point) term(bound float64) exact.Sum {
	if p.lost != 0 {
		return exact.Binary(bound)
	}
	return exact.Of(bound)
}

// AddCrowd adds series whose sum has a limit.
func (t *Tally) AddCrowd(c Crowd, limit float64) {
	total := c.total()
	if total.Upper >= limit {
		total = total.within(total.Lower, limit, false)
	}
	t.addPossible(c.Point, total, c.Most)
}

func (t *Tally) addPossible(each, total Point, count float64) {
	t.noteLoss(total)
	missing := each.Missing
	each.Missing = 0
	t.unsure().join(&unsure{possible: termsOf(total, count), any: each.widest(), missing: missing})
}

// noteLoss adds the way from the terms of a point to its widest bounds.
func (t *Tally) noteLoss(p Point) {
	if p.lost == 0 {
		return
	}
	u, wide := t.unsure(), p.widest()
	if finite(p.Lower) {
		u.below = u.below.Add(exact.Of(-wide.Lower).Add(p.term(p.Lower)))
	}
	if finite(p.Upper) {
		u.above = u.above.Add(exact.Of(wide.Upper).Add(p.term(-p.Upper)))
	}
}

func (t *Tally) unsure() *unsure {
	if t.rest == nil {
		t.rest = new(unsure)
	}
	return t.rest
}

func termsOf(p Point, count float64) terms {
	t := terms{shape: Point{Lower: p.Lower, Upper: p.Upper, Flags: Flags{MayBeNaN: p.MayBeNaN}}, count: count}
	if finite(p.Lower) {
		t.lower, t.shape.Lower = p.term(p.Lower), 0
	}
	if finite(p.Upper) {
		t.upper, t.shape.Upper = p.term(p.Upper), 0
	}
	return t
}

func (t *terms) join(o *terms) {
	*t = terms{t.lower.Add(o.lower), t.upper.Add(o.upper), Add(t.shape, o.shape), t.count + o.count}
}

func (u *unsure) join(o *unsure) {
	if o.certain.count > 0 {
		u.certain.join(&o.certain)
	}
	if o.possible.count > 0 {
		u.possible.join(&o.possible)
	}
	u.any, u.missing = either(u.any, o.any), u.missing+o.missing
	u.below, u.above = u.below.Add(o.below), u.above.Add(o.above)
}

// Join adds another tally.
func (t *Tally) Join(o *Tally) {
	t.sum, t.count, t.lossy = t.sum.Add(o.sum), t.count+o.count, t.lossy+o.lossy
	t.lost = max(t.lost, o.lost)
	if o.rest != nil {
		t.unsure().join(o.rest)
	}
}

// Finish returns the aggregation of some name.
func (t *Tally) Finish(name string) Point {
	var u unsure
	if t.rest != nil {
		u = *t.rest
	}
	u.certain.join(&terms{lower: t.sum, upper: t.sum, count: float64(t.count)})
	certain, all := u.certain.count, u.certain.count+u.possible.count
	var r Point
	switch {
	case all == 0:
		return Point{}
	case name == "count":
		r = r.within(certain, all, false)
	case name == "sum":
		u.certain.join(&u.possible)
		r = t.quotient(&u.certain, 1)
	default:
		r = t.mean(&u)
	}
	r.Presence, r.Missing = presenceOf(true, certain > 0), u.missing
	return r
}

// mean lies between that of the certain points, and that with all the possible ones at one end of their bounds.
func (t *Tally) mean(u *unsure) Point {
	n, more, withAll := u.certain.count, u.possible.count, u.any
	withAll.MayBeNaN = withAll.MayBeNaN || withAll.isUnbounded() || Add(withAll, u.certain.shape).MayBeNaN
	if n == 0 {
		return withAll
	}
	if more > 0 && more < inf {
		withAll = over(plus(t.quotient(&u.certain, 1), times(withAll, Exactly(more))), Exactly(n+more))
	}
	return Either(t.quotient(&u.certain, n), withAll)
}

// quotient returns a sum divided by n, with all that its terms have lost.
func (t *Tally) quotient(sum *terms, n float64) Point {
	p := sum.over(n)
	if t.rest != nil && !p.onlyNaN() {
		p = p.reaching(new(terms{sum.lower.Add(t.rest.below.Neg()), sum.upper.Add(t.rest.above), sum.shape, 0}).over(n))
	}
	if t.lossy == 0 || p.onlyNaN() {
		return p
	}
	lost := math.Nextafter(float64(t.lossy)/n*t.lost, inf)
	if p.Known() && p.magnitude() <= float64(t.lossy)*exact.Unit { // what is left of quotients that cancel
		return p.At(0).reaching(p.losingMore(lost, lost))
	}
	return p.losingMore(lost, lost)
}

// over returns the sum divided by n, and rounded once.
func (t *terms) over(n float64) Point {
	p := t.shape
	p.Presence = Certain
	var below, above exact.Side
	if finite(p.Lower) {
		p.Lower, below = nearest(t.lower, int(n), -inf)
	}
	if finite(t.shape.Lower) && finite(p.Upper) && t.lower == t.upper && !t.lower.IsInf() {
		p.Upper, above = p.Lower, below
	} else if finite(p.Upper) {
		p.Upper, above = nearest(t.upper, int(n), inf)
	}
	return p.Rounded(model.Rounding(below&exact.Below|above&exact.Above)).ofFiniteTerms(finite(t.shape.Lower), finite(t.shape.Upper))
}
