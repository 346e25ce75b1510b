package scan

import (
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
)

// Rough processor times of level questions. BenchmarkQuestions prints them beside the real ones.
const (
	readingCost     = 3 * time.Nanosecond   // decoding and adding one reading
	rowCost         = 12 * time.Nanosecond  // summing a row of a page
	totalBucketCost = 150 * time.Nanosecond // a slice's totals for one bucket
	totalDayCost    = 1 * time.Microsecond  // and for one day
	totalSlotCost   = time.Nanosecond       // merging one of their slots, for a peak
	// finestPace is the time between readings that estimates assume at least. A finer period mostly
	// stands for times that jitter.
	finestPace = 10_000
)

// WarmReplicas is how many of a shard's replicas are asked while they can be, and so have its files in memory: its home,
// and the one that stands in for that.
const WarmReplicas = 2

// MayUseTotals tells whether the question is one that a slice's totals answer.
func (q *Question) MayUseTotals() bool {
	return q.Level && q.Across == model.AcrossSum
}

func (q *Question) usesTotals(s catalog.Selected) bool {
	return q.MayUseTotals() && s.Whole && q.InOneGroup(s)
}

func (q *Question) slots(like *catalog.Stream) time.Duration {
	return time.Duration(min(q.Length(), 400*model.Day) / max(like.Period, finestPace))
}

func (q *Question) totalsCost(s catalog.Selected) time.Duration {
	like, n := s.Sources[0].Stream, time.Duration(len(s.Sources))
	if !hasTotals(like.Period) {
		return n * q.levelCost(like)
	}
	cost := n*sourceCost + time.Duration(q.Buckets)*totalBucketCost + q.days()*totalDayCost
	if !q.LevelReduction().Additive() {
		cost += q.slots(like) * totalSlotCost
	}
	return cost
}

// walkCost estimates the processor time for going through each of a source's readings.
func (q *Question) walkCost(like *catalog.Stream) time.Duration {
	switch {
	case like.Hold != like.Period:
	case q.ByMachine() && (q.Then == model.ThenMin || q.Then == model.ThenMax): // the store has the extremes
		return 0
	case !q.ByMachine() && q.Across != model.AcrossMin && q.Across != model.AcrossMax:
		return q.slots(like) * rowCost / pageSources
	}
	return q.slots(like) * readingCost
}

// levelCost estimates the processor time for a source that is not taken from totals.
func (q *Question) levelCost(like *catalog.Stream) time.Duration {
	buckets := time.Duration(q.Buckets)
	cost := sourceCost + q.days()*dayCost + min(buckets, 48*q.days())*(hourCost+cutCost) + 3*buckets*bucketCost/2
	if like.Hold != like.Period || !q.LevelReduction().Additive() {
		cost += q.walkCost(like)
	}
	if q.ByMachine() {
		cost += q.GroupCost()
	}
	return cost
}

// hasTotals tells whether files have totals for sources of a period.
func hasTotals(period int64) bool { return period >= 5000 && model.Hour%period == 0 }
