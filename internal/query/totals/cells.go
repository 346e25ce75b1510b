package totals

import (
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// adder adds up records at the edges of a plan. It reuses its memory.
type adder struct {
	*plan
	extent
	values bool // are wanted, and not only counts

	// at has the sums of each edge. In an hour with several edges, those are left to settle: what lies before the slot of an
	// edge is the sum of the hour's befores up to the edge, plus the slot's number times the sum of its withins up to the edge. So a
	// piece takes two steps, however many edges it covers.
	at []edgeSums
	// passed is the totals of the days of a sheaf that have been added.
	passed sums
	flips  []Lanes // the ranks whose reading comes or goes at each edge of a stop

	phases  []phaseSets
	classes []class
	// cuts has the hours of a record that have one edge, and cutAt their stops.
	cuts  [dayHours + 1]vector.Cut
	cutAt []*stop
	// doubts has the readings that may lie on either side of an edge.
	doubts []doubt

	// part is the part of the record that is being added, or nil for all of it.
	part    *part
	sieve   sieve
	changes changes
}

// edgeSums has what lies before the slot of an edge, what lies within it, and the readings in its row before it.
type edgeSums struct {
	before, within sums
	early          int64
}

// phaseSets has the ranks of a part whose readings surely lie before some offset in their rows, and those whose readings may.
type phaseSets struct {
	of              *cast
	part            *part
	offset          int32
	inDoubt         bool  // whether any may
	early           int64 // how many surely do
	surely, doubted Lanes
}

// set takes all ranks if the part is nil.
func (s *phaseSets) set(c *cast, p *part, offset int32) {
	vector.Below(s.surely[:], c.latest, offset)
	vector.Below(s.doubted[:], c.earliest, offset)
	s.of, s.part, s.offset, s.early, s.inDoubt = c, p, offset, 0, false
	for i := range s.surely {
		surely, doubted := s.surely[i], s.doubted[i]&^s.surely[i]
		if p != nil {
			surely, doubted = surely&p.ranks[i], doubted&p.ranks[i]
		}
		s.surely[i], s.doubted[i] = surely, doubted
		s.early, s.inDoubt = s.early+int64(bits.OnesCount64(surely)), s.inDoubt || doubted != 0
	}
}

// setsAt returns the sets of a record at an edge, until the next call.
func (a *adder) setsAt(r *record, e *edge) *phaseSets {
	sets := &a.phases[e.phase]
	if sets.of != r.cast || sets.offset != e.inRow || sets.part != a.part {
		sets.set(r.cast, a.part, e.inRow)
	}
	return sets
}

// doubt is a lane's reading in the row of an edge.
type doubt struct{ lane, edge int }

func (a *adder) reset(p *plan, e extent, values bool) {
	a.plan, a.extent, a.values = p, e, values
	a.at, a.phases = zeroed(a.at, len(p.edges)), zeroed(a.phases, p.phases)
}

// addSheaf adds the records of a sheaf, one for each day of the plan, and each with its part or nil. The next are those that will follow.
// Where the totals of those days are not nil, they stand for the records.
func (a *adder) addSheaf(records, next []*record, parts []*part, totals []*dayTotal) {
	a.passed, a.doubts = sums{}, a.doubts[:0]
	ahead := func(day int) (*record, []stop) {
		switch {
		case day >= len(records)+len(next) || totals[day] != nil:
			return nil, nil
		case day < len(records):
			return records[day], a.stopsOf(day)
		}
		return next[day-len(records)], a.stopsOf(day - len(records))
	}
	for day, r := range records {
		later, _ := ahead(day + 4)
		vector.PrefetchAt(later)
		prefetchHours(ahead(day + 2))
		next, stops := ahead(day + 1)
		// The kernel asks for all of the next record bit by bit, which keeps the processor busy meanwhile.
		if r == nil || len(stops) < manyStops || a.days[day+1]-a.days[day] < manyStops || !stops[1].inner || stops[1].next != nil {
			a.prefetchLists(next, stops)
			next = nil
		}
		if day+1 < len(parts) {
			following, _ := ahead(day + 1)
			parts[day+1].prefetch(following, a.values)
		}
		if totals[day] != nil {
			a.add(nil, nil, a.stopsOf(day))
			a.passed.addAfter(&sums{}, &totals[day].sums, a.each(totals[day].scale))
			continue
		}
		a.part = parts[day]
		a.add(a.sifted(r, day), next, a.stopsOf(day))
	}
	a.add(nil, nil, a.stops[a.days[len(records)]:])
}

// each returns how many of the adder's units one of some scale has.
func (a *adder) each(s scale) int64 {
	if s == a.scale {
		return 1
	}
	return int64(s.in(a.scale))
}

// manyStops is how many make it quicker to ask memory for all of a record.
const manyStops = 12

// prefetchHours asks memory for the hours of a record, which may be nil, that some stops need.
func prefetchHours(r *record, stops []stop) {
	if r == nil || r.hours == nil { // the compiler's own check for nil would read the hours, and wait for them
		return
	}
	if len(stops) >= manyStops {
		vector.PrefetchAt(r.hours)
		return
	}
	vector.PrefetchAt(&r.hours[dayHours].before)
	for i := range stops {
		vector.Prefetch(r.hours[stops[i].hour:][:2])
	}
}

// prefetchLists does the same for the pieces and codes of those hours.
func (a *adder) prefetchLists(r *record, stops []stop) {
	for i := 0; i < len(stops) && r != nil; i++ {
		s := &stops[i]
		if !s.inner {
			continue
		}
		vector.Prefetch(r.piecesOf(s.hour))
		if a.values {
			vector.Prefetch(r.codesOf(s.hour)[:int(a.edges[s.end-1].slot+1)*int(r.hours[s.hour].width)])
		}
	}
}

// add adds a record, which may be nil, at the stops of its day. Unless next is nil, it asks memory for the lists of that.
func (a *adder) add(r, next *record, stops []stop) {
	if r == nil {
		for i := range stops {
			a.at[stops[i].first].before.addTimes(&a.passed, 1)
		}
		return
	}
	each, classes := a.each(r.scale), r.classes
	if each != 1 {
		a.classes = append(a.classes[:0], classes...)
		classes = a.classes
		for i := range classes {
			for k := range classes[i] {
				classes[i][k][lowerBound] *= each
				classes[i][k][upperBound] *= each
			}
		}
	}
	a.cutAt, stops = a.cutAt[:0], a.pass(r, next, stops, each)
	for i := range stops {
		s := &stops[i]
		a.at[s.first].before.addAfter(&a.passed, &r.hours[s.hour].before, each)
		switch {
		case !s.inner:
			continue
		case s.next == nil:
			a.planCut(r, s)
		default:
			a.addAtMany(r, s, classes)
			if a.values {
				a.addLevels(r, s, each)
			}
		}
		if a.values && len(r.held) > 0 {
			a.addHeld(r, s, each)
		}
	}
	if len(a.cutAt) > 0 {
		a.addCuts(r, next, classes, each)
	}
	a.passed.addAfter(&sums{}, &r.hours[dayHours].before, each)
}

// planCut notes an hour that has one edge, and counts the readings that would lie before that in its row if none were lacking.
func (a *adder) planCut(r *record, s *stop) {
	c, e, head := &a.cuts[len(a.cutAt)], &a.edges[s.first], &r.hours[s.hour]
	a.cutAt = append(a.cutAt, s)
	c.From, c.To, c.Codes, c.Width, c.Slot = head.pieces, r.hours[s.hour+1].pieces, head.codes, 0, uint32(e.slot)
	if a.values && head.width <= 2 {
		c.Width = uint32(head.width)
	}
	if e.inRow == 0 {
		c.Marks = Lanes{}
		return
	}
	sets := a.setsAt(r, e)
	c.Marks = sets.surely
	a.at[s.first].early += sets.early
	if sets.inDoubt {
		a.noteDoubtsAt(r, s, sets.doubted)
	}
}

// noteDoubtsAt notes the readings that some ranks have in the row of a stop's only edge.
func (a *adder) noteDoubtsAt(r *record, s *stop, ranks Lanes) {
	for _, p := range r.piecesOf(s.hour) {
		if p.covers(int(s.slot)) && p.kind().lacksReading() && ranks.Has(int(p.rank())) {
			ranks.Flip(int(p.rank()))
		}
	}
	a.noteDoubts(r, ranks, s.first)
}

// addCuts adds the pieces and the sure levels of the hours that have one edge.
func (a *adder) addCuts(r, next *record, classes []class, each int64) {
	g := r.cutting(r.pieces)
	g.Codes = r.codes
	if next != nil {
		g.NextPieces = vector.Words(next.pieces)
	}
	if next != nil && a.values && a.part.takesWhole() {
		g.NextCodes = next.codes
	}
	g.Sum(a.cuts[:len(a.cutAt)])
	lanes, unbounded := a.part.lanesIn(r)*second, r.simplyUnbounded()
	for i, s := range a.cutAt {
		c, at := &a.cuts[i], &a.at[s.first]
		slot := int64(c.Slot)
		addFlagged(&at.before, &at.within, c, unbounded, each)
		at.before.dark, at.within.dark, at.early = at.before.dark+lanes*slot, at.within.dark+lanes, at.early-int64(c.Marked)
		if !a.values {
			continue
		}
		head := &r.hours[s.hour]
		codes := r.codes[head.codes:]
		if head.width > 2 {
			c.Sum = sumCodes(codes, head.width, 0, int(slot))
		}
		at.before.level += (head.least*slot + c.Sum) * each
		at.within.level += (head.least + code(codes, head.width, int(slot))) * each
		if r.simple {
			continue
		}
		for _, p := range r.piecesOf(s.hour) {
			b := &classes[r.classOf[p.rank()]][weights[p.kind()].doubt&3]
			at.before.add(&weight{}, b, max(min(slot, int64(p.to()))-int64(p.from()), 0))
			if p.covers(int(slot)) {
				at.within.add(&weight{}, b, 1)
			}
		}
	}
}

// cutting returns what the cuts of some pieces of a cast refer to.
func (c *cast) cutting(pieces []piece) vector.Cutting {
	return vector.Cutting{Pieces: vector.Words(pieces), Flags: &kindFlags, Weights: c.upperOf}
}

// simplyUnbounded returns what a slot in doubt adds to [sums.unbounded] if the cast is simple, and else 0.
func (c *cast) simplyUnbounded() pair {
	if !c.simple {
		return 0
	}
	return c.classes[0][certain][noBound]
}

// addFlagged adds what a cut has of pieces to the sums before its slot and within that. It has bounds only if their cast is simple.
func addFlagged(before, within *sums, c *vector.Cut, unbounded pair, each int64) {
	before.missing, within.missing = before.missing+c.Pair(0, false), within.missing+c.Pair(0, true)
	before.lacking, within.lacking = before.lacking+c.Pair(1, false), within.lacking+c.Pair(1, true)
	dark, doubted := halves(c.Pair(2, false))
	before.dark, before.unbounded, before.upper = before.dark+dark, before.unbounded+doubted*unbounded, before.upper+c.Before*each
	dark, doubted = halves(c.Pair(2, true))
	within.dark, within.unbounded, within.upper = within.dark+dark, within.unbounded+doubted*unbounded, within.upper+c.Within*each
}

// kindFlags has the weights of each kind as bits: the halves of its tallies in order, and then whether it is in doubt.
var kindFlags = func() (flags [16]byte) {
	for k, w := range &weights {
		inGaps, inTails := halves(w.missing)
		holed, unread := halves(w.lacking)
		flags[k] = byte(inGaps | inTails<<1 | holed<<2 | unread<<3 | w.dark<<4 | min(w.doubt, 1)<<5)
	}
	return flags
}()

// addAtMany adds the pieces of an hour that has several edges.
func (a *adder) addAtMany(r *record, s *stop, classes []class) {
	at := a.at[s.first:s.end]
	if len(a.flips) <= len(at) {
		a.flips = make([]Lanes, 2*len(at)+1)
	}
	at[0].within.dark += a.part.lanesIn(r) * second
	for _, p := range r.piecesOf(s.hour) {
		w, from, to := &weights[p.kind()], p.from(), p.to()
		b, first, end := &classes[r.classOf[p.rank()]][w.doubt&3], int(s.next[from]), int(s.next[to])
		switch {
		case first == len(at):
			continue
		case first == end:
			at[first].before.add(w, b, int64(to-from))
			continue
		case end < len(at):
			at[end].within.add(w, b, -1)
			at[end].before.add(w, b, int64(to))
		}
		at[first].within.add(w, b, 1)
		at[first].before.add(w, b, -int64(from))
		if p.kind().lacksReading() {
			a.flips[first].Flip(int(p.rank()))
			a.flips[end].Flip(int(p.rank()))
		}
	}
	var unread Lanes
	for i := range at {
		flips := &a.flips[i]
		unread[0], unread[1], unread[2], unread[3] = unread[0]^flips[0], unread[1]^flips[1], unread[2]^flips[2], unread[3]^flips[3]
		*flips = Lanes{}
		a.addEarly(r, s.first+i, &unread)
	}
	a.flips[len(at)] = Lanes{}
}

// addEarly counts the readings that lie before an edge in its row, given the ranks that have none there.
func (a *adder) addEarly(r *record, edge int, unread *Lanes) {
	e := &a.edges[edge]
	if e.inRow == 0 {
		return
	}
	sets := a.setsAt(r, e)
	a.at[edge].early += sets.early
	if unread[0]|unread[1]|unread[2]|unread[3] != 0 {
		a.at[edge].early -= int64(count(both(sets.surely, *unread)))
	}
	if sets.inDoubt {
		a.noteDoubts(r, without(sets.doubted, *unread), edge)
	}
}

func (a *adder) noteDoubts(r *record, ranks Lanes, edge int) {
	for rank := range ranks.All {
		a.doubts = append(a.doubts, doubt{int(r.laneOf[rank]), edge})
	}
}

// addLevels adds the sure levels of an hour that has several edges. They need no settling.
func (a *adder) addLevels(r *record, s *stop, each int64) {
	head, codes, at, edges := &r.hours[s.hour], r.codesOf(s.hour), a.at[s.first:s.end], a.edges[s.first:s.end]
	summed := 0
	for i := range at {
		slot := int(edges[i].slot)
		at[i].before.level += (head.least*int64(slot-summed) + sumCodes(codes, head.width, summed, slot)) * each
		at[i].within.level += (head.least + code(codes, head.width, slot)) * each
		summed = slot
	}
}

// addHeld adds the held levels of a stop's hour.
func (a *adder) addHeld(r *record, s *stop, each int64) {
	at, slot := a.at[s.first:s.end], int(a.edges[s.first].slot)
	for _, held := range r.heldOf(s.hour) {
		value, from, to := held.value*each, held.from(), held.to()
		if s.next == nil {
			at[0].before.observed += value * int64(max(min(slot, to)-from, 0))
			if held.covers(slot) {
				at[0].within.observed += value
			}
			continue
		}
		for _, step := range [...]struct {
			slot int
			by   int64
		}{{from, value}, {to, -value}} {
			if i := int(s.next[step.slot]); i < len(at) {
				at[i].within.observed += step.by
				at[i].before.observed -= step.by * int64(step.slot)
			}
		}
	}
}

// settle adds up the steps of the hours that have several edges.
func (a *adder) settle() {
	for k := range a.stops {
		s := &a.stops[k]
		if s.next == nil {
			continue
		}
		var before, within sums
		for i := s.first; i < s.end; i++ {
			at := &a.at[i]
			level := at.within.level
			before.addTimes(&at.before, 1)
			within.addTimes(&at.within, 1)
			within.level = 0
			at.before, at.within = before, within
			at.before.addTimes(&within, int64(a.edges[i].slot))
			at.within.level = level
		}
	}
}

// addTo adds all that has been added up to a share. With finish, it is all that the share gets, and no rounding is asked for.
func (a *adder) addTo(share *level.Share, finish bool) {
	a.settle()
	a.addCounts(share.Cells)
	switch {
	case !a.values:
	case share.Then == model.ThenLast:
		share.ProvideAreas()
		for i, b := range a.buckets {
			in := &a.at[b.last].within
			a.addArea(&share.Areas[i], in.unbounded, a.sum(in.level), a.sum(in.observed), a.sum(in.lower), a.sum(in.upper))
		}
	case finish && share.Then == model.ThenAvg:
		a.giveMeans(share)
	default:
		share.ProvideAreas()
		var areas bucketAreas
		for i, b := range a.buckets {
			a.areasOf(&areas, b)
			a.addArea(&share.Areas[i], areas.unbounded, a.exactly(areas.sure), a.exactly(areas.observed), a.exactly(areas.lower), a.exactly(areas.upper))
		}
	}
}

// addCounts adds the counts of each bucket to its cell.
func (a *adder) addCounts(cells []model.LevelCell) {
	rowSlots, period, edges, at := a.width/a.period, a.period, a.edges, a.at[:len(a.edges)]
	for i, b := range a.buckets {
		from, to, earlier, later, c := &edges[b.from], &edges[b.to], &at[b.from], &at[b.to], &cells[i]
		// These are the slots from that of the first edge to before that of the second.
		inner := tallies{later.before.missing - earlier.before.missing, later.before.lacking - earlier.before.lacking, later.before.dark - earlier.before.dark}
		holed, present := inner.presence()
		holed *= period
		if from.inRow|to.inRow != 0 {
			firstHoled, firstPresent := earlier.within.presence()
			lastHoled, lastPresent := later.within.presence()
			holed += lastHoled*int64(to.offset) - firstHoled*int64(from.offset)
			present += int64(from.slotInRow)*firstPresent - int64(to.slotInRow)*lastPresent
			if to.offset > 0 {
				inner.missing, inner.dark = inner.missing+later.within.missing, inner.dark+later.within.dark
			}
		}
		if rowSlots > 1 {
			present /= rowSlots
		}
		inGaps, inTails := halves(inner.missing)
		dark, all := halves(inner.dark)
		c.Stored += present + later.early - earlier.early
		c.Missing, c.InTail, c.Holed = c.Missing+inGaps+inTails, c.InTail+inTails, c.Holed+holed
		if all > dark {
			c.Seen = true
		}
	}
}

// bucketAreas has the [sums] of a bucket's time.
type bucketAreas struct {
	sure, observed, lower, upper area
	unbounded                    pair
}

func (a *adder) areasOf(areas *bucketAreas, b bucket) {
	earlier, later := &a.at[b.from], &a.at[b.to]
	first, last := &earlier.within, &later.within
	head, tail := int64(a.edges[b.from].offset), int64(a.edges[b.to].offset)
	areas.sure = area{later.before.level - earlier.before.level, last.level*tail - first.level*head}
	areas.observed = area{later.before.observed - earlier.before.observed, last.observed*tail - first.observed*head}
	areas.lower = area{later.before.lower - earlier.before.lower, last.lower*tail - first.lower*head}
	areas.upper = area{later.before.upper - earlier.before.upper, last.upper*tail - first.upper*head}
	areas.unbounded = later.before.unbounded - earlier.before.unbounded + min(tail, 1)*last.unbounded
}

// giveMeans gives the cells of a share their means.
func (a *adder) giveMeans(share *level.Share) {
	longest := float64(a.bucketSlots * a.period)
	if 2*a.size*longest < 1<<52 && longest*exact.Power(a.places) < 1<<52 {
		a.giveSmallMeans(share)
	} else {
		a.giveLargeMeans(share)
	}
	share.KeepFigures()
}

// lengthOf returns the time over which the mean of a share's bucket is taken.
func lengthOf(share *level.Share, bucket int) int64 {
	own := share.Bucket(bucket)
	return max(own.To-max(own.From, share.Start), 1)
}

// giveSmallMeans is giveMeans where both sides of each division are exact as floats, so that it rounds once.
func (a *adder) giveSmallMeans(share *level.Share) {
	period, power, unit, edges, at := a.period, exact.Power(a.places), a.unit(), a.edges, a.at[:len(a.edges)]
	cells := share.Cells[:len(a.buckets)]
	for i, b := range a.buckets {
		earlier, later, head, tail := &at[b.from], &at[b.to], int64(edges[b.from].offset), int64(edges[b.to].offset)
		first, last, divisor := &earlier.within, &later.within, float64(lengthOf(share, i))*power
		sure := (later.before.level-earlier.before.level)*period + last.level*tail - first.level*head
		observed := (later.before.observed-earlier.before.observed)*period + last.observed*tail - first.observed*head
		lower := (later.before.lower-earlier.before.lower)*period + last.lower*tail - first.lower*head
		upper := (later.before.upper-earlier.before.upper)*period + last.upper*tail - first.upper*head
		f := model.Figures{Lower: float64(sure+lower) / divisor * unit, Upper: float64(sure+upper) / divisor * unit}
		f.Observed = f.Lower
		if observed != lower {
			f.Observed = float64(sure+observed) / divisor * unit
		}
		giveFigures(&cells[i], f, later.before.unbounded-earlier.before.unbounded+min(tail, 1)*last.unbounded)
	}
}

func (a *adder) giveLargeMeans(share *level.Share) {
	var areas bucketAreas
	for i, b := range a.buckets {
		a.areasOf(&areas, b)
		length := lengthOf(share, i)
		f := model.Figures{Lower: a.mean(areas.sure, areas.lower, length), Upper: a.mean(areas.sure, areas.upper, length)}
		f.Observed = f.Lower
		if areas.observed != areas.lower {
			f.Observed = a.mean(areas.sure, areas.observed, length)
		}
		giveFigures(&share.Cells[i], f, areas.unbounded)
	}
}

// giveFigures gives a cell some figures, but for the bounds that it lacks in any slot.
func giveFigures(c *model.LevelCell, f model.Figures, unbounded pair) {
	below, above := halves(unbounded)
	c.Observed, c.Lower, c.Upper = f.Observed, f.Lower+belowAll[min(below, 1)&1], f.Upper-belowAll[min(above, 1)&1]
}

// belowAll spares a branch that nothing predicts.
var belowAll = [2]float64{0, math.Inf(-1)}

// mean returns the mean of two areas together, over some length.
func (a *adder) mean(sure, more area, length int64) float64 {
	whole, power := area{sure.slots + more.slots, sure.rest + more.rest}, exact.Power(a.places)
	if math.Abs(float64(whole.slots))*float64(a.period)+math.Abs(float64(whole.rest)) < 1<<62 && float64(length)*power < 1<<52 {
		return exact.NearestRatio(whole.in(a.period), length*int64(power)) * a.unit()
	}
	mean, _ := a.exactly(whole).Over(length)
	return mean
}

// area is some units that last a slot each, and some that last a millisecond.
type area struct{ slots, rest int64 }

// in returns the area in units times milliseconds, given a slot's length.
func (x area) in(period int64) int64 { return x.slots*period + x.rest }

// presence returns the slots that lie in holes, and those whose rows have a reading.
func (t *tallies) presence() (holed, present int64) {
	holed, unread := halves(t.lacking)
	_, all := halves(t.dark)
	return holed, all - unread
}

func (a *adder) exactly(x area) exact.Sum {
	const small = 1 << 40 // times a period, it leaves room for the rest
	switch {
	case x == area{}:
		return exact.Sum{}
	case uint64(x.slots+small) < 2*small:
		return a.sum(x.slots*a.period + x.rest)
	}
	return a.sum(x.slots).Times(a.period).Add(a.sum(x.rest))
}

func (a *adder) addArea(to *model.Area, unbounded pair, sure, observed, lower, upper exact.Sum) {
	below, above := halves(unbounded)
	if below > 0 {
		lower = exact.Binary(math.Inf(-1))
	}
	if above > 0 {
		upper = exact.Binary(math.Inf(1))
	}
	area := model.Area{Exact: sure, Observed: observed, Lower: lower, Upper: upper}
	if *to == (model.Area{}) {
		*to = area
	} else {
		to.Add(&area)
	}
}
