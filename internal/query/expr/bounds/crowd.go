package bounds

// Crowd stands for up to Most series that a hole may hide. Each may be there or not, with any value within the bounds.
// Most may be infinite.
type Crowd struct {
	Point
	Most float64
}

// total returns what the series add to a sum.
func (c Crowd) total() Point {
	repeated := func(v float64) Point {
		if v == 0 {
			return Exactly(v)
		}
		return times(Exactly(v), Exactly(c.Most))
	}
	each := c.widest().orZero()
	if each.onlyNaN() {
		return each
	}
	lower, upper := repeated(each.Lower), repeated(each.Upper)
	return each.within(lower.Lower, upper.Upper, each.MayBeNaN || each.isUnbounded()).between(lower.widest().Lower, upper.widest().Upper)
}

func (p Point) isUnbounded() bool { return p.Lower == -inf && p.Upper == inf }

// Among is the aggregation of some name, or else scalar, for points and crowds together. It may append to the points.
func (reduce Aggregation) Among(name string, points []Point, crowds []Crowd) Point {
	if len(crowds) == 0 {
		return reduce(points)
	}
	if IsTallied(name) {
		var t Tally
		for _, p := range points {
			t.Add(p)
		}
		for _, c := range crowds {
			t.AddCrowd(c, inf)
		}
		return t.Finish(name)
	}
	each := 2.0 // two are as good as many, unless their number matters
	if Aggregator(name).Spells() {
		each = inf
	}
	for _, c := range crowds {
		points = append(points, c.Point)
	}
	if each == inf && areTooMany(crowds) {
		any := hullWithLosses(points)
		r := reduce([]Point{any, any})
		r.Missing -= any.Missing
		return r
	}
	for _, c := range crowds {
		c.Missing = 0
		for range int(min(c.Most, each)) - 1 {
			points = append(points, c.Point)
		}
	}
	return reduce(points)
}

// areTooMany tells whether some crowds stand for too many series to take them one by one.
func areTooMany(crowds []Crowd) bool {
	all := 0.0
	for i := range crowds {
		all += crowds[i].Most
	}
	return all > mostSpelled
}
