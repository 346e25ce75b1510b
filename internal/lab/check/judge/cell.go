package judge

import (
	"math"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/client"
)

// cell is one bucket of one source, or of a group.
type cell struct {
	client.Counts
	observed, lower, upper float64
	// Honest bounds are no narrower than tightLower and tightUpper. These differ from the required
	// ones only for a group's average, and for a level.
	tightLower, tightUpper float64
	// magnitude is the sum of the magnitudes of the figures' terms.
	magnitude float64
	// coverage is set for a level.
	coverage float64
}

// blankCell has no figures.
func blankCell() cell {
	none := math.NaN()
	return cell{observed: none, lower: none, upper: none, tightLower: none, tightUpper: none}
}

func (c *cell) certain() bool  { return c.Stored+c.AtLeast > 0 }
func (c *cell) optional() bool { return !c.certain() && c.Missing > 0 }

// between returns those of some ordered readings that lie in [from, to).
func between(readings []atom, from, to int64) []atom {
	place := func(t int64) int {
		return sort.Search(len(readings), func(i int) bool { return readings[i].time >= t })
	}
	return readings[place(from):place(to)]
}

// cells reduces a source's readings, which are in order, in each bucket.
func (s *source) cells(readings []atom, holes []hole, l limits, over string, edges []int64) []cell {
	cells := make([]cell, len(edges)-1)
	for i := range cells {
		from, to := edges[i], edges[i+1]
		in := between(readings, from, to)
		holeAfter := len(in) == 0 || slices.ContainsFunc(holes, func(h hole) bool { return h.from > in[len(in)-1].time && h.from < to })
		cells[i] = reduce(in, s.counts(holes, len(in), from, to), holeAfter, l, over)
	}
	return cells
}

// times multiplies so that zero times infinity is zero.
func times(k, x float64) float64 {
	if k == 0 {
		return 0
	}
	return k * x
}

func finite(x float64) float64 {
	if math.IsInf(x, 0) || math.IsNaN(x) {
		return 0
	}
	return math.Abs(x)
}

// reduce applies the table of bounds for one source.
func reduce(in []atom, counts client.Counts, holeAfter bool, l limits, over string) cell {
	c := cell{Counts: counts}
	n, k0, k1 := float64(len(in)), float64(counts.AtLeast), float64(counts.Missing)
	if !c.certain() {
		k0 = 1
	}
	sum, last, least, greatest := 0.0, 0.0, l.hi, l.lo
	for _, a := range in {
		last = a.value()
		sum, least, greatest, c.magnitude = sum+last, min(least, last), max(greatest, last), c.magnitude+math.Abs(last)
	}
	c.magnitude += k1 * max(finite(l.lo), finite(l.hi))
	switch over {
	case "avg":
		c.observed, c.lower, c.upper = sum/n, (sum+times(k1, l.lo))/(n+k1), (sum+times(k1, l.hi))/(n+k1)
		c.magnitude /= max(n, 1)
		return c
	case "sum":
		c.observed, c.lower, c.upper = sum, sum+min(times(k0, l.lo), times(k1, l.lo)), sum+max(times(k0, l.hi), times(k1, l.hi))
		return c
	case "count":
		c.observed, c.lower, c.upper = n, n+k0, n+k1
	case "min":
		if c.observed, c.lower, c.upper = least, least, least; k1 > 0 {
			c.lower = l.lo
		}
	case "max":
		if c.observed, c.lower, c.upper = greatest, greatest, greatest; k1 > 0 {
			c.upper = l.hi
		}
	case "last":
		if c.observed, c.lower, c.upper = last, last, last; holeAfter {
			c.lower, c.upper = l.lo, l.hi
		}
	}
	c.magnitude = max(finite(c.observed), finite(c.lower), finite(c.upper))
	return c
}

// combine reduces one bucket, or one instant, across a group's sources.
func combine(sources []*cell, across string) cell {
	g := blankCell()
	// Upper bounds are negated, so that the rules for lower bounds serve for both.
	var observed []float64
	var lows, highs side
	for _, c := range sources {
		g.Stored, g.Missing, g.InTail = g.Stored+c.Stored, g.Missing+c.Missing, g.InTail+c.InTail
		if c.Stored > 0 {
			observed = append(observed, c.observed)
		}
		if c.certain() {
			lows.certain, highs.certain = append(lows.certain, c.lower), append(highs.certain, -c.upper)
		} else if c.optional() {
			lows.optional, highs.optional = append(lows.optional, c.lower), append(highs.optional, -c.upper)
		}
		g.magnitude += c.magnitude
	}
	if len(observed) > 0 {
		g.observed = side{certain: observed}.lower(across)
	}
	switch {
	case g.Stored+g.Missing == 0:
		return g
	case across == "count":
		g.lower, g.upper, g.magnitude = lows.lower(across), float64(len(lows.certain)+len(lows.optional)), 0
	case across == "min":
		g.lower, g.upper = lows.lower("min"), -highs.lower("max")
	case across == "max":
		g.lower, g.upper = lows.lower("max"), -highs.lower("min")
	default:
		g.lower, g.upper = lows.lower(across), -highs.lower(across)
	}
	if g.tightLower, g.tightUpper = g.lower, g.upper; across == "avg" {
		g.tightLower, g.tightUpper = lows.leastMean(), -highs.leastMean()
	}
	return g
}

// side is the lower bounds of a group's sources. It has at least one.
type side struct{ certain, optional []float64 }

func total(xs []float64) (sum float64) {
	for _, x := range xs {
		sum += x
	}
	return sum
}

// lower applies the table of bounds across sources.
func (s side) lower(across string) float64 {
	sum, c, p := total(s.certain), float64(len(s.certain)), float64(len(s.optional))
	switch {
	case across == "count":
		return c
	case across == "sum":
		for _, l := range s.optional {
			sum += min(0, l)
		}
		return sum
	case across == "min" || c == 0:
		return slices.Min(slices.Concat(s.certain, s.optional))
	case across == "max":
		return slices.Max(s.certain)
	case p == 0:
		return sum / c
	}
	return min(sum/c, (sum+p*slices.Min(s.optional))/(c+p))
}

// leastMean is the least average that any choice of optional sources gives.
func (s side) leastMean() float64 {
	sum, n, least := total(s.certain), float64(len(s.certain)), math.Inf(1)
	if n > 0 {
		least = sum / n
	}
	for _, l := range slices.Sorted(slices.Values(s.optional)) {
		sum, n = sum+l, n+1
		least = min(least, sum/n)
	}
	return least
}

// atMost reports whether a ≤ b, to within the stated precision of figures whose terms have that magnitude.
func atMost(a, b, magnitude float64) bool { return a <= b+1e-9*magnitude+1e-300 }

func same(a, b, magnitude float64) bool {
	return math.IsNaN(a) && math.IsNaN(b) || atMost(a, b, magnitude) && atMost(b, a, magnitude)
}
