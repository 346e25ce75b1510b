package scan

import (
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// bucketLanes is one bucket of a batch of sources, each in a lane of a page. Where a source is regular (see
// [model.Timeline.Irregular]), its missing readings are the slots that the bucket touches, less those with a stored
// reading. So its bounds follow from the stored readings alone, for all lanes at once.
type bucketLanes struct {
	table *tile.Buckets
	at    int // the index of the first lane in it
	// bare tells that nobody will ask how the cells are rounded.
	bare bool

	// inFloats tells that no operation on the values rounds but the division for a mean. Sums and counts are then whole numbers
	// of units, so many of which make 1.
	inFloats   bool
	places     int
	power      float64
	exactMeans [tile.Lanes]float64
	by         vector.Bounding
	// The sums' lanes are Outside if they have a reading in a slot that the bucket touches, but before it or after it. They are
	// Doubtful if they have none in a slot that its first or last edge cuts.
	sums   vector.Bucket
	counts vector.Shortfall
	digest vector.Digest
	room   [vector.BucketPages]pageLanes
	pages  []pageLanes

	over model.Over
	// lastSlot is where the last slot that the bucket touches begins.
	lastSlot, period int64

	sources []source
	inside  int64 // slots
}

// pageLanes is one page of those.
type pageLanes struct {
	*vector.BucketPage
	column       int // of its first lane
	all, regular uint64
	// odd has the lanes whose limits are no whole numbers of units.
	odd uint64
	// seen has the lanes with a reading, and holed the regular ones that have a reading missing.
	seen, holed uint64
	made        int // blanks, so far
	blanks      [8]blank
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
	b.table, b.sources, b.over, b.period = table, sources, over, period
	clear(b.counts.Totals[:len(sources)])
	b.pages = b.room[:(len(sources)-1)/tile.Lanes+1]
	for i := range b.pages {
		p := &b.pages[i]
		p.BucketPage, p.column, p.made, p.odd = &b.sums.Pages[i], i*tile.Lanes, 0, 0
		p.all = 1<<(len(sources)-p.column) - 1
		p.regular, p.AtLimit = p.all, atLimits[over]
	}
	if b.inFloats, b.places = true, 0; over.Sums() {
		b.places = table.Sums.Places()
		b.inFloats = table.Sums.Plain() && float64(width+2)*math.Ldexp(exact.Power(b.places), -b.places) < 1<<53
	}
	b.power = exact.Power(b.places)
	largest := 1 << 52 / float64(width/max(period, 1)+2)
	inUnits := func(lane int, limit float64) float64 {
		units, ok := exact.Digits(limit, b.power)
		if !math.IsInf(limit, 0) && (!ok || math.Abs(units) > largest) {
			b.pages[lane/tile.Lanes].odd |= 1 << (lane % tile.Lanes)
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

// atLimits has the lanes whose bounds are their limits if a reading is missing. For OverLast that depends on the bucket.
var atLimits = [len(boundings)][2]uint64{model.OverMin: {math.MaxUint64, 0}, model.OverMax: {0, math.MaxUint64}}

// moveTo takes the bucket whose first lane has some index in the table.
func (b *bucketLanes) moveTo(at int) {
	values := b.table.Value
	if b.over == model.OverCount {
		values = b.table.Count
	}
	b.at, b.sums.Counts, b.sums.Values = at, b.table.Count[at:], values[at:]
}

// of returns the page's part of a bucket's counts or values.
func (p *pageLanes) of(all []float64) *[tile.Lanes]float64 {
	return (*[tile.Lanes]float64)(all[p.column:])
}

// cut takes the edges of the bucket, and the lanes that are regular in just one of it and the last.
func (b *bucketLanes) cut(from, to *tile.CutSlot, changed *tile.Set) {
	first, end := from.Slot, to.Slot
	var cutFirst, cutLast uint64
	if b.inside = end - first; from.Offset > 0 {
		cutFirst, b.inside = math.MaxUint64, max(b.inside-1, 0)
	}
	if to.Offset > 0 {
		cutLast, end = math.MaxUint64, end+1
	}
	b.sums.Slots, b.lastSlot = float64(end-first), (end-1)*b.period
	b.counts.Take(b.sums.Counts, len(b.sources), b.sums.Slots, (*vector.BucketLanes)(&from.Early), (*vector.BucketLanes)(&to.Late))
	for i := range b.pages {
		p, before, after := &b.pages[i], from.Early[i], to.Late[i]
		p.Outside[0], p.Outside[1], p.regular = before, after, p.regular^changed[i]
		p.Doubtful[0], p.Doubtful[1] = cutFirst&^(before|from.Late[i]), cutLast&^(to.Early[i]|after)
		p.seen, p.holed = b.counts.Seen[i]&p.all, b.counts.Short[i]&p.all&p.regular
	}
}

func bit(lanes uint64, lane int) int64 { return int64(lanes >> (uint(lane) % tile.Lanes) & 1) }

// openEnds returns those of some lanes whose last reading a slot without one follows.
func (b *bucketLanes) openEnds(p *pageLanes, lanes uint64) (open uint64) {
	for ; lanes != 0 && b.over == model.OverLast; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes)
		if b.table.Time[b.at+p.column+lane] < b.lastSlot-bit(p.Outside[1], lane)*b.period {
			open |= lanes & -lanes
		}
	}
	return open
}

// fewLanes is the most that are quicker one by one.
const fewLanes = 2

// addTo adds the sources of a row to a cell, but for some. Those that are not regular have no reading missing.
func (b *bucketLanes) addTo(c *model.Cell, r model.Reduction, m *rowSources, but *tile.Set) {
	var complete, holed int
	var others uint64
	for i := m.first; i < m.end; i++ {
		p, lanes := &b.pages[i], m.sources[i]&^but[i]
		whole, some := lanes&p.seen&^p.holed, lanes&p.seen&p.holed&^p.odd
		p.Complete, p.Holed, others = whole, some, others|lanes&p.holed&^some
		complete, holed = complete+bits.OnesCount64(whole), holed+bits.OnesCount64(some)
		if b.over == model.OverLast {
			p.AtLimit[0] = b.openEnds(p, some)
			p.AtLimit[1] = p.AtLimit[0]
		}
	}
	if b.inFloats && complete+holed > 0 {
		b.addInFloats(c, r.Across, m, int32(complete), int32(holed))
	}
	for i := m.first; i < m.end && (others != 0 || !b.inFloats); i++ {
		b.addOthers(c, r, &b.pages[i], m.sources[i]&^but[i])
	}
}

// addOthers adds those of some lanes that floats cannot.
func (b *bucketLanes) addOthers(c *model.Cell, r model.Reduction, p *pageLanes, lanes uint64) {
	lanes &= p.holed | p.seen
	if b.inFloats {
		lanes &^= p.Complete | p.Holed
	} else if b.over == model.OverAvg && !r.Across.Picks() && bits.OnesCount64(p.Complete) > fewLanes {
		b.addExactMeans(c, r.Across, p)
		lanes &^= p.Complete
	}
	if some := lanes &^ (p.seen | p.Outside[0] | p.Outside[1]); bits.OnesCount64(some) > fewLanes {
		r.Across.Join(c, b.blankCell(r, p, some))
		lanes &^= some
	}
	b.addEach(c, r, p, lanes)
}

// addEach adds lanes one by one.
func (b *bucketLanes) addEach(c *model.Cell, r model.Reduction, p *pageLanes, lanes uint64) {
	for ; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes)
		bucket := model.Bucket{Stored: int64(b.sums.Counts[p.column+lane])}
		if bucket.Stored > 0 {
			bucket.Value = b.table.Figure(b.at + p.column + lane)
		}
		if bit(p.holed, lane) != 0 {
			bucket.Missing = int64(b.sums.Slots) - bucket.Stored - bit(p.Outside[0], lane) - bit(p.Outside[1], lane)
			bucket.AtLeast = max(bucket.Missing-bit(p.Doubtful[0], lane)-bit(p.Doubtful[1], lane), 0)
			bucket.OpenEnd = b.openEnds(p, 1<<lane) != 0
		}
		r.Add(c, &bucket, b.sources[p.column+lane].limits)
	}
}

