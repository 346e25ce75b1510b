package bounds

import (
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Tally has what a sum, a count or a mean needs of some points. Tallies add up, and the result does not depend on how the
// points were shared among them. The zero Tally has none.
type Tally struct {
	// These are for the points that are complete, certain and one finite number, as nearly all are.
	sum   exact.Sum
	count int32
	// So many of them came in bulk and were rounded, together by no more than lost.
	lossy int32
	lost  exact.Sum
	rest  *unsure
}

// unsure has the other points of a tally.
type unsure struct {
	certain, possible terms
	// any may be any of the possible ones.
	any     Point
	missing int64
}

// terms is the sum of some points.
type terms struct {
	// These have the finite bounds. In shape each of those counts as 0, so it tells of infinities and NaN.
	lower, upper exact.Sum
	shape        Point
	count        float64
	// These lead from there to the widest bounds.
	below, above exact.Sum
}

// Tallies tells whether a [Tally] can give the aggregation of some name.
func Tallies(name string) bool { return name == "sum" || name == "count" || name == "avg" }

// IsEmpty tells whether it has no point.
func (t *Tally) IsEmpty() bool { return t.count == 0 && t.rest == nil }

// Add adds a point that is not absent.
func (t *Tally) Add(p Point) {
	if p.Presence == Possible {
		t.AddCrowd(Crowd{p, 1}, inf)
		return
	}
	if p.lost {
		t.unsure().certain.noteLoss(p, 1, 1)
	}
	switch {
	case p.Missing > 0 || !p.Known() || !finite(p.Lower):
		t.unsure().join(&unsure{certain: termsOf(p, 1), missing: p.Missing})
	default:
		t.sum, t.count = t.sum.Add(p.term(p.Lower)), t.count+1
	}
}

// term returns what a finite bound counts as. One that was rounded is a short decimal only by chance.
func (p Point) term(bound float64) exact.Sum {
	if p.lost {
		return exact.Binary(bound)
	}
	return exact.Of(bound)
}

// AddCrowd adds series whose sum has a limit.
func (t *Tally) AddCrowd(c Crowd, limit float64) {
	each, below, above := c.orZero().reaching(c.Point), int64(c.Most), int64(c.Most)
	if c.Most > 0x1p53 {
		each, below, above = c.total(), 1, 1
	}
	each.MayBeNaN = each.MayBeNaN || c.Most > 1 && each.isUnbounded()
	if least, most := each.widestBounds(); limit < inf && !each.onlyNaN() && !exact.Of(most).Times(above).Less(exact.Of(limit)) {
		each, above = each.within(each.Lower, limit, false).between(least, limit), 1
	}
	total, missing := termsOf(each, c.Most), c.Missing
	total.noteLoss(each, below, above)
	total.lower, total.upper, c.Missing = total.lower.Times(below), total.upper.Times(above), 0
	t.unsure().join(&unsure{possible: total, any: c.widest(), missing: missing})
}

// noteLoss adds the way from the terms of a point to its widest bounds, so many times.
func (t *terms) noteLoss(p Point, below, above int64) {
	if !p.lost {
		return
	}
	wide := p.widest()
	if finite(p.Lower) {
		t.below = t.below.Add(exact.Of(-wide.Lower).Add(p.term(p.Lower)).Times(below))
	}
	if finite(p.Upper) {
		t.above = t.above.Add(exact.Of(wide.Upper).Add(p.term(-p.Upper)).Times(above))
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
	*t = terms{t.lower.Add(o.lower), t.upper.Add(o.upper), Add(t.shape, o.shape), t.count + o.count, t.below.Add(o.below), t.above.Add(o.above)}
}

func (u *unsure) join(o *unsure) {
	u.certain.join(&o.certain)
	if o.possible.count > 0 {
		u.possible.join(&o.possible)
	}
	u.any, u.missing = either(u.any, o.any), u.missing+o.missing
}

// Join adds another tally.
func (t *Tally) Join(o *Tally) {
	t.sum, t.count, t.lossy = t.sum.Add(o.sum), t.count+o.count, t.lossy+o.lossy
	if o.lossy > 0 {
		t.lost = t.lost.Add(o.lost)
	}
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
	if more > 0 && more <= 0x1p53 {
		all := termsOf(withAll, more)
		all.lower, all.upper = all.lower.Times(int64(more)), all.upper.Times(int64(more))
		all.join(&u.certain)
		withAll = t.quotient(&all, n+more)
	}
	return Either(t.quotient(&u.certain, n), withAll)
}

// quotient returns a sum divided by n, with all that its terms have lost.
func (t *Tally) quotient(sum *terms, n float64) Point {
	p := sum.over(n)
	if t.rest == nil && t.lossy == 0 || p.onlyNaN() {
		return p
	}
	if p.Known() && p.magnitude() <= float64(t.lossy)*exact.Unit { // what is left of quotients that cancel
		p = p.At(0)
	}
	wide := terms{lower: sum.lower.Add(sum.below.Add(t.lost).Neg()), upper: sum.upper.Add(sum.above).Add(t.lost), shape: sum.shape}
	return p.reaching(wide.over(n))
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
