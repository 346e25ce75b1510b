package tile

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// total is a tally whose sums may outgrow it.
type total struct {
	vector.Tally
	// carried, if carries is set, has the rest of each sum.
	carried [Lanes]int64
	carries bool
	used    bool
}

// carry empties the sums of the tally, each of which counts so many times.
func (t *total) carry(times int64) {
	for lane, sum := range &t.Figure {
		t.carried[lane] += int64(sum) * times
	}
	t.Figure, t.carries = row{}, true
}

// integer returns the sum of a lane's bases and heights.
func (t *total) integer(lane int, base int64) int64 {
	return base*int64(t.Count[lane]) + int64(t.Figure[lane]) + t.carried[lane]
}

func (t *total) reset() {
	if t.carries {
		t.carried = [Lanes]int64{}
	}
	t.Tally, t.carries, t.used = vector.Tally{}, false, false
}

// sink takes what a walk finds.
type sink interface {
	// pour takes what the sheet has in a bucket, which ends at a cut. It may change the total.
	pour(bucket int, t *total, end cut)
	// pourBlocks may take some blocks as a bucket each, from some on. It tells whether it has.
	pourBlocks(bucket int, blocks stretch) bool
	// split takes the lanes with a reading in an edge's row, before the edge and after it.
	split(edge int, early, late uint64)
}

// walk follows a route through one sheet after another.
type walk struct {
	route
	*shape
	stat    Stat
	buckets int

	sheet  sheet
	wanted uint64
	// The sink sets the scale if it needs values. The times are set if the route splits rows, and for Last.
	bases                  [Lanes]int64
	greatest, phase, reach row
	jittering              uint64

	// open is the bucket in hand. It has the rows before some row, and of that one the lanes that are taken.
	open, spare *total
	probe       total
	row         int
	taken       uint64
	// held is the rows that the sheet gave last. They are narrow if narrowSheet is set, and else wide.
	held        stretch
	wide        []row
	narrow      []vector.NarrowRow
	narrowSheet *groupSheet
	widened     row
}

// begin prepares for sheets of a shape, and tells whether any of their rows lies in a bucket.
func (w *walk) begin(s *shape, edges []int64, stat Stat) bool {
	if w.open == nil {
		w.open, w.spare = new(total), new(total)
	}
	w.shape, w.stat, w.buckets = s, stat, len(edges)-1
	return w.plan(s, edges, combiners[stat] == vector.Sum)
}

// take turns to some lanes of a sheet.
func (w *walk) take(s sheet, wanted uint64) {
	w.sheet, w.wanted, w.held, w.narrowSheet = s, wanted, stretch{}, nil
	if w.open.used || w.spare.used { // by a walk that has panicked
		*w.open, *w.spare = total{}, total{}
	}
	w.jittering = 0
	if w.splits || w.stat == Last {
		w.jittering = s.times(&w.phase, &w.reach) & wanted
	}
	if w.splits {
		w.findEarly()
	}
}

// findEarly sets the early lanes of the cuts. It decodes a lane's jitter only if a cut lies within its reach.
func (w *walk) findEarly() {
	var known cut
	for i := range w.cuts {
		c := &w.cuts[i]
		if c.offset != known.offset {
			known = cut{offset: c.offset, early: w.wanted &^ vector.Above(&w.phase, c.offset-1)}
		}
		c.early = known.early
	}
	for lane := range eachLane(w.jittering) {
		var offsets []int32
		for i := range w.cuts {
			c := &w.cuts[i]
			ahead := c.offset - w.phase[lane]
			if uint32(ahead-1) >= uint32(w.reach[lane]) {
				continue
			}
			if offsets == nil {
				offsets = w.sheet.offsets(lane)
			}
			if offsets[c.row] >= ahead {
				c.early &^= 1 << lane
			}
		}
	}
}

