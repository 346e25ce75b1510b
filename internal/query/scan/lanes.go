package scan

import (
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// bucketLanes is one bucket of up to 64 sources, each in a lane. Where a source is regular (see
// [model.Timeline.Irregular]), its missing readings are the slots that the bucket touches, less those with a stored
// reading. So its bounds follow from the stored readings alone, for all lanes at once.
type bucketLanes struct {
	table          *tile.Buckets
	at             int // the index of the first lane in it
	counts, values *[tile.Lanes]float64
	touch          float64

	// inFloats tells that no operation on the values rounds but the division for a mean. Sums and counts are then whole numbers
	// of units, so many of which make 1.
	inFloats bool
	places   int
	power    float64
	// odd has the lanes whose limits are no such numbers.
	odd        uint64
	exactMeans [tile.Lanes]float64
	by         vector.Bounding
	sums       vector.Bucket
	digest     vector.Digest

	// seen has the lanes with a reading, and holed the regular ones that have a reading missing.
	seen, holed uint64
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

// begin prepares for the buckets of some sources, which are at most so wide.
func (b *bucketLanes) begin(table *tile.Buckets, sources []source, over model.Over, period, width int64) {
	b.table, b.sources, b.over, b.period, b.made, b.odd = table, sources, over, period, 0, 0
	if b.inFloats, b.places = true, 0; over.Sums() {
		b.places = table.Sums.Places()
		b.inFloats = table.Sums.Plain() && float64(width+2)*math.Ldexp(exact.Power(b.places), -b.places) < 1<<53
	}
	b.power = exact.Power(b.places)
	largest := 1 << 52 / float64(width/max(period, 1)+2)
	inUnits := func(lane int, limit float64) float64 {
		units, ok := exact.Digits(limit, b.power)
		if !math.IsInf(limit, 0) && (!ok || math.Abs(units) > largest) {
			b.odd |= 1 << lane
		}
		return units
	}
	for lane := range sources {
		l, own := sources[lane].limits, &b.sums.Limits[lane]
		switch {
		case over == model.OverCount:
			own[vector.Lower], own[vector.Upper] = 1, 1
		case over.Sums():
			own[vector.Lower], own[vector.Upper] = inUnits(lane, l.Min), inUnits(lane, l.Max)
		default:
			own[vector.Lower], own[vector.Upper] = l.Min, l.Max
		}
	}
	b.by = boundings[over]
	b.sums.Begin(b.by, b.places)
}

var boundings = [...]vector.Bounding{
	model.OverAvg: vector.OfMean, model.OverSum: vector.OfSum, model.OverCount: vector.OfSum,
	model.OverMin: vector.OfPick, model.OverMax: vector.OfPick, model.OverLast: vector.OfPick,
}

// moveTo takes the bucket whose first lane has some index in the table.
func (b *bucketLanes) moveTo(at int) {
	b.at = at
	if b.counts, b.values = b.table.At(0, at); b.over == model.OverCount {
		b.values = b.counts
	} else if b.over == model.OverLast {
		b.times = (*[tile.Lanes]int64)(b.table.Time[at:])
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
	one, two, three, seen := vector.Short(b.counts, b.touch, ^uint64(0)>>(uint(-len(b.sources))%tile.Lanes))
	b.seen, b.holed = seen, regular&(three|two&^(b.before&b.after)|one&^(b.before|b.after))
}

func bit(lanes uint64, lane int) int64 { return int64(lanes >> (uint(lane) % tile.Lanes) & 1) }

func (b *bucketLanes) missing(lane int) int64 {
	return int64(b.touch-b.counts[lane]) - bit(b.before, lane) - bit(b.after, lane)
}

// openEnds returns those of some lanes whose last reading a slot without one follows.
func (b *bucketLanes) openEnds(lanes uint64) (open uint64) {
	for ; lanes != 0 && b.over == model.OverLast; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) % tile.Lanes
		if b.times[lane] < b.lastSlot-bit(b.after, lane)*b.period {
			open |= lanes & -lanes
		}
	}
	return open
}

// fewLanes is the most that are quicker one by one.
const fewLanes = 2

// addTo adds some lanes to a cell. Those that are not regular have no reading missing.
func (b *bucketLanes) addTo(c *model.Cell, r model.Reduction, lanes uint64) {
	holed, seen := b.holed&lanes, b.seen&lanes
	left, complete := holed|seen, seen&^holed
	if some := seen & holed &^ b.odd; b.inFloats && complete|some != 0 {
		b.addInFloats(c, r.Across, complete, some)
		left &^= complete | some
	} else if b.over == model.OverAvg && !r.Across.Picks() && bits.OnesCount64(complete) > fewLanes {
		b.addExactMeans(c, r.Across, complete)
		left &^= complete
	}
	if left == 0 {
		return
	}
	if some := left &^ (seen | b.before | b.after); bits.OnesCount64(some) > fewLanes {
		r.Across.Join(c, b.blankCell(r, some))
		left &^= some
	}
	b.addEach(c, r, left)
}

// addEach adds lanes one by one.
func (b *bucketLanes) addEach(c *model.Cell, r model.Reduction, lanes uint64) {
	for ; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) % tile.Lanes
		bucket := model.Bucket{Stored: int64(b.counts[lane])}
		if bucket.Stored > 0 {
			bucket.Value = b.table.Figure(b.at + lane)
		}
		if bit(b.holed, lane) != 0 {
			bucket.Missing, bucket.AtLeast, bucket.OpenEnd = b.missing(lane), b.atLeast(lane), b.openEnds(1<<lane) != 0
		}
		r.Add(c, &bucket, b.sources[lane].limits)
	}
}

