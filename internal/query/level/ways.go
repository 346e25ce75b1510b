package level

import "sync/atomic"

// Way is one by which levels are worked out. All give the same bits.
type Way uint8

// The ways.
const (
	ByDays            Way = iota // a group's area in a whole day, from a file's contents
	ByHours                      // in hours
	ByTotals                     // between any slots
	ByTotalsOfSlots              // its level in each slot
	ByLanes                      // the areas of some of its lanes
	BySumsOfLanes                // the same, and their counts, where a row is one slot
	ByLanesOfSlots               // their level in each slot
	ByRuns                       // the head, and loose groups
	ByChains                     // what lies between the chains of held sources
	ByPauses                     // of unheld sources
	ByWalkedDays                 // a source's day that nothing stored may stand for
	ByListingAgain               // holes that are too many to keep
	ByReducingEarly              // a group of one task, day by day
	ByFolds                      // a figure for each source and pane
	BySifting                    // a percentile of a lone source, from few of its readings
	BySiftingRows                // the same, hour by hour and without their times
	ByCountingHeights            // the same, where they have few values
	ByPages                      // the level in each slot, from files of an older format
	ByWalk                       // reading by reading
	Ways
)

var taken [Ways]atomic.Bool

func took(way Way) {
	if !taken[way].Load() {
		taken[way].Store(true)
	}
}

// Taken tells whether any question has taken a way since the last call. It lets tests show that they reach them all.
func Taken(way Way) bool { return taken[way].Swap(false) }
