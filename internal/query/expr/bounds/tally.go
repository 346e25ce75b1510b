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
	// These have the finite bounds, and the widest ones of those.
	lower, upper, least, most exact.Sum
	// These have the other bounds.
	oddLower, oddUpper float64
	mayBeNaN           bool
	count              float64
}

// IsTallied tells whether a [Tally] can give the aggregation of some name.
func IsTallied(name string) bool { return name == "sum" || name == "count" || name == "avg" }

// IsEmpty tells whether it has no point.
func (t *Tally) IsEmpty() bool { return t.count == 0 && t.rest == nil }

// Add adds a point that is not absent.
func (t *Tally) Add(p Point) { t.add(&p) }

func (t *Tally) add(p *Point) {
	switch {
	case p.Presence == Possible:
		t.AddCrowd(Crowd{*p, 1}, inf)
	case p.Missing == 0 && p.isPlain() && finite(p.Lower):
		t.sum.AddReading(p.Lower)
		t.count++
	default:
		u := t.unsure()
		if p.lost && p.isNumber() {
			u.certain.addRounded(p)
		} else {
			u.certain.add(p, 1, 1)
		}
		u.certain.count, u.missing = u.certain.count+1, u.missing+p.Missing
	}
}

// AddCrowd adds series whose sum has a limit.
func (t *Tally) AddCrowd(c Crowd, limit float64) {
	each, below, above := c.Point, int64(c.Most), int64(c.Most)
	if each.include(&sure); c.Most > 0x1p53 {
		each, below, above = c.total(), 1, 1
	}
	each.MayBeNaN = each.MayBeNaN || c.Most > 1 && each.isUnbounded()
	if least, most := each.widestBounds(); limit < inf && !each.onlyNaN() && !exact.Of(most).Times(above).Less(exact.Of(limit)) {
		each, above = each.within(each.Lower, limit, false).between(least, limit), 1
	}
	u := t.unsure()
	u.possible.add(&each, below, above)
	u.possible.count, u.missing, c.Missing = u.possible.count+c.Most, u.missing+c.Missing, 0
	u.any.include(new(c.widest()))
}

func (t *Tally) unsure() *unsure {
	if t.rest == nil {
		t.rest = new(unsure)
	}
	return t.rest
}

// add adds each bound of a point so many times.
func (t *terms) add(p *Point, below, above int64) {
	least, most := p.widestBounds()
	oddLower, oddUpper := addBound(&t.lower, &t.least, p.Lower, least, below), addBound(&t.upper, &t.most, p.Upper, most, above)
	t.addOdd(oddLower, oddUpper, p.MayBeNaN)
}

// addRounded adds one number that has lost something, as most rates have.
func (t *terms) addRounded(p *Point) {
	value := exact.Of(p.Lower)
	t.lower.Include(&value)
	t.upper.Include(&value)
	if p.least < p.Lower {
		t.least.AddReading(p.least)
	} else {
		t.least.Include(&value)
	}
	if p.most > p.Lower {
		t.most.AddReading(p.most)
	} else {
		t.most.Include(&value)
	}
}

// addBound returns a bound that is not finite, and otherwise 0.
func addBound(sum, widest *exact.Sum, bound, wide float64, times int64) (odd float64) {
	switch {
	case !finite(bound):
		return bound
	case times == 1:
		sum.AddReading(bound)
		widest.AddReading(wide)
	case bound != 0 || wide != 0:
		*sum, *widest = sum.Add(exact.Of(bound).Times(times)), widest.Add(exact.Of(wide).Times(times))
	}
	return 0
}

func (t *terms) addOdd(lower, upper float64, mayBeNaN bool) {
	if lower == 0 && upper == 0 || lower == t.oddLower && upper == t.oddUpper && lower != -upper {
		t.mayBeNaN = t.mayBeNaN || mayBeNaN
		return
	}
	if t.oddLower == 0 && t.oddUpper == 0 && !t.mayBeNaN && lower < upper {
		t.oddLower, t.oddUpper, t.mayBeNaN = lower, upper, mayBeNaN
		return
	}
	if t.oddLower == -inf && t.oddUpper == inf && lower == -inf && upper == inf {
		t.mayBeNaN = true
		return
	}
	sum := Add(t.shape(), Point{Lower: lower, Upper: upper, Flags: Flags{MayBeNaN: mayBeNaN}})
	t.oddLower, t.oddUpper, t.mayBeNaN = sum.Lower, sum.Upper, sum.MayBeNaN
}