func (b *bucketLanes) atLeast(lane int) int64 {
	return max(b.missing(lane)-bit(b.emptyFirst, lane)-bit(b.emptyLast, lane), 0)
}

// addInFloats is addEach for lanes that have readings, and none or some missing. It follows [model.Over.Bounds].
func (b *bucketLanes) addInFloats(c *model.Cell, across model.Across, complete, holed uint64) {
	s := &b.sums
	s.Values, s.Counts, s.Slots = b.values, b.counts, b.touch
	s.Outside[0], s.Outside[1], s.Doubtful[0], s.Doubtful[1] = b.before, b.after, b.emptyFirst, b.emptyLast
	switch b.over {
	case model.OverMin:
		s.AtLimit[0], s.AtLimit[1] = holed, 0
	case model.OverMax:
		s.AtLimit[0], s.AtLimit[1] = 0, holed
	case model.OverLast:
		open := b.openEnds(holed)
		s.AtLimit[0], s.AtLimit[1] = open, open
	}
	added := complete
	if across.Picks() || b.by == vector.OfMean && complete&(complete-1) == 0 { // an only mean is looked at more closely
		added = 0
	}
	if s.Take(added, holed) {
		if b.by == vector.OfMean {
			c.Rounded, c.Inexact = c.Rounded || s.Rounded, false
			c.Cover(s.Least[vector.Complete], s.Greatest[vector.Complete])
		}
		s.AddTo(&c.Exact, vector.Complete)
		c.Stored, c.Complete = c.Stored+int64(s.Readings[vector.Complete]), c.Complete+int32(bits.OnesCount64(complete))
	} else if complete != 0 {
		b.addComplete(c, across, complete)
		if added != 0 {
			s.Suit(&b.digest)
		}
	}
	if holed != 0 {
		b.addHoled(c, across, int32(bits.OnesCount64(holed)))
	}
}

