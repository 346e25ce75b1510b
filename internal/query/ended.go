package query

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Where machines come and go, the inventory holds far more retired ones than live ones. A source that
// had ended before the range adds nothing to a cell or a total, so it is not scanned. It does show that
// its group exists and has begun, so a group keeps one such source if it needs that. See journal/ended-sources.md.

// fewEnded is how many ended sources an answer with reports scans all the same, since they cost little.
const fewEnded = 1024

// scope is the part of a plan that is scanned.
type scope struct {
	selected []catalog.Selected
	sources  int
	// thinned has the slices, in order, that the replicas too must take the ended sources from.
	thinned []thinning
	ended   catalog.Ended
}

// thinning names a slice, and those of its machines whose ended sources stay, in order.
type thinning struct {
	Slice uint32
	Kept  []uint32
}

func findThinning(list []thinning, slice uint32) (int, bool) {
	return slices.BinarySearchFunc(list, slice, func(t thinning, id uint32) int { return cmp.Compare(t.Slice, id) })
}

// scopeOf returns what to scan for a question, and its number of groups.
func (p *plan) scopeOf(q *scan.Question, omitEnded bool) (_ *scope, groups int, _ error) {
	if p.scope != nil {
		return p.scope, p.scope.groups(q), nil
	}
	reports := !q.CellsOnly && q.Detail != wire.DetailSummary
	s := &scope{selected: p.selected, sources: p.sources - p.targetCount(), ended: catalog.Ended{By: q.From, Broken: !reports}}
	if len(p.targets) > 0 { // only the replicas can count the groups of those
		all := scope{sources: p.sources}
		return s, s.groups(q), all.checkLimits(q, s.groups(q))
	}
	count := p.countEnded(s.ended)
	if (count > fewEnded || count > 0 && !reports) && (omitEnded || !q.ByMachine()) {
		// A few ended sources cost less to scan than the others do to copy, here and on the replica. The level of a whole
		// slice in one group comes from its totals, which beats a scan of most of it.
		s = s.thin(q, omitEnded, func(in *catalog.Selected, ended int) bool {
			isCheap := 8*ended < len(in.Sources) || q.Level && in.Whole && 4*ended < 3*len(in.Sources)
			return !isCheap || !q.InOneGroup(*in)
		})
	}
	groups = s.groups(q)
	// Those with a broken limit go last, since they are owed a report.
	for _, broken := range []bool{!reports, true} {
		ended := catalog.Ended{By: q.From, Broken: broken}
		if s.checkLimits(q, groups) == nil {
			break
		}
		if int64(groups-p.countEnded(ended))*int64(q.Buckets) > MaxCells { // an ended source takes at most one group with it
			continue
		}
		s = &scope{selected: p.selected, ended: ended}
		s = s.thin(q, true, func(*catalog.Selected, int) bool { return true })
		groups = s.groups(q)
	}
	return s, groups, s.checkLimits(q, groups)
}

func (p *plan) countEnded(ended catalog.Ended) (n int) {
	for i := range p.selected {
		n += ended.Count(&p.selected[i])
	}
	return n
}

// thin returns the scope without the ended sources of the slices where that is worth it.
func (s *scope) thin(q *scan.Question, omitEnded bool, worth func(in *catalog.Selected, ended int) bool) *scope {
	rest := slices.Clone(s.selected)
	groups := groupSet{q: q, omitEnded: omitEnded, begun: map[string]bool{}}
	for i := range rest {
		if ended := s.ended.Count(&rest[i]); ended > 0 && worth(&rest[i], ended) {
			rest[i] = s.ended.Without(rest[i], nil)
		}
		groups.add(rest[i].Sources)
	}
	left := &scope{ended: s.ended}
	for i, selected := range rest {
		all := s.selected[i]
		var kept []uint32
		if len(selected.Sources) < len(all.Sources) {
			if kept = groups.needed(all.Sources, s.ended); len(kept) > 0 {
				selected = s.ended.Without(all, kept)
			}
		}
		// If nothing is left, one shard is asked all the same: its barrier shows that the plan is current.
		// For reports every slice is, since only its replicas know of a limit that has just been broken.
		if len(selected.Sources) == 0 && s.ended.Broken && (left.sources > 0 || i < len(rest)-1) {
			continue
		}
		left.selected, left.sources = append(left.selected, selected), left.sources+len(selected.Sources)
		if len(selected.Sources) < len(all.Sources) {
			left.thinned = append(left.thinned, thinning{all.Slice.ID, kept})
		}
	}
	return left
}

