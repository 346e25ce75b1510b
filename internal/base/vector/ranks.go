package vector

// Lasting says how long each of some levels lasts: a period, less what the first and the last of them lack.
type Lasting struct{ Period, FirstLacks, LastLacks int64 }

// mostRanked is the most levels that Reached takes. The kernel's frame has room for them.
const mostRanked = 480

// Reached returns the greatest level that some levels are at or above for so long, which is more than 0 and no longer than
// all last. With a sign of -1 it is the least that they are at or below. It fails where halving their range would be quicker.
//
// The levels are dealt out to as many lanes as would last that long. Every lane reaches the least of their peaks. The few levels
// above that are then each compared with all the others.
func Reached(levels []float64, l Lasting, time int64, sign float64) (level float64, ok bool) {
	if !accelerated || !hasWide || len(levels) > mostRanked {
		return 0, false
	}
	lanes := padded(int((time + l.FirstLacks + l.LastLacks + l.Period - 1) / l.Period))
	return reachedKernel(&levels[0], len(levels), lanes, &l, time, sign)
}
