package scan

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// bucketLanes is one bucket of up to 64 sources, each in a lane. Where a source is regular (see
// [model.Timeline.Irregular]), its missing readings are the slots that the bucket touches, less those with a stored
// reading. So its bounds follow from the stored readings alone, for all lanes at once. The kernel knows its layout.
type bucketLanes struct {
	counts, values *[tile.Lanes]float64
	// least and greatest are the limits, or ones where readings are counted.
	least, greatest [tile.Lanes]float64
	touch           float64
	// holed has the regular lanes that have a reading missing.
	holed uint64
	// before and after have the lanes with a reading in a slot that the bucket touches, but outside the bucket.
	before, after uint64
	// emptyFirst and emptyLast have those with no reading in a slot that the bucket's first or last edge cuts.
	emptyFirst, emptyLast uint64

	over model.Over
	// For OverLast: the times of the last readings, and where the last slot that the bucket touches begins.
	times            *[tile.Lanes]int64
	lastSlot, period int64

	sources []source
	inside  int64 // slots
	blanks  [8]blank
	made    int // blanks, so far
}

// blank is the cell of some lanes that have no reading in any slot of a bucket. When a site returns, and until its
// backlog is in, bucket after bucket has the same.
type blank struct {
	lanes         uint64
	touch, inside int64
	across        model.Across
	cell          model.Cell
}

// begin prepares for the buckets of some sources.
func (b *bucketLanes) begin(sources []source, over model.Over, period int64) {
	b.sources, b.over, b.period, b.made = sources, over, period, 0
	for lane := range sources {
		limits := sources[lane].limits
		if over == model.OverCount {
			limits = model.Limits{Min: 1, Max: 1}
		}
		b.least[lane], b.greatest[lane] = limits.Min, limits.Max
	}
}

// cut takes the edges of the bucket, the word of their sets that has the lanes, and the lanes that are regular.
func (b *bucketLanes) cut(from, to *tile.CutSlot, word int, regular uint64) {
	first, end := from.Slot, to.Slot
	b.before, b.after, b.emptyFirst, b.emptyLast, b.inside = from.Early[word], to.Late[word], 0, 0, end-first
	if from.Offset > 0 {
		b.emptyFirst, b.inside = ^(from.Early[word] | from.Late[word]), max(b.inside-1, 0)
	}
	if to.Offset > 0 {
		b.emptyLast, end = ^(to.Early[word] | to.Late[word]), end+1
	}
	b.touch, b.lastSlot = float64(end-first), (end-1)*b.period
	one, two, three := vector.Short(b.counts, b.touch, regular)
	b.holed = three | two&^(b.before&b.after) | one&^(b.before|b.after)
}

func bit(lanes uint64, lane int) int64 { return int64(lanes >> (lane % tile.Lanes) & 1) }

func (b *bucketLanes) missing(lane int) int64 {
	return int64(b.touch-b.counts[lane]) - bit(b.before, lane) - bit(b.after, lane)
}

// openEnd tells whether a slot without a reading follows a lane's last one.
func (b *bucketLanes) openEnd(lane int) bool {
	return b.over == model.OverLast && b.times[lane] < b.lastSlot-bit(b.after, lane)*b.period
}

// fewLanes is the most that are quicker one by one.
const fewLanes = 2

var combiners = [model.AcrossMax + 1]vector.Combiner{model.AcrossMin: vector.Least, model.AcrossMax: vector.Greatest}

// addTo adds some lanes to a cell, and tells whether any has a reading missing. Those that are not regular have none.
func (b *bucketLanes) addTo(c *model.Cell, r model.Reduction, lanes uint64) bool {
	holed := b.holed & lanes
	figure, stored, complete := vector.Combine(combiners[r.Across], b.values, b.counts,
		lanes&^holed, r.Over == model.OverAvg)
	if r.Across.AddComplete(c, figure, int64(stored), int32(complete)); holed == 0 {
		return false
	}
	if bits.OnesCount64(holed) > fewLanes {
		seen := vector.NotZero(b.counts) & holed
		if accelerated && bits.OnesCount64(seen) > fewLanes {
			b.addSeen(c, r, seen)
			holed &^= seen
		}
		if some := holed &^ (seen | b.before | b.after); bits.OnesCount64(some) > fewLanes {
			r.Across.Join(c, b.blankCell(r, some))
			holed &^= some
		}
	}
	b.addEach(c, r, holed)
	return true
}

// addEach adds regular lanes one by one.
func (b *bucketLanes) addEach(c *model.Cell, r model.Reduction, lanes uint64) {
	var bucket model.Bucket // filled field by field: copying a literal stalls on its fresh stores
	for ; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) % tile.Lanes
		bucket.Stored, bucket.Value, bucket.Missing = int64(b.counts[lane]), b.values[lane], b.missing(lane)
		bucket.AtLeast = max(bucket.Missing-bit(b.emptyFirst, lane)-bit(b.emptyLast, lane), 0)
		bucket.OpenEnd = b.openEnd(lane)
		r.Add(c, &bucket, b.sources[lane].limits)
	}
}

// The ways in which missing readings widen a source's figure. [model.Over.Bounds] has the arithmetic.
const (
	widenMean = iota
	widenSum
	widenToLimits
)

// addSeen is addEach for lanes that have readings both stored and missing.
func (b *bucketLanes) addSeen(c *model.Cell, r model.Reduction, lanes uint64) {
	way, low, high := widenToLimits, uint64(0), uint64(0)
	switch r.Over {
	case model.OverAvg:
		way = widenMean
	case model.OverSum, model.OverCount:
		way = widenSum
	case model.OverMin:
		low = lanes
	case model.OverMax:
		high = lanes
	case model.OverLast:
		for rest := lanes; rest != 0; rest &= rest - 1 {
			if b.openEnd(bits.TrailingZeros64(rest) % tile.Lanes) {
				low |= rest & -rest
			}
		}
		high = low
	}
	stored, missing, observed, lower, upper := holedKernel(b, lanes, low, high, way, int(combiners[r.Across]))
	r.Across.AddSeen(c, int64(stored), int64(missing), observed, lower, upper, int32(bits.OnesCount64(lanes)))
}

func (b *bucketLanes) blankCell(r model.Reduction, lanes uint64) *model.Cell {
	for i := range min(b.made, len(b.blanks)) {
		k := &b.blanks[i]
		if k.lanes == lanes && k.touch == int64(b.touch) && k.inside == b.inside && k.across == r.Across {
			return &k.cell
		}
	}
	k := &b.blanks[b.made%len(b.blanks)]
	*k, b.made = blank{lanes: lanes, touch: int64(b.touch), inside: b.inside, across: r.Across}, b.made+1
	b.addEach(&k.cell, r, lanes)
	return &k.cell
}
