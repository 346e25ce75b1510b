package level

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// levels is one figure of a group's level throughout a bucket.
type levels struct {
	slots []float64 // each lasts for a period
	cuts  []cutSlot
	// How many of each there were before the last add.
	earlierSlots, earlierCuts int
}

// cutSlot is a level at the end of a piece, where it may last for less than a period.
type cutSlot struct {
	value  float64
	length int64
}

func (l *levels) reset() { l.slots, l.cuts = l.slots[:0], l.cuts[:0] }

// add adds consecutive steps, of which the first and the last have the lengths given.
func (l *levels) add(values []float64, first, last int64) {
	l.earlierSlots, l.earlierCuts = len(l.slots), len(l.cuts)
	if l.cuts = append(l.cuts, cutSlot{values[0], first}); len(values) > 1 {
		l.slots, l.cuts = append(l.slots, values[1:len(values)-1]...), append(l.cuts, cutSlot{values[len(values)-1], last})
	}
}

// copyEarlier takes what another had before its last add.
func (l *levels) copyEarlier(o *levels) {
	l.slots, l.cuts = append(l.slots, o.slots[:o.earlierSlots]...), append(l.cuts, o.cuts[:o.earlierCuts]...)
}

// percentile returns the least level at or below which p% of the total time lies. It halves the range
// of levels, and each pass moves that range's ends to levels that occur. A pass takes a twentieth of the
// time that partitioning would, and a total has few distinct levels.
func (l *levels) percentile(p, period, total int64) float64 {
	low, high := vector.Extremes(l.slots)
	for _, c := range l.cuts {
		low, high = min(low, c.value), max(high, c.value)
	}
	for pass := 0; low < high; pass++ {
		pivot := between(low, high, pass)
		count, below, above := vector.Split(l.slots, pivot)
		time := int64(count) * period
		for _, c := range l.cuts {
			if c.value <= pivot {
				time, below = time+c.length, max(below, c.value)
			} else {
				above = min(above, c.value)
			}
		}
		if 100*time >= p*total {
			high = below
		} else {
			low = above
		}
	}
	return low
}

// between returns a number from low up to, but not including, high. Levels of very different sizes
// could take a thousand halvings, so after some it halves the number of floats between them instead.
func between(low, high float64, pass int) float64 {
	const patience = 20
	middle := low/2 + high/2
	switch {
	case math.IsInf(high, 1):
		return math.MaxFloat64
	case pass < patience:
	case low < 0 && high > 0:
		middle = 0
	default:
		middle = math.Copysign(math.Float64frombits((math.Float64bits(math.Abs(low))+math.Float64bits(math.Abs(high)))/2), low+high)
	}
	if middle >= low && middle < high {
		return middle
	}
	return low
}
