package totals

import (
	"context"
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Worker adds sheaves to a share, and gives their reports. It reuses its memory, and its zero value is ready.
//
// Open each sheaf of a share, take its reports and close it. Then call Flush.
type Worker struct {
	maker
	counter
	adder adder

	// sheaf is the open one. Holed has those of its lanes whose holes are needed, in the same state as the records.
	sheaf *Sheaf
	state state
	about outline // of the state
	holed snapshot
	own   []*part // of each of the state's records, or nil

	// waiting has the sheaves that Flush will add, and records their days, each with its part and perhaps its total.
	waiting   []waiting
	records   []*record
	parts     []*part
	dayTotals []*dayTotal
	lives     census

	// The lanes of the open sheaf whose pieces do not count all their holes: the plain ones with sparse gaps, the intricate
	// ones that are counted from their timelines, and the others.
	sparse, intricate, silent Lanes
	silences                  [tile.MaxColumns]silent // by lane
	hidden                    []int64                 // by bucket
	odd                       []int                   // a bucket times 256, plus a lane
	windows                   windows

	holes []model.Hole
	edges []int64
	table tile.Table
}

// waiting is a sheaf whose records begin at some index.
type waiting struct {
	Sheaf
	shard view.Shard
	first int
	extent
}

// extent bounds what some records can add up to in a slot.
type extent struct {
	scale
	size  float64
	lanes int64
}

// beside returns the extent of other lanes together with these.
func (e extent) beside(o extent) extent {
	s := e.finest(o.scale)
	return extent{s, e.size*e.in(s) + o.size*o.in(s), e.lanes + o.lanes}
}

// fits tells whether the words of an adder, and the floats of a curve, can hold that for a plan.
func (e extent) fits(p *plan) bool {
	return e.size*float64(max(p.bucketSlots, p.period)) < 1<<61 && e.size < mostUnits/2 && e.lanes*p.bucketSlots < 1<<31
}

// Open adds a sheaf to a share, and tells whether it could. If not, nothing has changed, and the sources must be read.
// MayList is asked whether to list the holes, given about how many the sheaf has.
func (w *Worker) Open(ctx context.Context, shard view.Shard, s *Sheaf, q *Question, share *level.Share, mayList func(holes int64) bool) (ok bool, err error) {
	const attempts = 3 // at a snapshot of the holes that no write has overtaken
	w.sheaf, err = s, errOvertaken
	var blind Lanes
	for i := 0; i < attempts && errors.Is(err, errOvertaken); i++ {
		blind, err = w.read(ctx, shard, q, mayList)
	}
	bounds := w.about.extent
	if err == nil && !bounds.fits(q.planFor(s.Roster.pace)) {
		err = errUnserved
	}
	if err == nil && q.Reports {
		err = w.settleDoubts(shard, s.Roster, w.ends, func(side int) int64 { return [...]int64{q.From, q.To}[side] },
			func(d doubt) { w.counts[d.lane].Stored += int64(2*d.edge - 1) })
	}
	if err != nil {
		w.Close()
		if errors.Is(err, errUnserved) || errors.Is(err, errOvertaken) {
			err = nil
		}
		return false, err
	}
	if !isEmpty(w.silent) {
		w.addSilences(&share.LevelRow)
	}
	for lane := range w.sparse.All {
		w.addSparse(&share.LevelRow, lane)
	}
	for lane := range w.intricate.All {
		w.addIntricate(&share.LevelRow, lane, blind.Has(lane))
	}
	w.lives.addLives(s, share)
	w.waiting, w.records = append(w.waiting, waiting{*s, shard, len(w.records), bounds}), append(w.records, w.state.records...)
	w.parts, w.dayTotals = append(w.parts, w.own...), w.state.appendDayTotals(w.dayTotals, q.planFor(s.Roster.pace), w.own)
	if hasParts(w.own) {
		s.Roster.book.keeper.parts.Add(1)
	}
	return true, nil
}

var errOvertaken = errors.New("a write has overtaken the running totals")

// read takes the records of the open sheaf, counts its lanes, and opens those whose holes are needed. It returns the blind ones.
func (w *Worker) read(ctx context.Context, shard view.Shard, q *Question, mayList func(holes int64) bool) (blind Lanes, _ error) {
	w.holed.close()
	w.state.records = nil
	roster, lanes := w.sheaf.Roster, w.sheaf.Lanes
	w.state.whole = lanes == roster.fit
	if !w.sheaf.prepared {
		roster.prefetchRecords(roster.reached(q.Span))
	}
	err := roster.book.read(ctx, &w.state, &w.maker, shard, &Sheaf{Roster: roster, Lanes: roster.fit}, q)
	if err != nil {
		return blind, err
	}
	if !w.sheaf.prepared {
		roster.prefetchFigures(q)
	}
	w.about = w.state.outline()
	err = w.findParts(q)
	if err != nil {
		return blind, err
	}
	w.findUncounted(q)
	if q.Reports {
		w.count(roster.pace, lanes, &w.state, q.Span)
	}
	if !isEmpty(w.silent) {
		w.countSilences(q)
	}
	walked := w.intricate // through the whole range
	if q.Reports {
		walked = Either(walked, w.listed(mayList))
	}
	needed := Either(w.sparse, walked)
	if isEmpty(needed) {
		return blind, nil
	}
	whole := q.Whole(roster.period)
	err = w.holed.open(shard, roster, needed, model.Span{From: whole.From - roster.reach, To: whole.To})
	if err == nil {
		w.holed.prefetchHoles(walked, q.Span)
		blind, err = w.holed.blindIn(both(lanes, needed), q.Span, q.Inventory)
	}
	if err != nil {
		return blind, err
	}
	if !w.Unchanged(&w.holed.Reader) || !w.checkBlind(blind, q) {
		return blind, errOvertaken
	}
	return blind, nil
}

// findUncounted sorts out the lanes of the open sheaf whose pieces do not count all their holes.
func (w *Worker) findUncounted(q *Question) {
	roster := w.sheaf.Roster
	sparse, intricate := both(w.about.sparse, w.sheaf.Lanes), both(w.sheaf.Lanes, roster.intricate)
	if !isEmpty(intricate) {
		intricate = both(intricate, roster.aliveIn(q.Whole(roster.period)))
	}
	unusual := Either(Either(sparse, roster.unusual), Either(without(w.about.blind, roster.carried), roster.mayBeBlind(intricate, q.Span)))
	w.sparse, w.intricate, w.silent = without(sparse, roster.intricate), both(intricate, unusual), without(intricate, unusual)
}

// listed returns the lanes whose pieces count any hole, if those are to be listed.
func (w *Worker) listed(mayList func(holes int64) bool) (lanes Lanes) {
	var holes int64
	for lane := range w.sheaf.Lanes.All {
		n := &w.counts[uint8(lane)]
		holes += n.Gaps + n.Tails
	}
	if !mayList(holes) {
		return Lanes{}
	}
	for lane := range w.sheaf.Lanes.All {
		n := &w.counts[uint8(lane)]
		lanes[uint8(lane)/64] |= uint64(min(n.Gaps+n.Tails, 1)) << (uint8(lane) % 64)
	}
	return lanes
}

// checkBlind tells whether the records agree with what is now known of earlier terms, and forgets those that do not.
// No follower hears of that, since it rests on the facts and declarations of other sources.
func (w *Worker) checkBlind(blind Lanes, q *Question) bool {
	roster, agree := w.sheaf.Roster, true
	candidates := roster.mayBeBlind(both(w.sheaf.Lanes, w.holed.lanes), q.Span)
	if isEmpty(Either(candidates, w.about.blind)) {
		return true
	}
	for _, r := range w.state.records {
		if r == nil || isEmpty(Either(candidates, r.blind)) {
			continue
		}
		// A lane that no longer carries anything over is no candidate.
		compared := Either(roster.mayBeBlind(both(candidates, r.lanes), r.day()), without(both(r.blind, w.sheaf.Lanes), roster.carried))
		differ := Either(without(both(blind, compared), r.blind), without(both(r.blind, compared), blind))
		for lane := range differ.All {
			if roster.book.latch.take() {
				roster.book.forget(lane, r.day())
				roster.book.latch.release()
			}
			agree = false
		}
	}
	return agree
}

// Unchanged tells whether the open sheaf has all the facts of a later snapshot.
func (w *Worker) Unchanged(r *view.Reader) bool { return w.sheaf.Roster.book.unchanged(&w.state, r) }

// Total adds up the counts of the open sheaf, and returns the lanes that have broken a limit.
func (w *Worker) Total() (total Count, broken Lanes) {
	var stored, inGaps, inTail, atLeast, gaps, tails int64
	for lane := range w.sheaf.Lanes.All {
		n := &w.counts[uint8(lane)]
		stored, inGaps, inTail = stored+n.Stored, inGaps+n.InGaps, inTail+n.InTail
		atLeast, gaps, tails = atLeast+n.AtLeast, gaps+n.Gaps, tails+n.Tails
	}
	total = Count{stored, model.Counts{InGaps: inGaps, InTail: inTail, AtLeast: atLeast, Gaps: gaps, Tails: tails}}
	return total, w.state.broken
}

// Report returns the machine and the counts of a lane of the open sheaf.
func (w *Worker) Report(lane int) (machine uint32, _ *Count) {
	return w.sheaf.Roster.machines[lane], &w.counts[lane]
}

// Holes returns the holes of a lane that count in a span, until the next call. MayList must have asked for them.
func (w *Worker) Holes(lane int, span model.Span) []model.Hole {
	if !w.holed.lanes.Has(lane) { // it has none
		return nil
	}
	s := view.Level(&w.sheaf.Roster.sources[lane])
	w.holes = w.holed.facts(lane).Holes(w.holes[:0], s.Window(span))
	return w.holes
}

// Close ends the use of the open sheaf.
func (w *Worker) Close() {
	w.holed.close()
	clear(w.state.reached)
	clear(w.state.bundles)
	clear(w.own)
	w.sheaf, w.state.reached, w.state.records = nil, w.state.reached[:0], nil
}

// Flush adds to a share all the sheaves that have been opened for it. With finish, they are all the sources of the share, and
// nobody will ask for the rounding of its figures.
func (w *Worker) Flush(q *Question, share *level.Share, finish bool) (err error) {
	defer w.Forget()
	w.lives.flush(&share.LevelRow)
	for rest := w.waiting; len(rest) > 0 && err == nil; {
		p, bounds, n := q.planFor(rest[0].Roster.pace), rest[0].extent, 1
		for ; n < len(rest) && rest[n].Roster.pace == p.pace && bounds.beside(rest[n].extent).fits(p); n++ {
			bounds = bounds.beside(rest[n].extent)
		}
		err, rest = w.addTogether(q, p, bounds, rest[:n], share, finish && n == len(w.waiting)), rest[n:]
	}
	return err
}

// Forget drops the sheaves that have not been flushed.
func (w *Worker) Forget() {
	clear(w.waiting)
	clear(w.records)
	clear(w.parts)
	clear(w.dayTotals)
	w.parts, w.dayTotals = w.parts[:0], w.dayTotals[:0]
	clear(w.adder.phases)
	w.waiting, w.records, w.lives.steps, w.adder.plan = w.waiting[:0], w.records[:0], w.lives.steps[:0], nil
}

// addTogether adds sheaves that have one plan, and fit the words of an adder with some extent.
func (w *Worker) addTogether(q *Question, p *plan, e extent, sheaves []waiting, share *level.Share, finish bool) error {
	a, days := &w.adder, int(q.Whole(model.Day).Length()/model.Day)
	a.reset(p, e, q.additive())
	records, parts := w.records[sheaves[0].first:][:days*len(sheaves)], w.parts[sheaves[0].first:][:days*len(sheaves)]
	for i := range sheaves {
		a.addSheaf(records[i*days:][:days], records[(i+1)*days:min((i+2)*days, len(records))], parts[i*days:], w.dayTotals[sheaves[i].first:])
		err := w.settleDoubts(sheaves[i].shard, sheaves[i].Roster, a.doubts, func(edge int) int64 { return p.timeOf(&p.edges[edge]) },
			func(d doubt) { a.at[d.edge].early++ })
		if err != nil {
			return err
		}
	}
	if a.values && hasParts(parts) {
		a.addParts(records, parts, days)
	}
	a.addTo(share, finish)
	switch c := (curve{p.pace, e, p.origin, days, records, parts}); {
	case q.additive():
	case finish && c.isNarrow() && (q.Then == model.ThenMin || q.Then == model.ThenMax):
		c.givePeaks(share)
	default:
		c.records, c.parts = slices.Clone(records), slices.Clone(parts)
		share.AddSlotted(new(c))
	}
	return nil
}
