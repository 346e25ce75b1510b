package model

import "math"

// A sum of float64 is right to a tiny share of its terms' magnitudes. That is a tiny share of the sum too, unless
// terms cancel, and for that some must be negative. So each negative term gives its sum some slack: what rounding may
// have lost of it and of the terms that cancel it. Slack that matters widens the bounds, and a complete cell that
// has such bounds is worked out again with a [Sum].
const (
	// deep is the size from which a negative term's slack is reckoned where the term is added, so that a stray
	// value widens no more than it must. That of the others follows from each source's least value in a bucket.
	deep = 0x1p40
	// lostShare allows for the worst rounding of a thousand additions in a row, and for the usual one of any number.
	lostShare = 0x1p-42
	// tolerance is the share of itself within which a figure counts as exact.
	tolerance = 1e-9
)

// slackOf returns by how much a deep term widens the bounds of a sum, to each side.
func slackOf(term float64) float64 {
	if term > -deep || math.IsInf(term, 0) {
		return 0
	}
	return -term * lostShare
}

// LostOfSum returns what rounding may have taken from a sum whose terms do not cancel. One that is small and comes to a
// multiple of 1/1024 counts as exact: it has almost always lost nothing, and otherwise about 10⁻⁹ at most.
func LostOfSum(sum float64) float64 {
	size := math.Abs(sum)
	if size < 0x1p23 && size*1024 == math.Trunc(size*1024) || !(size <= math.MaxFloat64) {
		return 0
	}
	return size * lostShare
}

// SlackBelow returns the most slack of a term that is not deep, and no less than a negative value.
func SlackBelow(least float64) float64 { return min(-least, deep) * lostShare }

// Negligible tells whether a slack is too small to matter to a figure, by a good margin.
func Negligible(slack, figure float64) bool { return 4*slack <= tolerance*math.Abs(figure) }

// MayCancel tells whether values from least to greatest may lose much of their sum to rounding.
func MayCancel(least, greatest float64) bool { return least <= -deep && greatest >= deep/(1<<20) }

// settled returns the figures of a complete cell. They are equal, unless deep terms have cancelled.
func (f Figures) settled() Figures {
	if slack := f.Upper - f.Observed; !(slack > tolerance*math.Abs(f.Observed)) {
		f.Lower, f.Upper = f.Observed, f.Observed
	}
	return f
}

// Matters tells whether a slack matters to one of the bounds. It does not if it is nothing beside that bound, or
// beside both 1 and the distance between the bounds.
func (f Figures) Matters(slack, bound float64) bool {
	return slack > tolerance*max(math.Abs(bound), min(f.Upper-f.Lower, 1))
}

// allowing moves each bound outwards by a slack, if that matters.
func (f Figures) allowing(slack float64) Figures {
	wider := f
	if f.Matters(slack, f.Lower) {
		wider.Lower -= slack
	}
	if f.Matters(slack, f.Upper) {
		wider.Upper += slack
	}
	return wider
}

// joinSlack returns the slack of two sets of sources together.
func (a Across) joinSlack(x, y float64) float64 {
	if a.Sums() {
		return x + y
	}
	return max(x, y)
}

// Slacken adds the slack of some sources to a cell.
func (a Across) Slacken(c *Cell, slack float64) {
	if c.Shrunk {
		slack *= Shrink
	}
	c.Slack = a.joinSlack(c.Slack, slack)
}

// Combined returns the figures of a cell's stored readings, combined but not yet divided for an average.
func (a Across) Combined(c *Cell) float64 { return a.combine(c.Exact, c.Complete, c.Observed, c.Seen) }

// Slacken adds the slack of some sources' levels to cell i.
func (r *LevelRow) Slacken(i int, slack float64) {
	if r.Slack == nil {
		r.Slack = make([]float64, len(r.Cells))
	}
	if r.Across == AcrossSum {
		r.Slack[i] += slack
	} else {
		r.Slack[i] = max(r.Slack[i], slack)
	}
}

// Roughen appends some stretches, with each stored level that may cancel or overflow as a Rough one.
func Roughen(dst, stretches []Stretch, period int64) []Stretch {
	for _, st := range stretches {
		for i := 0; i < len(st.Values); i++ {
			if v := st.Values[i]; !IsHuge(v, v) {
				continue
			}
			at := st.From + int64(i)*period
			if i > 0 {
				dst = append(dst, Stretch{Span: Span{st.From, at}, Values: st.Values[:i]})
			}
			dst = append(dst, Stretch{Span: Span{at, at + period}, Value: st.Values[i]}.rough())
			st.From, st.Values, i = at+period, st.Values[i+1:], -1
		}
		if st.Held && !st.Doubtful && IsHuge(st.Value, st.Value) {
			st = st.rough()
		}
		if !st.Empty() {
			dst = append(dst, st)
		}
	}
	return dst
}

func (st Stretch) rough() Stretch {
	st.Held, st.Doubtful, st.Certain, st.Rough = true, true, true, true
	return st
}

// Cancelled tells whether the bounds of a complete cell leave its value in doubt. They allow for rounding thousands of
// times over, so only wide ones do.
func (f Figures) Cancelled() bool { return f.Upper-f.Lower > 1e-5*math.Abs(f.Observed) }
