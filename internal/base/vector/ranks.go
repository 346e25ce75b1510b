package vector

import (
	"math"
	"math/bits"
)

// Lasting says how long each of some levels lasts: a period, less what the first and the last of them lack.
type Lasting struct{ Period, FirstLacks, LastLacks int64 }

// SurelyReached returns a level that at least n of some levels are at or above, or with a sign of -1 at or below. It deals them
// out to n lanes or more, and every lane reaches the least of their peaks. With too few levels it is an infinity.
func SurelyReached(levels []float64, n int, sign float64) float64 {
	lanes, whole := padded(n), len(levels)&^(Block-1)
	switch {
	case lanes > whole:
		return math.Inf(-1) * sign
	case accelerated:
		return leastPeakKernel(&levels[0], whole, lanes, sign) * sign
	}
	least := math.Inf(1)
	for lane := range lanes {
		peak := math.Inf(-1)
		for i := lane; i < whole; i += lanes {
			peak = max(peak, levels[i]*sign)
		}
		least = min(least, peak)
	}
	return least * sign
}

// A [Ranker] takes up to mostRanked levels, and compares up to mostCompared with each other.
const mostRanked, mostCompared = 480, 64

// Ranker finds percentiles of few levels. Its zero value is ready.
type Ranker struct{ room [mostRanked + Block]float64 }

// Reached returns the greatest level that some levels are at or above for so long, which is more than 0 and no longer than
// all last. With a sign of -1 it is the least that they are at or below. It fails where halving their range would be quicker.
func (r *Ranker) Reached(levels []float64, l Lasting, time int64, sign float64) (level float64, ok bool) {
	if !accelerated || len(levels) > mostRanked {
		return 0, false
	}
	floor := SurelyReached(levels, int((time+l.FirstLacks+l.LastLacks+l.Period-1)/l.Period), sign)
	n := len(AppendBeyond(r.room[:0], levels, floor, sign))
	if int64(n)*l.Period < time || n > mostCompared {
		return floor, int64(n)*l.Period < time
	}
	return rankKernel(&r.room[0], n, &l, time, floor, levels[0], levels[len(levels)-1], sign) * sign, true
}

// FewHeights is how many heights a [HeightCounts] tells apart.
const FewHeights = 256

// countsApart keeps the lanes from sharing few cache sets.
const countsApart = FewHeights + 16

// HeightCounts has how often each lane has had each height.
type HeightCounts [Lanes + 1][countsApart]int32 // the last means nothing

// Of returns the counts of a lane, which may be cleared.
func (c *HeightCounts) Of(lane int) []int32 { return c[lane][:FewHeights] }

// Add counts some lanes of some rows.
func (c *HeightCounts) Add(lanes uint64, rows []NarrowRow) {
	if n := len(rows) &^ 1; accelerated && n > 0 && lanes != 0 {
		heightCountsKernel(c, &rows[0], n, lanes)
		rows = rows[n:]
	}
	for r := range rows {
		for left := lanes; left != 0; left &= left - 1 {
			lane := bits.TrailingZeros64(left)
			c[lane][uint8(rows[r][lane])]++
		}
	}
}