// irregularLane is what a lane with readings lacks in a bucket in which it need not be regular.
type irregularLane struct {
	vector.Absence
	row uint8
	// uncounted and inTail are as in [model.Bucket].
	uncounted, inTail int64
}

// mayList tells whether floats can add the buckets of a lane that have readings both stored and missing.
func (b *bucketLanes) mayList(column int) bool {
	return b.inFloats && bit(b.pages[column/tile.Lanes].odd, column) == 0 && b.sources[column].Period == b.period
}

// addListed adds some lanes of one row to its cell.
func (b *bucketLanes) addListed(c *model.Cell, across model.Across, lanes []irregularLane) {
	b.sums.Clear()
	for i := range lanes {
		b.sums.TakeLane(&lanes[i].Absence)
		c.Missing, c.InTail = c.Missing-lanes[i].uncounted, c.InTail+lanes[i].inTail
	}
	b.addHoled(c, across, int32(len(lanes)))
}

// addInFloats is addEach for so many lanes that have readings, and none or some missing. It follows [model.Over.Bounds].
func (b *bucketLanes) addInFloats(c *model.Cell, across model.Across, m *rowSources, complete, holed int32) {
	s := &b.sums
	hasSum, hasRest := s.Take(m.first, m.end)
	switch {
	case complete == 0:
	case !hasRest || !hasSum && !across.Picks(),
		b.by == vector.OfMean && !b.bare && (across.Picks() || complete == 1): // an only mean is looked at more closely
		for i := m.first; i < m.end; i++ {
			b.addComplete(c, across, &b.pages[i])
		}
		if !hasSum && !across.Picks() {
			s.Suit(&b.digest)
		}
	default:
		b.addTaken(c, across, complete)
	}
	if holed != 0 {
		b.addHoled(c, across, holed)
	}
}

