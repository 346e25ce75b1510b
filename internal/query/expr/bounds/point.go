// Package bounds is the arithmetic of PromQL on values that are known only in part.
//
// Each function has one duty: whichever values its inputs really have, and whichever of them really
// are there, what Prometheus would give is allowed by the result. On exact inputs the result is exact.
// The package knows nothing of labels, clocks or storage.
package bounds

import "math"

// Presence says whether a series has a point at an instant.
type Presence uint8

// The presences, in order: min is "and", and max is "or".
const (
	Absent Presence = iota
	Possible
	Certain
)

// Not returns the presence of something that is there exactly when p's is not.
func (p Presence) Not() Presence { return Certain - p }

func presenceOf(possible, certain bool) Presence {
	switch {
	case !possible:
		return Absent
	case certain:
		return Certain
	}
	return Possible
}

// Point is what is known of one series at one instant. The zero Point is absent.
type Point struct {
	// Lower and Upper contain the value, if it is there and is a number. Both are NaN if it can be no number.
	// Here −0 lies below 0, since dividing by them gives opposite infinities.
	Lower, Upper float64
	// Missing is the most readings that the point can lack.
	Missing int64
	Flags
	// least and most are the bounds with all that rounding may have taken from them. They are 0 unless something was lost.
	least, most float64
}

// Flags are what a [Point] says besides its figures.
type Flags struct {
	Presence Presence
	// MayBeNaN allows the value to be NaN too, as in 0/0.
	MayBeNaN bool
	lost     bool
}

var (
	inf       = math.Inf(1)
	nan       = math.NaN()
	minusZero = math.Copysign(0, -1)
)

// Exactly returns a point that is certainly there, and has a known value.
func Exactly(v float64) Point { return Point{Lower: v, Upper: v, Flags: Flags{Certain, v != v, false}} }

// SetExactly makes an absent point what [Exactly] returns.
func (p *Point) SetExactly(v float64) {
	p.Lower, p.Upper, p.Presence, p.MayBeNaN = v, v, Certain, v != v
}

// IsSure is a quick test for the usual point: a certain one with one value, which is a number. Such a point is settled.
func (p *Point) IsSure() bool { return p.Presence == Certain && p.Lower == p.Upper && !p.MayBeNaN }

// Settled reports whether the point has one known value, or is known to be absent.
func (p Point) Settled() bool {
	return p.Presence == Absent || p.Presence == Certain && (p.onlyNaN() || (p.Lower == p.Upper || p.Missing == 0 && p.Overflowed()) && !p.MayBeNaN)
}

// Overflowed reports whether the point is a sum beyond the range of float64. Its near bound is the largest one, since
// arithmetic may bring it back within that range.
func (p Point) Overflowed() bool {
	return p.Lower == math.MaxFloat64 && p.Upper == inf || p.Lower == -inf && p.Upper == -math.MaxFloat64
}

// Value returns that of a settled point.
func (p Point) Value() float64 {
	if p.Lower == -inf {
		return -inf
	}
	return p.Upper
}

// Known reports whether the point, if it is there, has one value.
func (p Point) Known() bool {
	return math.Float64bits(p.Lower) == math.Float64bits(p.Upper) && !p.MayBeNaN || p.onlyNaN()
}

func (p Point) exact() bool      { return p.Presence == Certain && p.Known() }
func (p Point) onlyNaN() bool    { return p.Lower != p.Lower }
func (p Point) holdsZero() bool  { return p.Lower <= 0 && p.Upper >= 0 }
func (p Point) isInfinite() bool { return p.Lower == -inf || p.Upper == inf }
func (p Point) magnitude() float64 {
	return max(math.Abs(p.Lower), math.Abs(p.Upper))
}

// At returns the point with a known value in place of its bounds.
func (p Point) At(v float64) Point {
	return Point{Lower: v, Upper: v, Missing: p.Missing, Flags: Flags{p.Presence, v != v, false}}
}

// within returns the point with other bounds. One that is NaN, as ∞ − ∞ is, becomes infinite.
func (p Point) within(lower, upper float64, mayBeNaN bool) Point {
	if lower != lower {
		lower = -inf
	}
	if upper != upper {
		upper = inf
	}
	return Point{Lower: lower, Upper: upper, Missing: p.Missing, Flags: Flags{p.Presence, mayBeNaN, false}}
}

func (p Point) unknown() Point { return p.within(-inf, inf, true) }

// Needing returns p as it is if it is there only when q is too.
func (p Point) Needing(q Point) Point {
	p.Presence, p.Missing = min(p.Presence, q.Presence), p.Missing+q.Missing
	return p
}

// Unless returns p as it is if it is there only when q is not.
func (p Point) Unless(q Point) Point {
	q.Presence = q.Presence.Not()
	return p.Needing(q)
}

// Either returns a point that is p or q, and is there if one of them is.
func Either(p, q Point) Point { return Operator(either).carrying(p, q) }

// OneOf is Either for points that cannot both be there.
func OneOf(p, q Point) Point {
	if q.Presence == Certain {
		p, q = q, p
	}
	if p.Presence == Certain && q.Presence == Possible {
		p.Missing += q.Missing
		return p
	}
	return Either(p, q)
}

func either(p, q Point) Point {
	p.include(&q)
	return p
}

func (p *Point) include(q *Point) {
	switch {
	case q.Presence == Absent:
		return
	case p.Presence == Absent:
		*p = *q
		return
	case p.Lower != p.Lower:
		p.Lower, p.Upper = q.Lower, q.Upper
	case q.Lower == q.Lower:
		p.Lower, p.Upper = min(p.Lower, q.Lower), max(p.Upper, q.Upper)
	}
	p.Presence, p.Missing, p.MayBeNaN = max(p.Presence, q.Presence), p.Missing+q.Missing, p.MayBeNaN || q.MayBeNaN
}

func (p *Point) includeValue(v float64) {
	if p.Presence == Certain && v == v && p.Lower == p.Lower {
		p.Lower, p.Upper = min(p.Lower, v), max(p.Upper, v)
	} else {
		p.include(new(Exactly(v)))
	}
}

// HasPoint tells whether any of some points is not absent.
func HasPoint(points []Point) bool {
	for i := range points {
		if points[i].Presence != Absent {
			return true
		}
	}
	return false
}

// hull returns a point that may be any of some.
func hull(points []Point) (all Point) {
	for i := range points {
		all.include(&points[i])
	}
	return all
}

// hullWithLosses is hull for points that may have lost something.
func hullWithLosses(points []Point) Point {
	least, most := inf, -inf
	for i := range points {
		lower, upper := points[i].widestBounds()
		if points[i].Presence == Absent {
			continue
		}
		if lower < least {
			least = lower
		}
		if upper > most {
			most = upper
		}
	}
	return hull(points).between(least, most)
}
