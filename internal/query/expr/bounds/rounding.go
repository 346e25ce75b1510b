package bounds

import (
	"math"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/model"
)

// A sum is rounded, and what that took from it is all that is left if it then cancels with another. So a point carries
// what each of its bounds may have lost. Arithmetic works on the bounds as they are, and [Point.Outer] moves them outwards for
// an answer. Comparisons, and functions that jump, allow for all that was lost.

// tolerance is the share of itself within which a bound is left as it is.
const tolerance = 1e-9

// loss is how far the true bounds may lie below and above a point's. Each half is the leading bits of a float64,
// rounded up, or one of the codes below.
type loss uint32

const (
	droppedBits = 47
	// As leading bits these would be NaN. toZero is a loss of the bound's own size. tiniest + n is n times the least
	// float64, for which the leading bits would allow 2⁴⁷ times as much.
	tiniest, toZero loss = 0xffe0, 0xffff
)

// pack returns one half of a loss, given how far its bound can move until it is 0. It is never less than v.
func pack(v, room float64) loss {
	if !(v > 0) {
		return 0
	}
	bits := math.Float64bits(v)
	if bits < uint64(toZero-tiniest) {
		return tiniest + loss(bits)
	}
	half := leadingBits(v)
	if v <= room && unpack(half, room) > room {
		return toZero
	}
	return half
}

func unpack(half loss, room float64) float64 {
	switch {
	case half == toZero:
		return room
	case half > tiniest:
		return math.Float64frombits(uint64(half - tiniest))
	}
	return math.Float64frombits(uint64(half) << droppedBits)
}

func (p Point) lostBelow() float64 { return unpack(p.lost>>16, p.Lower) }
func (p Point) lostAbove() float64 { return unpack(p.lost&0xffff, -p.Upper) }

func (p Point) losing(below, above float64) Point {
	p.lost = pack(below, p.Lower)<<16 | pack(above, -p.Upper)
	return p
}

func leadingBits(v float64) loss { return loss((math.Float64bits(v)-1)>>droppedBits + 1) }

// HasLost reports whether rounding may have moved the point's bounds.
func (p Point) HasLost() bool { return p.lost != 0 }

// losingMore adds to what the point has lost.
func (p Point) losingMore(below, above float64) Point {
	return p.losing(addUp(p.lostBelow(), below), addUp(p.lostAbove(), above))
}

// Rounded returns the point with bounds that have been rounded in some way.
func (p Point) Rounded(how model.Rounding) Point {
	if how == 0 {
		return p
	}
	return p.losingMore(model.Figures{Lower: p.Lower, Upper: p.Upper, Rounding: how}.Lost())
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
	return Exactly(f.Observed).losing(f.Observed-f.Lower, f.Upper-f.Observed)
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
	if p.lost == 0 {
		return p
	}
	below, above := p.lostBelow(), p.lostAbove()
	if below < inf && !(below > tolerance*math.Abs(p.Lower)) {
		below = 0
	}
	if above < inf && !(above > tolerance*math.Abs(p.Upper)) {
		above = 0
	}
	return p.moved(below, above)
}

// confined returns a point that is known to lie from least to most, with no loss that reaches past either. No loss can
// end just there, so the bound itself moves. The point then has no one value, and truly rounding has left that in doubt.
func (p Point) confined(least, most float64) Point {
	if p.lost == 0 {
		return p
	}
	outer, below, above := p.Outer(), p.lostBelow(), p.lostAbove()
	if outer.Lower < least {
		if below = 0; least < p.Lower {
			p.Lower = least
		}
	}
	if outer.Upper > most {
		if above = 0; most > p.Upper {
			p.Upper = most
		}
	}
	return p.losing(below, above)
}

// widest returns the point with bounds that allow for all that was lost.
func (p Point) widest() Point {
	if p.lost == 0 {
		return p
	}
	return p.moved(p.lostBelow(), p.lostAbove())
}