// addHoled adds the lanes with missing readings that were taken last.
func (b *bucketLanes) addHoled(c *model.Cell, across model.Across, sources int32) {
	s := &b.sums
	stored := int64(s.Readings[vector.Observed])
	missing := int64(s.Readings[vector.Lower]) - stored
	if b.by == vector.OfMean {
		c.Cover(s.Least[vector.Lower], s.Greatest[vector.Upper])
	}
	if across.Picks() {
		picked := &s.Greatest
		if across == model.AcrossMin {
			picked = &s.Least
		}
		across.AddSeen(c, stored, missing, b.exactly(picked[vector.Observed]), b.exactly(picked[vector.Lower]), b.exactly(picked[vector.Upper]), sources)
		return
	}
	s.AddTo(&c.Observed, vector.Observed)
	s.AddTo(&c.Lower, vector.Lower)
	s.AddTo(&c.Upper, vector.Upper)
	c.Stored, c.Missing, c.Seen, c.Certain = c.Stored+stored, c.Missing+missing, c.Seen+sources, c.Certain+sources
}

// exactly returns what one lane's figure counts as.
func (b *bucketLanes) exactly(figure float64) exact.Sum {
	switch b.by {
	case vector.OfMean:
		return exact.Binary(figure)
	case vector.OfSum:
		return vector.SumOfUnits(figure, b.places)
	}
	return exact.Of(figure)
}

// addComplete is addEach in floats, for lanes that have readings and none missing.
func (b *bucketLanes) addComplete(c *model.Cell, across model.Across, lanes uint64) {
	d := &b.digest
	figure, sources := b.combine(across, b.values, b.counts, lanes), int32(bits.OnesCount64(lanes))
	if b.over == model.OverAvg {
		across.AddMeans(c, &figure, sources, model.Means{
			Rounded:  d.Inexact,
			Inexact:  (across.Picks() || c.Complete+sources == 1) && b.isInexactMean(lanes, b.picked(across)),
			Negative: model.SizeOf(-d.Least), Positive: model.SizeOf(d.Greatest),
		})
	}
	across.AddComplete(c, figure, int64(d.Count), sources)
}

// addExactMeans is addComplete for several means, which are added up, of sums that floats cannot hold.
func (b *bucketLanes) addExactMeans(c *model.Cell, across model.Across, lanes uint64) {
	var sides exact.Side
	d, means, sources := &b.digest, &b.exactMeans, int32(bits.OnesCount64(lanes))
	for left := lanes; left != 0; left &= left - 1 {
		lane := bits.TrailingZeros64(left) % tile.Lanes
		mean, side := b.table.Sums.At(b.at + lane).Over(int64(b.counts[lane]))
		means[lane], sides = mean, sides|side
	}
	d.Take(means, b.counts, lanes, 0)
	figure := d.Binary()
	across.AddMeans(c, &figure, sources, model.Means{Rounded: sides != 0, Negative: model.SizeOf(-d.Least), Positive: model.SizeOf(d.Greatest)})
	across.AddComplete(c, figure, int64(d.Count), sources)
}

// isInexactMean tells whether some lane's mean is rounded to a figure, and is not what that counts as.
func (b *bucketLanes) isInexactMean(lanes uint64, figure float64) bool {
	digits, power := exact.Ratio(figure)
	for ; lanes != 0 && figure != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) % tile.Lanes
		if b.digest.Figure(lane) != figure {
			continue
		}
		sum, n := b.values[lane], b.counts[lane]*b.power
		if product := digits * n; product != sum*power || math.FMA(digits, n, -product) != math.FMA(sum, power, -product) {
			return true
		}
	}
	return false
}

// combine joins the figures of some lanes, and leaves their digest. Counts matter for means alone.
func (b *bucketLanes) combine(across model.Across, values, counts *[tile.Lanes]float64, lanes uint64) exact.Sum {
	d, power := &b.digest, 0.0
	if b.over == model.OverAvg {
		power = b.power
	}
	d.Take(values, counts, lanes, power)
	switch {
	case across.Picks():
		return b.exactly(b.picked(across))
	case b.by == vector.OfMean:
		return d.Binary()
	case b.by == vector.OfSum:
		return d.Units(b.places)
	}
	return d.Readings()
}

// picked returns the least or the greatest of the figures that were combined last.
func (b *bucketLanes) picked(across model.Across) float64 {
	if across == model.AcrossMin {
		return b.digest.Least
	}
	return b.digest.Greatest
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
