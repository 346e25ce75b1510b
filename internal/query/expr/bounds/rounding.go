package bounds

import (
	"math"
	"sync"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// A sum is rounded, and what that took from it is all that is left if it then cancels with another. So a point carries
// its widest bounds too. Arithmetic works on the bounds as they are, and [Point.Outer] moves them outwards for
// an answer. Comparisons, and functions that jump, allow for all that was lost.

// tolerance is the share of itself within which a bound is left as it is.
const tolerance = 1e-9

// widestBounds returns the bounds with all that was lost.
func (p *Point) widestBounds() (least, most float64) {
	least, most = p.Lower, p.Upper
	if p.lost && p.least < least {
		least = p.least
	}
	if p.lost && p.most > most {
		most = p.most
	}
	return least, most
}

// between returns the point with losses that reach just so far. An end that is NaN loses nothing.
func (p Point) between(least, most float64) Point {
	p.lost, p.least, p.most = least < p.Lower || most > p.Upper, least, most
	if p.least, p.most = p.widestBounds(); !p.lost {
		p.least, p.most = 0, 0
	}
	return p
}

func (p Point) lostBelow() float64 {
	if p.lost && p.least < p.Lower {
		return addUp(p.Lower, -p.least)
	}
	return 0
}

func (p Point) lostAbove() float64 {
	if p.lost && p.most > p.Upper {
		return addUp(-p.Upper, p.most)
	}
	return 0
}

func (p Point) losing(below, above float64) Point {
	p.lost = false
	return p.losingMore(below, above)
}

// HasLost reports whether rounding may have moved the point's bounds.
func (p Point) HasLost() bool { return p.lost }

func anyLost(points []Point) bool {
	for i := range points {
		if points[i].lost {
			return true
		}
	}
	return false
}

// losingMore adds to what the point has lost.
func (p Point) losingMore(below, above float64) Point {
	least, most := p.widestBounds()
	if below > 0 {
		least = 0 - addUp(-least, below)
	}
	if above > 0 {
		most = addUp(most, above)
	}
	return p.between(least, most)
}

// Rounded returns the point with bounds that have been rounded in some way.
func (p Point) Rounded(how model.Rounding) Point {
	if how == 0 {
		return p
	}
	least, most := p.widestBounds()
	return p.between(model.Figures{Lower: least, Upper: most, Rounding: how}.Widest())
}

// Set makes an absent point that of a number which has been rounded in some way.
func (p *Point) Set(v float64, how model.Rounding) {
	if p.Lower, p.Upper, p.Presence = v, v, Certain; how == 0 {
		return
	}
	if least, most := (model.Figures{Lower: v, Upper: v, Rounding: how}).Widest(); least < most {
		p.lost, p.least, p.most = true, least, most
	}
}

// Rough is Rounded where nothing tells how. It allows thousands of last digits, but none for a small bound that is a
// multiple of 1/1024.
func (p Point) Rough() Point {
	lost := func(bound float64) float64 {
		size := math.Abs(bound)
		if size < 0x1p23 && size*1024 == math.Trunc(size*1024) || !finite(size) {
			return 0
		}
		return size * 0x1p-38
	}
	return p.losingMore(lost(p.Lower), lost(p.Upper))
}

// Near returns a point with a value whose bounds allow for its rounding.
func Near(f model.Figures) Point {
	if !finite(f.Observed) {
		return Exactly(f.Observed).ofFiniteTerms(true, true)
	}
	return Exactly(f.Observed).between(f.Lower, f.Upper)
}

// ofFiniteTerms keeps the near bound of a sum finite if the terms of that bound are.
func (p Point) ofFiniteTerms(lower, upper bool) Point {
	if lower {
		p.Lower = min(p.Lower, math.MaxFloat64)
	}
	if upper {
		p.Upper = max(p.Upper, -math.MaxFloat64)
	}
	return p
}

// Outer returns the point with bounds that allow for what was lost, where that is more than their tolerance.
func (p Point) Outer() Point {
	if !p.lost {
		return p
	}
	least, most := p.widestBounds()
	if least > -inf && p.Lower-least <= tolerance*math.Abs(p.Lower) && p.Lower < inf {
		least = p.Lower
	}
	if most < inf && most-p.Upper <= tolerance*math.Abs(p.Upper) && p.Upper > -inf {
		most = p.Upper
	}
	return p.within(least, most, p.MayBeNaN)
}

// IsItsOwnBound is a quick test that [Point.Outer] would leave the bounds of a point with one value as they are.
func (p *Point) IsItsOwnBound() bool {
	return p.most-p.least <= tolerance/2*math.Abs(p.Lower) && finite(p.Lower)
}

// lastDigitsShare is the share of a figure, or of 1, that a long chain of roundings may have lost.
const lastDigitsShare = 1e-12

// Ties reports whether two complete figures may differ only by their rounding. Either they have the same value, as two rates of
// equal counters have, or they have lost no more than last digits and may be equal.
func Ties(a, b Point) bool {
	if !a.lost && !b.lost || a.Missing+b.Missing > 0 || !a.Known() || !b.Known() {
		return false
	}
	x, y := a.widest(), b.widest()
	lost := x.Upper - x.Lower + (y.Upper - y.Lower)
	return a.Lower == b.Lower || x.Lower <= y.Upper && y.Lower <= x.Upper && lost <= lastDigitsShare*max(1, math.Abs(a.Lower))
}

// WithoutLosses returns the point as if its bounds had not been rounded.
func (p Point) WithoutLosses() Point { return p.between(p.Lower, p.Upper) }

// DropLosses makes some points as if their bounds had not been rounded.
func DropLosses(points []Point) {
	for i := range points {
		p := &points[i]
		p.lost, p.least, p.most = false, 0, 0
	}
}

// widest returns the point with bounds that allow for all that was lost.
func (p Point) widest() Point {
	p.Lower, p.Upper = p.widestBounds()
	p.lost, p.least, p.most = false, 0, 0
	return p
}

// addUp is a + b, rounded up.
func addUp(a, b float64) float64 {
	sum, lost := exact.TwoSum(a, b)
	if lost > 0 {
		return stepped(sum, exact.Above)
	}
	return sum
}

// carrier gives the result of a reduction what it has lost, given its points. Some of those may be absent.
type carrier func(r Point, points []Point) Point

func (carry carrier) around(reduce Aggregation) Aggregation {
	return func(points []Point) Point { return carry(reduce(points), points) }
}

// carryBy is for a reduction that tells what it loses itself, and whose bounds narrow with those of its points.
func carryBy(reduce Aggregation) carrier {
	return func(r Point, points []Point) Point {
		if !anyLost(points) {
			return r
		}
		return r.reaching(reduce.ofWidest(points))
	}
}

func (reduce Aggregation) carrying() Aggregation { return carryBy(reduce).around(reduce) }

var widened = sync.Pool{New: func() any { return new([]Point) }}

// ofWidest reduces those of some points that may be there, with bounds that allow for all that they have lost.
func (reduce Aggregation) ofWidest(points []Point) Point {
	room := widened.Get().(*[]Point)
	defer widened.Put(room)
	*room = (*room)[:0]
	for _, p := range points {
		if p.Presence != Absent {
			*room = append(*room, p.widest())
		}
	}
	if len(*room) == 0 {
		return Point{}
	}
	return reduce(*room)
}

// losingAboveZero is losingMore for a result that is never negative.
func (p Point) losingAboveZero(below, above float64) Point {
	least, most := new(p.losingMore(below, above)).widestBounds()
	return p.between(max(least, 0), most)
}

func countsUp(name string) bool { return name == "rate" || name == "irate" || name == "increase" }

// confinedTo is [Point.reaching] for bounds that their own rounding may have taken beyond the other's.
func (p Point) confinedTo(wide Point) Point {
	least, most := wide.widestBounds()
	for _, bound := range [...]*float64{&p.Lower, &p.Upper} {
		if finite(*bound) && (*bound < least || *bound > most) {
			*bound = min(max(*bound, least), most)
		}
	}
	return p.between(least, most)
}

// withRoom is for bounds that a later answer may meet by other arithmetic. It leaves room for the rounding of that.
func (p Point) withRoom() Point {
	up := func(v float64) float64 { // which keeps its sign
		if v > 0 {
			return float64(v*(1+2*fewRoundings)) + tiniest
		}
		return math.Copysign(min(float64(v*(1-2*fewRoundings))+tiniest, 0), v)
	}
	least, most := p.widestBounds()
	return p.between(-up(-least), up(most))
}

// tiniest is more than a few roundings take from a figure that is too small to have all its digits.
const tiniest = 0x1p-1060

// answersLeft multiplies an allowance for arithmetic that does not keep order. Each later answer has less missing or in doubt,
// and so lies within this one however both are rounded.
func answersLeft(missing int64, doubts int) float64 { return 1 + 2*(float64(missing)+float64(doubts)) }