// run gives a sink all that the sheet has.
func (w *walk) run(to sink) error {
	if w.whole {
		w.open.used = true
		w.sheet.addAll(w.open, w.stat)
	}
	large := w.stat == Sum && !w.whole && vector.Above(&w.greatest, int32(math.MaxInt32/w.longest))&w.wanted != 0
	if s, inGroup := w.sheet.(*groupSheet); inGroup && (len(w.decoded) > 0 && w.stat != Count || w.stat == Last) {
		s.sweep.By, s.sweep.Low = combiners[w.stat], vector.Above(&w.greatest, vector.MaxLow)&w.wanted == 0
		if s.sweep.Low || vector.Above(&w.greatest, vector.MaxNarrow)&w.wanted == 0 {
			w.narrowSheet = s
		}
	}
	c := 0
	for i := 0; i < len(w.legs); i++ {
		l := &w.legs[i]
		for ; c < l.cuts.from; c++ {
			w.close(to, w.open, c)
		}
		if l.alone > 1 && !w.open.used && to.pourBlocks(w.edge+c-1, stretch{l.blocks.from, l.blocks.from + l.alone}) {
			i, c = i+l.alone-1, c+l.alone-1
			continue
		}
		if c = l.cuts.to; l.cuts.from < c {
			w.cross(to, l)
		} else {
			w.pass(l.blocks, large)
		}
		if large && w.open.used {
			w.open.carry(1)
		}
	}
	w.close(to, w.open, c)
	return w.sheet.failure()
}

// close gives a sink the bucket that ends at a cut, or after the last, and empties its total.
func (w *walk) close(to sink, t *total, c int) {
	if !t.used {
		return
	}
	if bucket := w.edge + c - 1; uint(bucket) < uint(w.buckets) {
		end := cut{row: w.rows}
		if c < len(w.cuts) {
			end = w.cuts[c]
		}
		to.pour(bucket, t, end)
	}
	t.reset()
}

// pass adds whole blocks. If their sums are large, it carries between them.
func (w *walk) pass(blocks stretch, large bool) {
	w.open.used = true
	for ; large && blocks.from < blocks.to-1; blocks.from++ {
		w.sheet.addBlocks(w.open, w.stat, stretch{blocks.from, blocks.from + 1})
		w.open.carry(1)
	}
	w.sheet.addBlocks(w.open, w.stat, blocks)
}

// cross goes through a block that has cuts.
func (w *walk) cross(to sink, l *leg) {
	if w.narrowSheet != nil && w.stat != Last && w.sweep(to, l) {
		return
	}
	w.row, w.taken = l.rows.from, 0
	if l.rest == firstBucket {
		w.taken = w.cuts[l.cuts.from].early
	}
	rest, soon := w.setAside(l), l.rows
	if w.stat == Last { // which also needs the row before a cut
		soon.from--
	}
	for i := l.cuts.from; i < l.cuts.to; i++ {
		c := &w.cuts[i]
		w.advance(*c, soon, rest)
		if c.offset > 0 {
			w.splitAt(to, i, w.present(c.row))
		}
		w.close(to, w.open, i)
	}
	if l.rest != lastBucket {
		w.advance(cut{row: l.rows.to}, l.rows, rest)
	}
	w.takeBack(to, l)
}

// setAside makes the spare total that of a leg's rest, if it has one, and returns its tally.
func (w *walk) setAside(l *leg) *vector.Tally {
	if l.rest == neither {
		return nil
	}
	if l.rest == firstBucket {
		w.open, w.spare = w.spare, w.open
	}
	w.spare.used = true
	w.sheet.addBlocks(w.spare, w.stat, l.blocks)
	return &w.spare.Tally
}

// takeBack closes that bucket after the leg, or takes it in hand.
func (w *walk) takeBack(to sink, l *leg) {
	if l.rest == lastBucket {
		w.open, w.spare = w.spare, w.open
	} else {
		w.close(to, w.spare, l.cuts.from)
	}
}

// splitAt tells a sink of the lanes that have a reading in the row of a cut, if that lies inside it.
func (w *walk) splitAt(to sink, i int, present uint64) {
	if c := &w.cuts[i]; c.offset > 0 {
		to.split(w.edge+i, present&c.early, present&w.wanted&^c.early)
	}
}

