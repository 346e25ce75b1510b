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
	// least and greatest are the limits, in those units, or ones where readings are counted. Odd has the lanes whose limits
	// are no such numbers.
	least, greatest [tile.Lanes]float64
	odd             uint64
	unlimited       [2]uint64 // the lanes whose least, and whose greatest, is infinite
	exactMeans      [tile.Lanes]float64
	seen            vector.Holed
	digest          vector.Digest
	means           vector.Means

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

// begin prepares for the buckets of some sources, which are at most so wide.
func (b *bucketLanes) begin(table *tile.Buckets, sources []source, over model.Over, period, width int64) {
	b.table, b.sources, b.over, b.period, b.made, b.odd = table, sources, over, period, 0, 0
	b.unlimited = [2]uint64{}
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
		l := sources[lane].limits
		for side, limit := range [...]float64{-l.Min, l.Max} {
			if limit > math.MaxFloat64 {
				b.unlimited[side] |= 1 << lane
			}
		}
		switch {
		case over == model.OverCount:
			b.least[lane], b.greatest[lane] = 1, 1
		case over.Sums():
			b.least[lane], b.greatest[lane] = inUnits(lane, l.Min), inUnits(lane, l.Max)
		default:
			b.least[lane], b.greatest[lane] = l.Min, l.Max
		}
		b.seen.Limits[lane][vector.Lower], b.seen.Limits[lane][vector.Upper] = b.least[lane], b.greatest[lane]
	}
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
	one, two, three := vector.Short(b.counts, b.touch, regular)
	b.holed = three | two&^(b.before&b.after) | one&^(b.before|b.after)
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
	holed, seen := b.holed&lanes, vector.NotZero(b.counts)&lanes
	left := holed | seen
	if some := seen &^ (holed & b.odd); b.inFloats && b.over == model.OverAvg && !r.Across.Picks() && b.addMeans(c, r.Across, some) {
		seen, left = seen&^some, left&^some
	}
	if complete := seen &^ holed; b.inFloats && complete != 0 {
		b.addComplete(c, r.Across, complete)
		left &^= complete
	} else if b.over == model.OverAvg && !r.Across.Picks() && bits.OnesCount64(complete) > fewLanes {
		b.addExactMeans(c, r.Across, complete)
		left &^= complete
	}
	if some := seen & holed &^ b.odd; b.inFloats && some != 0 {
		b.addSeen(c, r.Across, some)
		left &^= some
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

// addMeans is addComplete and addSeen at once, for means that are added up. It tells whether it has added them.
func (b *bucketLanes) addMeans(c *model.Cell, across model.Across, lanes uint64) bool {
	m, holed := &b.means, lanes&b.holed
	complete := int32(bits.OnesCount64(lanes &^ holed))
	if complete < 2 { // an only mean is looked at more closely
		return false
	}
	m.Sums, m.Counts, m.Least, m.Greatest, m.Power, m.Slots = b.values, b.counts, &b.least, &b.greatest, b.power, b.touch
	m.Complete, m.Holed, m.Before, m.After = lanes&^holed, holed, b.before, b.after
	m.Bounded[0], m.Bounded[1] = holed&^b.unlimited[0], holed&^b.unlimited[1]
	if !m.Take() {
		return false
	}
	figure := m.Total(vector.CompleteMeans)
	across.AddMeans(c, &figure, complete, model.Means{Rounded: m.Rounded, Negative: model.SizeOf(m.Negative)})
	across.AddComplete(c, figure, int64(m.Stored), complete)
	if holed == 0 {
		return true
	}
	lower, upper := m.Total(vector.LowerMeans), m.Total(vector.UpperMeans)
	if m.Bounded[0] != holed {
		lower = exact.Binary(math.Inf(-1))
	}
	if m.Bounded[1] != holed {
		upper = exact.Binary(math.Inf(1))
	}
	across.AddSeen(c, 0, int64(m.Missing), m.Total(vector.HoledMeans), lower, upper, int32(bits.OnesCount64(holed)))
	return true
}

// addComplete is addEach in floats, for lanes that have readings and none missing.
func (b *bucketLanes) addComplete(c *model.Cell, across model.Across, lanes uint64) {
	d := &b.digest
	figure, sources := b.combine(across, b.values, b.counts, lanes), int32(bits.OnesCount64(lanes))
	if b.over == model.OverAvg {
		across.AddMeans(c, &figure, sources, model.Means{
			Rounded:  d.Inexact,
			Inexact:  (across.Picks() || c.Complete+sources == 1) && b.isInexactMean(lanes, b.picked(across)),
			Negative: model.SizeOf(-d.Least),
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
	across.AddMeans(c, &figure, sources, model.Means{Rounded: sides != 0, Negative: model.SizeOf(-d.Least)})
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
	switch units := b.over == model.OverSum || b.over == model.OverCount; {
	case power != 0 && across.Picks():
		return exact.Binary(b.picked(across))
	case power != 0:
		return d.Binary()
	case units && across.Picks():
		return vector.SumOfUnits(b.picked(across), b.places)
	case units:
		return d.Units(b.places)
	case across.Picks():
		return exact.Of(b.picked(across))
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

// addSeen is addEach in floats, for lanes that have readings both stored and missing. It follows [model.Over.Bounds].
func (b *bucketLanes) addSeen(c *model.Cell, across model.Across, lanes uint64) {
	s, by := &b.seen, vector.OfPick
	s.Values, s.Counts, s.Power, s.Slots, s.Outside[0], s.Outside[1] = b.values, b.counts, b.power, b.touch, b.before, b.after
	switch b.over {
	case model.OverAvg:
		by = vector.OfMean
	case model.OverSum, model.OverCount:
		by, s.Doubtful[0], s.Doubtful[1] = vector.OfSum, b.emptyFirst, b.emptyLast
	case model.OverMin:
		s.AtLimit = [2]uint64{lanes, 0}
	case model.OverMax:
		s.AtLimit = [2]uint64{0, lanes}
	default:
		open := b.openEnds(lanes)
		s.AtLimit = [2]uint64{open, open}
	}
	s.Take(lanes, by)
	if by == vector.OfMean {
		c.Negative = max(c.Negative, model.SizeOf(-s.Least[vector.Observed]))
	}
	across.AddSeen(c, int64(s.Stored), int64(s.All-s.Stored), b.combineSeen(across, by, vector.Observed),
		b.combineSeen(across, by, vector.Lower), b.combineSeen(across, by, vector.Upper), int32(bits.OnesCount64(lanes)))
}

// combineSeen joins one figure of the lanes that were seen last.
func (b *bucketLanes) combineSeen(across model.Across, by vector.Bounding, which int) exact.Sum {
	s := &b.seen
	picked := s.Greatest[which]
	if across == model.AcrossMin {
		picked = s.Least[which]
	}
	switch picks := across.Picks(); {
	case by == vector.OfMean && picks:
		return exact.Binary(picked)
	case by == vector.OfMean:
		return s.Binary(which)
	case by == vector.OfSum && picks:
		return vector.SumOfUnits(picked, b.places)
	case by == vector.OfSum:
		return s.Units(which, b.places)
	case picks:
		return exact.Of(picked)
	}
	return s.Readings(which)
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