func (p Point) moved(below, above float64) Point {
	if p.lost = 0; p.onlyNaN() {
		return p
	}
	lower, upper := p.Lower, p.Upper
	if below > 0 {
		lower = 0 - addUp(-lower, below)
	}
	if above > 0 {
		upper = addUp(upper, above)
	}
	return p.within(lower, upper, p.MayBeNaN)
}

// addUp is a + b, rounded up.
func addUp(a, b float64) float64 {
	sum, lost := twoSum(a, b)
	if lost > 0 {
		return math.Nextafter(sum, inf)
	}
	return sum
}

// twoSum returns a + b, and what rounding took from it.
func twoSum(a, b float64) (sum, lost float64) {
	sum = a + b
	ofB := sum - a
	return sum, (a - (sum - ofB)) + (b - ofB)
}

// carrier gives the result of a reduction what it has lost, given its points. Some of those may be absent.
type carrier func(r Point, points []Point) Point

func (carry carrier) around(reduce Aggregation) Aggregation {
	return func(points []Point) Point { return carry(reduce(points), points) }
}

// carryBy is for a reduction that tells what it loses itself, and whose bounds narrow with those of its points.
func carryBy(reduce Aggregation) carrier {
	return func(r Point, points []Point) Point {
		if !slices.ContainsFunc(points, Point.HasLost) {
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

// mostLost returns what one of some points may lack where it cancels with another. Of bounds that are far apart,
// that goes by the smaller: the other point's is then as large as the greater.
func mostLost(points []Point) (most float64) {
	for i := range points {
		switch p := &points[i]; {
		case p.Presence == Absent || p.lost == 0:
		case p.Known() || p.isInfinite():
			most = max(most, p.lostBelow(), p.lostAbove())
		default:
			most = max(most, min(p.lostBelow(), p.lostAbove()))
		}
	}
	return most
}

func carryDeviation(r Point, points []Point) Point {
	most := mostLost(points)
	return r.losingAboveZero(r.lostBelow()+most, r.lostAbove()+most)
}

func carryVariance(r Point, points []Point) Point {
	most := mostLost(points)
	lost := most * (most + 2*math.Sqrt(r.Upper))
	return r.losingAboveZero(r.lostBelow()+lost, r.lostAbove()+lost)
}

// losingAboveZero is for a result that is never negative.
func (p Point) losingAboveZero(below, above float64) Point {
	return p.losing(min(below, p.Lower), above)
}

// carryChange is for the change between points of a window. A reset that rounding has made up adds a whole value to it.
func (w *Window) carryChange(name string, r, ahead Point) Point {
	most := mostLost(w.Points)
	if most == 0 {
		return r
	}
	r = r.losingChange(name, w.perChange(name, most, ahead))
	if madeUp, _ := w.stepsInDoubt(Comparison{less: true}); madeUp > 0 && countsUp(name) && r.Lower > 0 {
		return r.within(0, r.Upper, r.MayBeNaN).losing(0, r.lostAbove())
	}
	return r
}

func countsUp(name string) bool { return name == "rate" || name == "irate" || name == "increase" }

// perChange returns what a function of changes loses, if each sample has lost so much. Prometheus may extrapolate
// about three times. A slope is that for each second between two samples, and a prediction goes on along it.
func (w *Window) perChange(name string, lost float64, ahead Point) float64 {
	gap := w.Step
	if n := len(w.Samples); gap == 0 && n > 1 {
		gap = (w.Samples[n-1].T - w.Samples[0].T) / int64(n-1)
	}
	lost *= 8
	switch name {
	case "rate":
		return lost / seconds(w.To-w.From)
	case "irate", "deriv":
		return lost / seconds(max(gap, 1))
	case "predict_linear":
		return lost * (1 + ahead.magnitude()/seconds(max(gap, 1)))
	}
	return lost
}

func (p Point) losingChange(name string, lost float64) Point {
	if countsUp(name) && p.Lower >= 0 {
		return p.losingAboveZero(p.lostBelow()+lost, p.lostAbove()+lost)
	}
	return p.losingMore(lost, lost)
}