// advance adds all that is left before a cut. If that lies inside a row, the row is then held.
func (w *walk) advance(c cut, soon stretch, rest *vector.Tally) {
	for end := c.row + int(min(c.offset, 1)); w.row < end; {
		w.hold(w.row, soon)
		rows, last := stretch{w.row, min(w.held.to, end)}, w.wanted
		if rows.to > c.row {
			last = c.early
		}
		w.add(rows, w.wanted&^w.taken, last, rest)
		w.row, w.taken = rows.to, 0
	}
	w.row, w.taken = c.row, c.early
}

// add adds some held rows, but only some lanes of the first, and some of the last.
func (w *walk) add(rows stretch, first, last uint64, rest *vector.Tally) {
	from, to, by := rows.from-w.held.from, rows.to-w.held.from, combiners[w.stat]
	if to-from == 1 && first&last == 0 {
		return
	}
	switch w.open.used = true; {
	case w.narrowSheet != nil:
		w.open.AddNarrow(by, w.narrow[from:to], first, last, rest)
		return
	case to-from == 1:
		w.open.AddRows(by, w.wide[from:to], first&last, rest)
		return
	}
	if first != w.wanted {
		w.open.AddRows(by, w.wide[from:][:1], first, rest)
		from++
	}
	if last != w.wanted {
		to--
		w.open.AddRows(by, w.wide[to:][:1], last, rest)
	}
	if from < to {
		w.open.AddRows(by, w.wide[from:to], w.wanted, rest)
	}
}

func (w *walk) holds(r int) bool { return r >= w.held.from && r < w.held.to }

// hold gets a row from the sheet, and perhaps some around it.
func (w *walk) hold(r int, soon stretch) {
	switch {
	case w.holds(r):
	case w.narrowSheet != nil:
		w.held.from, w.narrow = w.narrowSheet.narrowHeights(r, soon)
		w.held.to = w.held.from + len(w.narrow)
	default:
		w.held.from, w.wide = w.sheet.heights(r, soon)
		w.held.to = w.held.from + len(w.wide)
	}
}

// present returns the lanes that have a reading in a held row.
func (w *walk) present(r int) uint64 {
	if w.narrowSheet != nil {
		return vector.NarrowPresent(&w.narrow[r-w.held.from])
	}
	return vector.Above(&w.wide[r-w.held.from], 0)
}

// heights returns those of a held row.
func (w *walk) heights(r int) *row {
	if w.narrowSheet != nil {
		vector.FromNarrow(&w.widened, &w.narrow[r-w.held.from])
		return &w.widened
	}
	return &w.wide[r-w.held.from]
}

// lastBefore visits the rows in which some lanes have their last readings before a cut. Before it decodes more, it asks
// which lanes are still worth a search before some row.
func (w *walk) lastBefore(end cut, lanes uint64, worth func(r int, lanes uint64) uint64, visit func(r int, heights *row, lanes uint64)) {
	for r, eligible := end.row, end.early; lanes != 0 && r >= 0; r, eligible = r-1, math.MaxUint64 {
		fresh := lanes&eligible != 0 && !w.holds(r)
		if fresh {
			lanes = worth(r+1, lanes)
		}
		if lanes&eligible == 0 {
			continue
		}
		if fresh && (w.figured || end.row-r > tileRows) && w.presentIn(r/w.blockRows)&lanes == 0 {
			r -= r % w.blockRows
			continue
		}
		soon := stretch{0, w.rows}
		if r == end.row-1 { // which is often all that is needed, and may be a checkpoint
			soon.from = r
		}
		w.hold(r, soon)
		if found := w.present(r) & lanes & eligible; found != 0 {
			visit(r, w.heights(r), found)
			lanes &^= found
		}
	}
}

// presentIn returns the lanes that have a reading in a block.
func (w *walk) presentIn(block int) uint64 {
	w.probe.Count = row{}
	w.sheet.addBlocks(&w.probe, Count, stretch{block, block + 1})
	return vector.Above(&w.probe.Count, 0)
}

// unsteady returns the lanes whose readings do not all lie in the same slot of their rows.
func (w *walk) unsteady() (lanes uint64) {
	for lane := range eachLane(w.jittering) {
		if phase := int64(w.phase[lane]); phase%w.period+int64(w.reach[lane]) >= w.period {
			lanes |= 1 << lane
		}
	}
	return lanes
}
