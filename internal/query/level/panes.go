package level

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// panes cuts the slots of one period wherever a bucket needs to tell them apart. A slot that an edge
// lies inside is a pane of its own, so all the slots of a pane count alike in every bucket.
type panes struct {
	grid   model.Grid
	period int64
	last   bool // each bucket's last slot is a pane of its own

	cuts []int64 // in slots; pane i is from cuts[i] to cuts[i+1]
	// times has the cuts and the edges, in milliseconds, and timeOf the place of each cut among them.
	times  []int64
	timeOf []int32

	buckets []bucketPanes
	cells   paneCells
}

// paneCells finds the panes of slots without a search.
type paneCells struct {
	// Slot s, counted from the first cut, is in cell s >> shift. Of has the pane of each cell or, if it has several, the
	// complement of its first.
	shift uint
	of    []int32
}

// bucketPanes is where a bucket lies among the panes.
type bucketPanes struct {
	first, last int32 // of the panes
	from, to    int32 // of the times
	// head and tail are the milliseconds of its first and its last slot that lie outside it.
	head, tail int64
}

// reset cuts the panes, unless it has them already.
func (p *panes) reset(row *model.LevelRow, period int64) {
	last := row.Then == model.ThenLast
	if p.grid == row.Grid && p.period == period && p.last == last {
		return
	}
	p.grid, p.period, p.last = row.Grid, period, last
	p.cuts, p.times, p.timeOf, p.buckets = p.cuts[:0], p.times[:0], p.timeOf[:0], buffers.Sized(p.buckets, row.Buckets)
	for begun, ended := 0, 0; ended < row.Buckets; ended++ {
		to := row.Bucket(ended).To
		for ; begun < row.Buckets && row.Bucket(begun).From < to; begun++ {
			b := &p.buckets[begun]
			b.head = p.addEdge(row.Bucket(begun).From)
			b.first, b.from = int32(len(p.cuts)-1), int32(len(p.times)-1)
		}
		if last {
			p.addCut((to - 1) / period)
		}
		b := &p.buckets[ended]
		offset := p.addEdge(to)
		b.last, b.to, b.tail = int32(len(p.cuts)-1), int32(len(p.times)-1), period-offset
		if offset == 0 {
			b.last, b.tail = b.last-1, 0
		}
	}
	p.addCut((p.times[len(p.times)-1] + period - 1) / period)
	p.findCells()
}

// addEdge adds a time that is no earlier than the last, and returns how far into its slot that lies.
func (p *panes) addEdge(t int64) (offset int64) {
	if p.addCut(t / p.period); t > p.times[len(p.times)-1] {
		p.times = append(p.times, t)
	}
	return t % p.period
}

// addCut adds a cut, unless there is a later one. If the last slot has an edge, it ends that first.
func (p *panes) addCut(slot int64) {
	if n := len(p.cuts); n > 0 && slot <= p.cuts[n-1] {
		return
	} else if n > 0 && slot > p.cuts[n-1]+1 && int(p.timeOf[n-1]) < len(p.times)-1 {
		p.addCut(p.cuts[n-1] + 1)
	}
	p.cuts, p.timeOf, p.times = append(p.cuts, slot), append(p.timeOf, int32(len(p.times))), append(p.times, slot*p.period)
}

func (p *panes) count() int { return len(p.cuts) - 1 }

// span returns the time of all the panes.
func (p *panes) span() model.Span { return model.Span{From: p.times[0], To: p.times[len(p.times)-1]} }

func (p *panes) findCells() {
	const cellsInBucket, most = 32, 1 << 14
	c, slots := &p.cells, p.cuts[p.count()]-p.cuts[0]
	c.shift = uint(bits.Len64(uint64(slots) / uint64(min(2*cellsInBucket*len(p.buckets), most+len(p.cuts)))))
	c.of = buffers.Sized(c.of, int((slots-1)>>c.shift)+1)
	filled := 0
	for pane, cut := range p.cuts[1:] {
		end := int((cut - p.cuts[0]) >> c.shift)
		for ; filled < end; filled++ {
			c.of[filled] = int32(pane)
		}
		if filled == end && int64(end)<<c.shift < cut-p.cuts[0] {
			c.of[filled], filled = ^int32(pane), filled+1
		}
	}
}

// paneOf returns the pane of a slot, which must have one.
func (p *panes) paneOf(slot int64) int {
	pane := int(p.cells.of[(slot-p.cuts[0])>>(p.cells.shift%64)])
	if pane < 0 {
		for pane = ^pane; p.cuts[pane+1] <= slot; {
			pane++
		}
	}
	return pane
}

// slotCounts adds up spans of slots by pane. A span of any length takes a few writes. It is empty while it has none.
type slotCounts struct {
	// Each pane has some of its slots, and how many more spans pass right through it than through the pane before.
	slots, through []int64
}

func (c *slotCounts) empty() { c.slots = c.slots[:0] }

func (c *slotCounts) fill(p *panes) {
	if len(c.slots) == 0 {
		c.slots, c.through = zeroed(c.slots, p.count()), zeroed(c.through, p.count())
	}
}

