// Package cadence holds the rules for readings that arrive without numbers. Such data cannot tell
// a loss from a pause, so all that can be known of it comes from its pace: the step at which
// readings were due at that time. See journal/unnumbered-data.md.
//
// Times and intervals are in milliseconds.
package cadence

import (
	"math"
	"slices"
)

// Silent tells whether a step between two readings is too long to be jitter: it is nearer to two
// usual intervals than to one. What happened in a silence is unknown.
func Silent(step, interval int64) bool { return step > Hold(interval) }

// Period returns the widest slot that divides the usual interval, and is no wider than limit.
func Period(interval, limit int64) int64 {
	best := int64(1)
	for d := int64(1); d*d <= interval; d++ {
		if interval%d != 0 {
			continue
		}
		if interval/d <= limit {
			return interval / d
		}
		if d <= limit {
			best = d
		}
	}
	return best
}

// Hold returns how long a reading must stand for the level, so that no step short of a silence
// leaves its source off.
func Hold(interval int64) int64 { return interval + interval/2 }

// IntervalOf undoes [Hold].
func IntervalOf(hold int64) int64 { return (2*hold + 1) / 3 }

// Usual returns the usual interval of a source, given some of its steps, which it sorts. That is
// the most common step. An average or a median would be pulled about by silences and extra rows.
func Usual(steps []int64) int64 {
	slices.Sort(steps)
	var common []int64
	for _, step := range steps {
		if around := near(steps, step, 0.1); len(around) > len(common) {
			common = around
		}
	}
	usual := common[len(common)/2]
	// Where readings are often lost, the most common step is a multiple of the true one.
	for parts := int64(4); parts > 1; parts-- {
		shorter := near(steps, usual/parts, 0.02)
		if len(shorter) > 0 && 2*len(shorter) >= len(near(steps, usual, 0.02)) {
			common, usual = shorter, shorter[len(shorter)/2]
			break
		}
	}
	if exact := len(near(steps, usual, 0)); exact > 1 && 2*exact > len(common) {
		return usual
	}
	return round(usual)
}

// near returns the sorted steps that differ from step by at most a share of it.
func near(sorted []int64, step int64, share float64) []int64 {
	slack := int64(float64(step) * share)
	from, _ := slices.BinarySearch(sorted, step-slack)
	to, _ := slices.BinarySearch(sorted, step+slack+1)
	return sorted[from:to]
}

// round returns the interval that somebody probably set, if jitter has blurred it.
func round(interval int64) int64 {
	for _, unit := range []int64{86_400_000, 3_600_000, 300_000, 60_000, 5000, 1000, 100, 10} {
		rounded := (interval + unit/2) / unit * unit
		if math.Abs(float64(rounded-interval)) <= 0.08*float64(interval) {
			return rounded
		}
	}
	return interval
}
