package scan

import (
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
)

// Rough processor times of level questions. BenchmarkQuestions prints them beside the real ones.
const (
	readingCost   = 3 * time.Nanosecond    // decoding and adding one reading
	rowCost       = 14 * time.Nanosecond   // summing a row of a page
	laneDayCost   = 100 * time.Nanosecond  // reading a source's day, where no totals serve
	chainsDayCost = 1200 * time.Nanosecond // what lies between a source's chains in a day
	// A slice's totals for one bucket, for a day that has an edge, and for one slot of a peak.
	totalBucketCost, totalDayCost, totalSlotCost = 200 * time.Nanosecond, 6 * time.Microsecond, 5 * time.Nanosecond
	// With running totals: a slice, and a bucket, a day or a slot of a peak there; a source's report, and a day of its holes
	// if it has a long hold; deriving a day, and a source there.
	sheafCost, sheafBucketCost, sheafDayCost, sheafSlotCost = 2 * time.Microsecond, 60 * time.Nanosecond, 300 * time.Nanosecond, time.Nanosecond
	// Reading a part of a slice from its families adds so much for each day, and for each bucket or slot.
	partDayCost, partBucketCost, partSlotCost = 1500 * time.Nanosecond, 150 * time.Nanosecond, 2 * time.Nanosecond
	reportCost, heldDayCost                   = 40 * time.Nanosecond, 100 * time.Nanosecond
	derivedDayCost, derivedLaneCost           = 20 * time.Microsecond, 300 * time.Nanosecond
	// finestPace is the time between readings that estimates assume at least. A finer period mostly
	// stands for times that jitter.
	finestPace = 10_000
)

// usesTotals tells whether a slice is read all at once, from its totals if they serve. Parts of it would each take as long.
func (q *Question) usesTotals(s catalog.Selected) bool {
	return q.Level && !q.ByMachine() && !q.walks(s.Sources[0].Stream) &&
		(q.wantsWhole(s) || len(s.Sources) <= maxTaskSources && q.totalsCost(s) <= 2*maxTaskCost)
}

func (q *Question) wantsWhole(s catalog.Selected) bool { return s.Whole && q.InOneGroup(s) }

// walks tells whether the question goes through each reading of a source.
func (q *Question) walks(like *catalog.Stream) bool {
	peak := q.Then == model.ThenMin || q.Then == model.ThenMax
	if like.Hold == like.Period && (q.LevelReduction().Additive() || q.ByMachine() && peak) {
		return false
	}
	return q.Across.Picks() || !level.Daily(like.Period) || q.ByMachine() && !q.LevelReduction().Additive()
}

func (q *Question) slots(like *catalog.Stream) time.Duration {
	return time.Duration(min(q.Length(), 400*model.Day) / max(like.Period, finestPace))
}

// totalsCost estimates the processor time for a slice that is read all at once.
func (q *Question) totalsCost(s catalog.Selected) time.Duration {
	like, buckets := s.Sources[0].Stream, time.Duration(q.Buckets)
	each, cost := q.levelCost(like), buckets*totalBucketCost+min(buckets+1, q.days())*totalDayCost
	if q.wantsWhole(s) {
		each = q.holesCost(like)
	}
	if !q.LevelReduction().Additive() {
		cost += q.slots(like) * totalSlotCost
	}
	return cost + time.Duration(len(s.Sources))*each
}

// holesCost estimates the processor time for a source, apart from its readings.
func (q *Question) holesCost(like *catalog.Stream) time.Duration {
	if like.Hold != like.Period {
		return sourceCost + q.days()*chainsDayCost
	}
	return sourceCost + q.days()*dayCost
}

// levelCost estimates the processor time for a source that is not taken from totals.
func (q *Question) levelCost(like *catalog.Stream) time.Duration {
	cost := q.holesCost(like) + q.days()*laneDayCost
	switch {
	case q.ByMachine() && q.Then.Percent() > 0 && q.Width >= model.Day && like.Hold == like.Period: // most readings are ruled out
		cost += q.slots(like) * readingCost / 2
	case q.walks(like):
		cost += q.slots(like) * readingCost
	case q.ByMachine() || q.LevelReduction().Additive():
		cost += min(time.Duration(q.Buckets), 48*q.days())*(hourCost+cutCost) + time.Duration(q.Buckets)*bucketCost
	default:
		cost += q.slots(like) * rowCost / pageSources
	}
	if q.ByMachine() {
		cost += q.GroupCost()
	}
	return cost
}

// sheafCost estimates the processor time for so many sources that running totals serve, of which some days are lacking.
func (q *Question) sheafCost(sources, lacking int, part bool, like *catalog.Stream) time.Duration {
	n := time.Duration(sources)
	cost := sheafCost + time.Duration(q.Buckets)*sheafBucketCost + q.days()*sheafDayCost + n*reportCost
	if like.Hold != like.Period {
		cost += n * (sourceCost + q.days()*heldDayCost)
	}
	if !q.LevelReduction().Additive() {
		cost += q.slots(like) * sheafSlotCost
	}
	if part && q.LevelReduction().Additive() {
		cost += q.days()*partDayCost + time.Duration(q.Buckets)*partBucketCost
	} else if part {
		cost += q.days()*partDayCost + q.slots(like)*partSlotCost
	}
	return cost + time.Duration(lacking)*(derivedDayCost+n*derivedLaneCost)
}