// add adds a span of slots that lies within the panes.
func (c *slotCounts) add(p *panes, s model.Span) {
	c.fill(p)
	first, last := p.paneOf(s.From), p.paneOf(s.To-1)
	if first == last {
		c.slots[first] += s.To - s.From
		return
	}
	c.slots[first] += p.cuts[first+1] - s.From
	c.slots[last] += s.To - p.cuts[last]
	c.through[first+1]++
	c.through[last]--
}

// addTime is add for any whole slots, in milliseconds.
func (c *slotCounts) addTime(p *panes, span model.Span) {
	if in := span.Intersect(p.span()); !in.Empty() {
		c.add(p, model.Span{From: in.From / p.period, To: in.To / p.period})
	}
}

// take returns the slots of each pane, until the next is added, and empties the counts.
func (c *slotCounts) take(p *panes) []int64 {
	slots, through := c.slots, int64(0)
	for i := range slots {
		through += c.through[i]
		slots[i] += through * (p.cuts[i+1] - p.cuts[i])
	}
	c.empty()
	return slots
}

// paneSums is what some sources have in each pane. A slice that is empty is all 0.
type paneSums struct {
	// columns has the sum of each column of levels over the pane's slots.
	columns [upper + 1][]exact.Sum
	// peaks has, in their place, the extreme of each pane for a source that is alone.
	peaks []float64
	// stored has the readings since the time before, for each of the times and after the last. addTo adds those up.
	stored []int64
	// inGaps and inTails have the slots in full gaps and in tails, for the pane before each cut. addTo adds those up too.
	inGaps, inTails []int64
	// chained has the slots of chains, if the sources are held. Standing is room for adding those up.
	chained  slotCounts
	standing []int64
}

func (s *paneSums) reset(p *panes) {
	for k := range s.columns {
		s.columns[k] = s.columns[k][:0]
	}
	s.stored, s.inGaps, s.inTails = zeroed(s.stored, len(p.times)+1), s.inGaps[:0], s.inTails[:0]
	s.chained.empty()
}

// filled returns a slice, which it gives n zeros if it is empty.
func filled[T any](s *[]T, n int) []T {
	if len(*s) == 0 {
		*s = zeroed(*s, n)
	}
	return *s
}

func (s *paneSums) column(p *panes, k column) []exact.Sum { return filled(&s.columns[k], p.count()) }

// grow adds to a sum.
func grow(sum *exact.Sum, term exact.Sum) { *sum = sum.Add(term) }

func addUp(counts []int64) {
	var total int64
	for i, n := range counts {
		total += n
		counts[i] = total
	}
}

// addArea adds to an area a column's levels in a bucket, each times the milliseconds for which it lasts.
func (p *panes) addArea(area *exact.Sum, levels []exact.Sum, b *bucketPanes) {
	if p.last {
		grow(area, levels[b.last])
		return
	}
	for i, length := b.first, p.period-b.head; i <= b.last; i, length = i+1, p.period {
		if i == b.last {
			length -= b.tail
		}
		area.GrowTimes(&levels[i], length)
	}
}

// addTo adds sums to the cells of a row.
func (p *panes) addTo(row *model.LevelRow, s *paneSums, k kind) {
	addUp(s.stored)
	addUp(s.inGaps)
	addUp(s.inTails)
	standing := p.standing(row, s, k)
	for i := range p.buckets {
		b, c := &p.buckets[i], &row.Cells[i]
		inGaps, gapTime := p.within(b, s.inGaps)
		inTails, tailTime := p.within(b, s.inTails)
		touched := standing[b.last+1] - standing[b.first]
		if k == unheld { // all their slots have been counted as a tail's
			inTails = -touched - inGaps
		}
		c.Stored, c.Seen = c.Stored+s.stored[b.to]-s.stored[b.from], c.Seen || touched > 0
		c.Missing, c.InTail, c.Holed = c.Missing+inGaps+inTails, c.InTail+inTails, c.Holed+gapTime+tailTime
	}
	for k, levels := range s.columns {
		for i := 0; i < len(row.Areas) && len(levels) > 0; i++ {
			a := &row.Areas[i]
			p.addArea([...]*exact.Sum{&a.Exact, &a.Observed, &a.Lower, &a.Upper}[k], levels, &p.buckets[i])
		}
	}
}

// standing returns the slots of chains before each cut. For a count, which is a sum of ones, it also adds them to the levels.
func (p *panes) standing(row *model.LevelRow, s *paneSums, k kind) []int64 {
	s.standing = zeroed(s.standing, len(p.cuts))
	for cut := 0; cut < len(p.cuts) && k != held; cut++ {
		s.standing[cut] = s.stored[p.timeOf[cut]]
	}
	for pane, n := range s.chained.take(p) {
		s.standing[pane+1] = s.standing[pane] + n
	}
	for pane := 0; pane < p.count() && row.Across == model.AcrossCount && row.Additive(); pane++ {
		grow(&s.column(p, sure)[pane], exact.Decimal(s.standing[pane+1]-s.standing[pane], 0))
	}
	return s.standing
}

// within returns the slots that a count has in a bucket, and their milliseconds there, given its slots before each cut.
func (p *panes) within(b *bucketPanes, before []int64) (slots, time int64) {
	if len(before) == 0 {
		return 0, 0
	}
	slots = before[b.last+1] - before[b.first]
	return slots, slots*p.period - (before[b.first+1]-before[b.first])*b.head - (before[b.last+1]-before[b.last])*b.tail
}
