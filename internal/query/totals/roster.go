package totals

import (
	"cmp"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Roster is a slice's sources of one metric, as some revision of the inventory declares them. Each has a lane, in the
// order of their ids. It never changes.
type Roster struct {
	book     *book
	revision uint64
	horizon  int64

	declared []catalog.Source // in the catalog's order and memory
	laneOf   []uint8          // of each of those
	inOrder  bool             // each has its index as its lane
	sources  []catalog.Source // by lane
	machines []uint32         // by lane
	until    []int64          // likewise; see [model.LevelSource]
	lives    []life
	seasons  []season

	pace
	reach int64 // the longest of a hold
	// fit has the lanes that records may have. The counts of the intricate ones do not add up slot by slot, and the carried
	// ones may be blind.
	all, fit, intricate, carried Lanes
	// unusual has the intricate lanes whose holes are always counted from their timelines.
	unusual Lanes
	// unfit has the lanes whose facts have been found not to suit a record.
	unfit     Lanes
	labelling func() *labelling
}

// pace is the length of a slot, and that of a row, in which a lane has at most one reading.
type pace struct{ period, width int64 }

func (p pace) hourSlots() int { return int(model.Hour / p.period) }

// life is what the levels of some lanes rest on, besides their facts and limits.
type life struct {
	model.LevelSource
	lanes Lanes
}

// finestPeriod gives an hour as many slots as a piece can tell apart.
const finestPeriod = 5000

// paceOf returns a stream's pace, or the zero pace if no record can have it.
func paceOf(s *catalog.Stream) pace {
	p := pace{s.Period, max(s.Interval, s.Period)}
	if p.period < finestPeriod || model.Hour%p.width != 0 || s.Hold == 0 || s.Reach() > model.Hour || s.HoldShortened() || s.Target != nil {
		return pace{}
	}
	return p
}

func newRoster(b *book, declared []catalog.Source, revision uint64, horizon int64, unfit Lanes) *Roster {
	r := &Roster{book: b, revision: revision, horizon: horizon, declared: declared, unfit: unfit, laneOf: make([]uint8, len(declared))}
	r.sources = slices.SortedFunc(slices.Values(declared), func(a, b catalog.Source) int { return cmp.Compare(a.ID, b.ID) })
	paces := map[pace]int{}
	for i := range declared {
		lane, _ := slices.BinarySearchFunc(r.sources, declared[i].ID, func(s catalog.Source, id model.SourceID) int { return cmp.Compare(s.ID, id) })
		r.laneOf[i] = uint8(lane)
		p := paceOf(declared[i].Stream)
		paces[p]++
		if p != (pace{}) && (r.period == 0 || paces[p] > paces[r.pace]) {
			r.pace = p
		}
	}
	r.inOrder = slices.IsSorted(r.laneOf)
	for lane := range r.sources {
		s := &r.sources[lane]
		include(&r.all, lane)
		r.machines, r.until = append(r.machines, s.ID.Machine()), append(r.until, view.Level(s).Until)
		if r.period != 0 && paceOf(s.Stream) == r.pace && !unfit.Has(lane) {
			r.enrol(lane, s)
		}
	}
	for lane := range r.intricate.All {
		s := &r.sources[lane]
		rules := view.RulesOf(s.Stream)
		if s.Reach() == 0 || s.Reach() != r.reach || !rules.AllStand() {
			include(&r.unusual, lane)
		}
	}
	r.seasons = seasonsOf(r.lives)
	r.labelling = sync.OnceValue(r.chooseLabels)
	return r
}

func (r *Roster) enrol(lane int, s *catalog.Source) {
	include(&r.fit, lane)
	r.reach = max(r.reach, s.Reach())
	rules := view.RulesOf(s.Stream)
	if s.Reach() > 0 || !rules.Plain() {
		include(&r.intricate, lane)
	}
	if s.Reach() > 0 && s.MayGoOn() {
		include(&r.carried, lane)
	}
	own := view.Level(s)
	at := slices.IndexFunc(r.lives, func(l life) bool { return l.LevelSource == own })
	if at < 0 {
		at, r.lives = len(r.lives), append(r.lives, life{LevelSource: own})
	}
	include(&r.lives[at].lanes, lane)
}

// describes tells whether the roster was made of some sources, which a catalog never changes.
func (r *Roster) describes(declared []catalog.Source, horizon int64) bool {
	return len(declared) == len(r.declared) && &declared[0] == &r.declared[0] && horizon == r.horizon
}

// reached returns the whole days whose holes count in a span.
func (r *Roster) reached(span model.Span) model.Span {
	return model.Span{From: span.From - r.reach, To: span.To}.Whole(model.Day)
}

// mayBeBlind returns the lanes of a set whose level in a span may be an earlier term's reading.
func (r *Roster) mayBeBlind(lanes Lanes, span model.Span) (found Lanes) {
	carried := both(lanes, r.carried)
	for lane := range carried.All {
		s := &r.sources[lane]
		if s.Start > model.Floor(span.From, r.period)-s.Reach() && s.Start < span.To {
			include(&found, lane)
		}
	}
	return found
}

// LanesAt returns the lanes of the declared sources with some indexes, and those of them that records may have.
func (r *Roster) LanesAt(places tile.Set) (lanes, fit Lanes) {
	if r.inOrder {
		return places, both(places, r.fit)
	}
	for i := range places.All {
		include(&lanes, int(r.laneOf[i]))
	}
	return lanes, both(lanes, r.fit)
}

// Lacking returns the sources that a set of lanes lacks, of some that are among the declared ones and in their order.
func (r *Roster) Lacking(lanes Lanes, sources []catalog.Source) (lacking []catalog.Source) {
	at := 0
	for _, s := range sources {
		for r.declared[at].ID != s.ID {
			at++
		}
		if !lanes.Has(int(r.laneOf[at])) {
			lacking = append(lacking, s)
		}
	}
	return lacking
}

// Fit returns the lanes that records may have.
func (r *Roster) Fit() Lanes { return r.fit }

// Sources appends the sources of some lanes, in the order of their ids.
func (r *Roster) Sources(dst []catalog.Source, lanes Lanes) []catalog.Source {
	for lane := range lanes.All {
		dst = append(dst, r.sources[lane])
	}
	return dst
}

// Serves tells whether records can answer for a span. With withinLives, no hold may run past the end of its source.
func (r *Roster) Serves(span model.Span, withinLives bool) bool {
	if r.period == 0 || span.From < r.horizon+r.reach || span.Length() > mostDays*model.Day {
		return false
	}
	return !withinLives || !slices.ContainsFunc(r.lives, func(l life) bool {
		return l.Reach() > 0 && l.Until > l.Life.To && l.Life.To < span.To && l.Life.To+l.Reach() > model.Floor(span.From, r.period)-l.Reach()
	})
}

// mostDays is the longest range that records answer.
const mostDays = 128

// continues tells whether each lane of an earlier roster has the same facts in this one.
func (r *Roster) continues(earlier *Roster) bool {
	n := len(earlier.sources)
	return r.pace == earlier.pace && r.horizon == earlier.horizon && len(r.sources) >= n &&
		slices.EqualFunc(r.sources[:n], earlier.sources, func(a, b catalog.Source) bool { return a.StoredAs() == b.StoredAs() })
}