// withoutEnded is a replica's thinning of a slice. If reports are wanted, it also keeps the sources that have broken a
// limit so lately that the inventory does not know yet.
func withoutEnded(s catalog.Selected, ended catalog.Ended, kept []uint32, shard view.Shard) catalog.Selected {
	if !ended.Broken {
		ids := make([]model.SourceID, len(s.Sources))
		for i := range s.Sources {
			ids[i] = s.Sources[i].ID
		}
		kept = slices.Clone(kept)
		shard.Extremes(ids, func(i int, least, greatest float64) {
			if source := &s.Sources[i]; least < source.Min || greatest > source.Max {
				kept = append(kept, source.Machine.ID)
			}
		})
		slices.Sort(kept)
	}
	return ended.Without(s, kept)
}

// groupSet is the groups of the sources that are scanned.
type groupSet struct {
	q         *scan.Question
	omitEnded bool
	// begun is false for a group whose sources all start within or after the range, if that matters: a sum or count
	// has no level before its group's first start, and is 0 from then on.
	begun   map[string]bool
	unbegun int
	key     []byte
}

func (g *groupSet) begins(s catalog.Source) bool {
	return s.Start <= g.q.From || !g.q.Level || g.q.Across != model.AcrossSum && g.q.Across != model.AcrossCount
}

// add takes sources of one slice.
func (g *groupSet) add(sources []catalog.Source) {
	if g.omitEnded && (!g.q.Level || !g.q.Across.Adds()) { // no group needs an ended source
		return
	}
	for _, s := range sources {
		g.key = g.q.AppendKey(g.key[:0], s.Machine)
		begun, known := g.begun[string(g.key)]
		switch {
		case !known && !g.begins(s):
			g.begun[string(g.key)], g.unbegun = false, g.unbegun+1
		case !begun && g.begins(s):
			if g.begun[string(g.key)], begun = true, true; known {
				g.unbegun--
			}
		}
		if begun && g.q.BySliceAlone() {
			return
		}
	}
}

// needed adds those ended sources of one slice that their groups need, and returns their machines' ids in order.
func (g *groupSet) needed(sources []catalog.Source, ended catalog.Ended) (machines []uint32) {
	for i, s := range sources {
		if g.omitEnded && g.unbegun == 0 {
			break
		}
		g.key = g.q.AppendKey(g.key[:0], s.Machine)
		begun, known := g.begun[string(g.key)]
		unwanted := begun || !known && g.omitEnded
		if unwanted && g.q.BySliceAlone() {
			break
		}
		if !unwanted && ended.Has(s) {
			g.add(sources[i : i+1])
			machines = append(machines, s.Machine.ID)
		}
	}
	slices.Sort(machines)
	return machines
}

// groups counts the groups.
func (s *scope) groups(q *scan.Question) (n int) {
	if len(q.By) == 0 || s.sources == 0 {
		return min(s.sources, 1)
	}
	if !q.ByMachine() {
		return len(representatives(q, s.selected))
	}
	var withTerms []catalog.Selected
	for _, selected := range s.selected {
		if selected.Terms {
			withTerms = append(withTerms, selected)
		} else {
			n += len(selected.Sources)
		}
	}
	return n + len(representatives(q, withTerms))
}

func (s *scope) checkLimits(q *scan.Question, groups int) error {
	switch {
	case int64(groups)*int64(q.Buckets) > MaxCells:
		return wire.TooLargef("the query has %d series of %d buckets, and an answer may have %d cells: "+
			"lengthen the step, shorten the range, or match or group fewer sources; or ask for pages, with paged=true or --format csv", groups, q.Buckets, MaxCells)
	case int64(s.sources)*int64(q.Buckets) > maxSourceBuckets:
		return wire.TooLargef("the query has %d sources in each of %d buckets, and the limit on their product is %d: "+
			"lengthen the step, shorten the range, or match fewer sources", s.sources, q.Buckets,
			int64(maxSourceBuckets))
	}
	return nil
}