// addTaken adds the complete lanes that were taken last.
func (b *bucketLanes) addTaken(c *model.Cell, across model.Across, sources int32) {
	s := &b.sums
	stored := int64(s.Readings[vector.Complete])
	if b.by == vector.OfMean {
		c.Rounded, c.Inexact = c.Rounded || s.Rounded, false
		c.Cover(s.Least[vector.Complete], s.Greatest[vector.Complete])
	}
	if across.Picks() {
		across.AddComplete(c, b.exactly(b.extremes(across)[vector.Complete]), stored, sources)
		return
	}
	s.AddTo(&c.Exact, vector.Complete)
	c.Stored, c.Complete = c.Stored+stored, c.Complete+sources
}

// extremes returns the least or the greatest figures of the lanes that were taken last.
func (b *bucketLanes) extremes(across model.Across) *[4]float64 {
	if across == model.AcrossMin {
		return &b.sums.Least
	}
	return &b.sums.Greatest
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
		picked := b.extremes(across)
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

// addComplete is addEach in floats, for the complete lanes of a page.
func (b *bucketLanes) addComplete(c *model.Cell, across model.Across, p *pageLanes) {
	if p.Complete == 0 {
		return
	}
	d := &b.digest
	figure, sources := b.combine(across, p.of(b.sums.Values), p.of(b.sums.Counts), p.Complete), int32(bits.OnesCount64(p.Complete))
	if b.over == model.OverAvg {
		across.AddMeans(c, &figure, sources, model.Means{
			Rounded:  d.Inexact,
			Inexact:  (across.Picks() || c.Complete+sources == 1) && b.isInexactMean(p, b.picked(across)),
			Negative: model.SizeOf(-d.Least), Positive: model.SizeOf(d.Greatest),
		})
	}
	across.AddComplete(c, figure, int64(d.Count), sources)
}

// addExactMeans is addComplete for several means, which are added up, of sums that floats cannot hold.
func (b *bucketLanes) addExactMeans(c *model.Cell, across model.Across, p *pageLanes) {
	var sides exact.Side
	d, means, counts, sources := &b.digest, &b.exactMeans, p.of(b.sums.Counts), int32(bits.OnesCount64(p.Complete))
	for left := p.Complete; left != 0; left &= left - 1 {
		lane := bits.TrailingZeros64(left) % tile.Lanes
		mean, side := b.table.Sums.At(b.at + p.column + lane).Over(int64(counts[lane]))
		means[lane], sides = mean, sides|side
	}
	d.Take(means, counts, p.Complete, 0)
	figure := d.Binary()
	across.AddMeans(c, &figure, sources, model.Means{Rounded: sides != 0, Negative: model.SizeOf(-d.Least), Positive: model.SizeOf(d.Greatest)})
	across.AddComplete(c, figure, int64(d.Count), sources)
}

// isInexactMean tells whether some lane's mean is rounded to a figure, and is not what that counts as.
func (b *bucketLanes) isInexactMean(p *pageLanes, figure float64) bool {
	digits, power := exact.Ratio(figure)
	for lanes := p.Complete; lanes != 0 && figure != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) % tile.Lanes
		if b.digest.Figure(lane) != figure {
			continue
		}
		sum, n := b.sums.Values[p.column+lane], b.sums.Counts[p.column+lane]*b.power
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

func (b *bucketLanes) blankCell(r model.Reduction, p *pageLanes, lanes uint64) *model.Cell {
	touch := int64(b.sums.Slots)
	for i := range min(p.made, len(p.blanks)) {
		k := &p.blanks[i]
		if k.lanes == lanes && k.touch == touch && k.inside == b.inside && k.across == r.Across {
			return &k.cell
		}
	}
	k := &p.blanks[p.made%len(p.blanks)]
	*k, p.made = blank{lanes: lanes, touch: touch, inside: b.inside, across: r.Across}, p.made+1
	b.addEach(&k.cell, r, p, lanes)
	return &k.cell
}