// shape returns the sum with each finite bound as 0, which tells of infinities and NaN.
func (t *terms) shape() Point {
	return Point{Lower: t.oddLower, Upper: t.oddUpper, Flags: Flags{Presence: Certain, MayBeNaN: t.mayBeNaN}}
}

func (t *terms) join(o *terms) {
	if o.count == 0 {
		return
	}
	t.lower.Include(&o.lower)
	t.upper.Include(&o.upper)
	t.least.Include(&o.least)
	t.most.Include(&o.most)
	t.addOdd(o.oddLower, o.oddUpper, o.mayBeNaN)
	t.count += o.count
}

func (u *unsure) join(o *unsure) {
	u.certain.join(&o.certain)
	u.possible.join(&o.possible)
	u.any.include(&o.any)
	u.missing += o.missing
}

// Join adds another tally.
func (t *Tally) Join(o *Tally) {
	t.sum.Include(&o.sum)
	t.lost.Include(&o.lost)
	t.count, t.lossy = t.count+o.count, t.lossy+o.lossy
	if o.rest != nil {
		t.unsure().join(o.rest)
	}
}

// Finish returns the aggregation of some name.
func (t *Tally) Finish(name string) (r Point) {
	switch {
	case t.rest != nil || t.count == 0:
	case name == "count":
		r.Set(float64(t.count), 0)
		return r
	default:
		n := int64(t.count)
		if name == "sum" {
			n = 1
		}
		v, side := t.sum.Figure(n)
		if finite(v) && (t.lossy == 0 || t.losesNoDigit(v)) {
			r.setNear(v, side)
			return r
		}
	}
	return t.finishAny(name)
}

// losesNoDigit tells whether all sums within the tally's loss give one figure, and lie on one side of what that counts as.
// The units of the floats near the figure, of their midpoints and of all short decimals are multiples of some power of two. So it is
// enough that no such multiple lies within the loss.
func (t *Tally) losesNoDigit(figure float64) bool {
	const oneBits = 78 - 54 // a unit is 2⁻⁷⁸ of 1, apart from an odd factor, and a quarter of a last digit is 2⁻⁵⁴ of its float
	lost, bits := t.lost.Words(), min(int(math.Float64bits(figure)<<1>>53)-1023+oneBits, 62)
	if exact.AnyWide(&t.sum, &t.lost) || lost[1]|lost[2] != 0 || bits < 1 {
		return false
	}
	beyond := t.sum.Words()[0] & (1<<bits - 1)
	return beyond > lost[0] && 1<<bits-beyond > lost[0]
}

// finishAny is Finish without its short ways.
func (t *Tally) finishAny(name string) (r Point) {
	var u unsure
	if t.rest != nil {
		u = *t.rest
	}
	u.certain.join(&terms{lower: t.sum, upper: t.sum, least: t.sum, most: t.sum, count: float64(t.count)})
	certain, all := u.certain.count, u.certain.count+u.possible.count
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
	withAll.MayBeNaN = withAll.MayBeNaN || withAll.isUnbounded() || Add(withAll, u.certain.shape()).MayBeNaN
	if n == 0 {
		return withAll
	}
	if more > 0 && more <= 0x1p53 {
		all := u.certain
		all.add(&withAll, int64(more), int64(more))
		withAll = t.quotient(&all, n+more)
	}
	return Either(t.quotient(&u.certain, n), withAll)
}

// quotient returns a sum divided by n, with all that its terms have lost.
func (t *Tally) quotient(sum *terms, n float64) Point {
	p := sum.over(sum.lower, sum.upper, n)
	if t.rest == nil && t.lossy == 0 || p.onlyNaN() {
		return p
	}
	if p.Known() && p.magnitude() <= float64(t.lossy)*exact.Unit { // what is left of quotients that cancel
		p = p.At(0)
	}
	return p.reaching(sum.over(sum.least.Add(t.lost.Neg()), sum.most.Add(t.lost), n))
}

// over returns the sum with some of its bounds, divided by n, and rounded once.
func (t *terms) over(lower, upper exact.Sum, n float64) Point {
	p := t.shape()
	var below, above exact.Side
	if finite(p.Lower) {
		p.Lower, below = nearest(lower, int(n), -inf)
	}
	if finite(t.oddLower) && finite(p.Upper) && lower == upper && !lower.IsInf() {
		p.Upper, above = p.Lower, below
	} else if finite(p.Upper) {
		p.Upper, above = nearest(upper, int(n), inf)
	}
	return p.Rounded(model.Rounding(below&exact.Below|above&exact.Above)).ofFiniteTerms(finite(t.oddLower), finite(t.oddUpper))
}
