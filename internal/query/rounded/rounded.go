// Package rounded has the figures that nodes exchange before [placement.ToldFeatures] are on. Those are floats, so a
// group that several nodes share is rounded more than once. That matters only where terms cancel, and for that some must
// be negative. So a negative figure comes with some slack, by which the bounds of the result are widened.
package rounded

import (
	"math"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// SlackFollows stands where a count or a time does, and is more than those can be.
const SlackFollows = 1 << 63

// lostShare allows for the worst rounding of a thousand additions in a row, and for the usual one of any number.
const lostShare = 0x1p-42

// tolerance is the share of itself within which a figure counts as exact.
const tolerance = 1e-9

// Slack returns that of some sums, each divided by a number, on the scale. An infinite bound needs none.
func (s Scale) Slack(over int64, sums ...exact.Sum) (slack float64) {
	for _, sum := range sums {
		if !sum.IsInf() && sum.Sign() < 0 {
			slack += min(-s.Float(sum, over), math.MaxFloat64) * lostShare
		}
	}
	return slack
}

// Cancelled tells whether the bounds of a complete cell leave its value in doubt. They allow for rounding thousands of
// times over, so only wide ones do.
func Cancelled(f model.Figures) bool { return f.Upper-f.Lower > 1e-5*math.Abs(f.Observed) }

// Allowing moves each bound outwards by a slack. It leaves that out where it is nothing beside the bound, or beside
// both 1 and the distance between the bounds. The figures of a complete cell are first made equal, if they nearly are.
func Allowing(f model.Figures, slack float64, complete bool) model.Figures {
	if complete && f.Upper-f.Lower <= 2*tolerance*math.Abs(f.Observed) && !math.IsInf(f.Observed, 0) {
		f.Lower, f.Upper = f.Observed, f.Observed
	}
	width := min(f.Upper-f.Lower, 1)
	if slack > tolerance*max(math.Abs(f.Lower), width) {
		f.Lower -= slack
	}
	if slack > tolerance*max(math.Abs(f.Upper), width) {
		f.Upper += slack
	}
	return f
}

// Scale is what sums are divided by on their way. Those that may overflow are shrunk.
type Scale bool

// The scales.
const (
	Plain  Scale = false
	Shrunk Scale = true
)

// halfShrink is the square root of what a shrunk sum is divided by.
const halfShrink = 1 << 32

// ScaleFor returns a scale that suits a figure.
func ScaleFor(figure float64) Scale { return math.Abs(figure) >= 0x1p900 }

// ScaleOf is ScaleFor for some sums.
func ScaleOf(sums ...exact.Sum) (scale Scale) {
	for _, s := range sums {
		scale = scale || Scale(!s.IsInf()) && ScaleFor(s.Float())
	}
	return scale
}

// Float returns a sum divided by a number, on the scale.
func (s Scale) Float(sum exact.Sum, over int64) float64 {
	if s == Plain {
		f, _ := sum.Over(over)
		return f
	}
	f, _ := sum.Over(1 << 62)
	return f / 4 / float64(over)
}

// Sum undoes Float.
func (s Scale) Sum(figure float64, over int64) exact.Sum {
	switch {
	case s == Shrunk:
		return exact.Binary(figure).Times(halfShrink).Times(halfShrink).Times(over)
	case over > 1:
		return exact.Binary(figure).Times(over)
	}
	return exact.Of(figure)
}
