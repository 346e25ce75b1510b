package totals

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/totals/contour"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Facts are only ever added, so a level that is sure stays as it is. A patch therefore works out a lane afresh in the time
// that has changed, replaces its pieces there, and adds its levels only where the old pieces were in doubt. It needs
// nothing of the old facts, and doing it twice does no harm.

// touched returns the whole rows in which a change may alter what a record has.
func (m *maker) touched(c view.Change) model.Span {
	r := m.roster
	span := model.Span{From: c.From, To: min(c.To, model.MaxTime)}.Whole(r.period)
	after := model.Span{From: span.To, To: span.To + r.period}
	m.holes = m.facts(c.Source).Holes(m.holes[:0], after.Intersect(m.Span()))
	if len(m.holes) > 0 { // it may have begun earlier until now
		span.To = after.To
	}
	span.To += r.sources[c.Source].Reach()
	return span.Whole(r.width)
}

// mostPatched is the work, in changes, beyond which a record is quicker derived again. So many hours count as a change.
const mostPatched, hoursPerChange = 96, 2

// patch returns a record with some changes, whose spans are what they touch. It returns nil if the record must be derived again.
func (m *maker) patch(old *record, changes []view.Change) (*record, error) {
	var work int64
	for _, c := range changes {
		in := c.Intersect(old.day())
		if old.lanes.Has(c.Source) && !in.Empty() {
			work += 1 + in.Length()/model.Hour/hoursPerChange
		}
	}
	if work == 0 {
		return old, nil
	} else if work > mostPatched || !m.checker.checkAll([]*record{old}, allBlocks, ticks.Add(1), m.roster.book.keeper.now()) {
		return nil, nil
	}
	r := newRecord(old.lists)
	m.draft.reset(m.roster.pace, r.families.count())
	for _, c := range changes {
		in := c.Intersect(old.day())
		if !old.lanes.Has(c.Source) || in.Empty() {
			continue
		}
		ok, err := m.patchLane(r, old, c.Source, in)
		if !ok || err != nil {
			m.unfit = Lanes{} // a new scale may suit it
			return nil, err
		}
	}
	m.draft.finish(r, old, !isEmpty(m.roster.intricate))
	return r, nil
}

// patchLane gives the draft of a record what a lane now has in a window.
func (m *maker) patchLane(r, old *record, lane int, window model.Span) (ok bool, _ error) {
	seen := model.Span{From: max(window.From-m.roster.sources[lane].Reach(), m.Span().From), To: window.To}
	runs, err := m.RecentRuns(m.runs, int(m.indexOf[lane]), seen)
	if err != nil {
		return false, err
	}
	m.runs = runs
	defer clear(runs)
	own, rank := &m.own[lane], r.rankOf(lane)
	own.reset()
	m.begin(m.roster.pace, window, 1)
	m.addRuns(own, m.facts(lane), runs)
	if !m.trace(r, lane, rank) || m.levels.Places() > r.places {
		return false, nil
	}
	if !r.covers(rank, own.phases) {
		if r.cast == old.cast {
			r.cast = new(*old.cast)
			r.earliest, r.latest = slices.Clone(old.earliest), slices.Clone(old.latest)
		}
		r.widen(rank, own.padded())
	}
	least, _ := vector.Extremes(m.levels.Units)
	r.depth = max(r.depth, -least*exact.Power(r.places-m.levels.Places())/r.unit()*float64(len(r.laneOf)))
	hourSlots := m.draft.hourSlots
	first, end := int((window.From-r.midnight)/m.period), int((window.To-r.midnight)/m.period)
	for h := first / hourSlots; h*hourSlots < end; h++ {
		if !m.replace(r.cast, h, uint8(rank), m.draft.loadBranches(old, lane, h), first-h*hourSlots, end-h*hourSlots) || !m.moveHeld(r.cast, h) {
			return false, nil
		}
	}
	return true, nil
}

// replace puts the tracer's pieces in place of those that a rank has in some slots, which are counted from an hour of the
// draft and may reach beyond it. It adds to the levels of some branches. It fails if a level does not fit the scale of a cast.
func (m *maker) replace(c *cast, h int, rank uint8, branches [][]int64, from, to int) (ok bool) {
	d := &m.draft
	each := exact.Power(c.places - m.levels.Places())
	for _, p := range d.pieces[h] {
		if p.rank() != rank || weights[p.kind()].doubt == noDoubt {
			continue
		}
		for slot := max(p.from(), from); slot < min(p.to(), to); slot++ {
			digits := m.levels.Units[slot-from] * each
			for _, levels := range branches {
				levels[slot] += int64(digits) >> (c.shift & 63)
				if math.Abs(digits)+math.Abs(float64(levels[slot]<<(c.shift&63))) >= contour.Most || int64(digits)&(1<<c.shift-1) != 0 {
					return false
				}
			}
		}
	}
	d.pieces[h] = append(cutOut(d.pieces[h], func(p *piece) *piece { return p }, rank, from, to), m.pieces[h]...)
	d.held[h] = cutOut(d.held[h], func(held *heldLevel) *piece { return &held.piece }, rank, from, to)
	return true
}

// cutOut takes some slots out of the pieces that a rank has in a list. The order of the list changes.
func cutOut[T any](list []T, pieceOf func(*T) *piece, rank uint8, from, to int) []T {
	for i := len(list) - 1; i >= 0; i-- {
		p := *pieceOf(&list[i])
		if p.rank() != rank || p.to() <= from || p.from() >= to {
			continue
		}
		for _, side := range [...][2]int{{0, from}, {to, p.to()}} {
			rest, any := p.within(side[0], side[1])
			if any {
				list = append(list, list[i])
				*pieceOf(&list[len(list)-1]) = rest
			}
		}
		list[i], list = list[len(list)-1], list[:len(list)-1]
	}
	return list
}
