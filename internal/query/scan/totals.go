package scan

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/internal/query/totals"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// sheaf is some sources of one slice and group, which running totals serve.
type sheaf struct {
	totals.Sheaf
	shard view.Shard
	group *group
	cost  time.Duration
}

// mayUseTotals tells whether the question is one that running totals can answer.
func (q *Question) mayUseTotals() bool {
	return q.Level && q.Across == model.AcrossSum && !q.ByMachine() && q.Buckets <= totals.MostBuckets
}

// ReadsFamilies tells whether running totals can answer for a slice only from the levels of its families.
func (q *Question) ReadsFamilies(s catalog.Selected) bool {
	return q.mayUseTotals() && len(s.Sources) > 1 && !q.wantsWhole(s)
}

// divideTotals takes what running totals serve out of the selected sources, and adds tasks for it. It returns their
// expected cost.
func (s *scan) divideTotals(keeper *totals.Keeper, idleCores int) (total time.Duration) {
	if !s.mayUseTotals() {
		return 0
	}
	sheaves := make([]sheaf, 0, len(s.Selected))
	var left []catalog.Selected
	for i := range s.Selected {
		vector.PrefetchAt(unsafe.SliceData(s.Selected[i].Sources))
	}
	rosters := keeper.Rosters(s.Selected, s.Inventory)
	for i, roster := range rosters {
		rest := s.Selected[i]
		if roster != nil && roster.Serves(s.Span, s.WithinLives) {
			sheaves, rest = s.takeSheaves(keeper, roster, sheaves, &s.Selected[i])
		}
		if len(rest.Sources) > 0 {
			left = append(left, rest)
		}
	}
	if len(sheaves) == 0 {
		return 0
	}
	s.Selected, s.audits = left, keeper.Audit
	s.summed = &totals.Question{Grid: s.Grid, Then: s.Then, Inventory: s.Inventory, Reports: !s.CellsOnly}
	slices.SortStableFunc(sheaves, func(a, b sheaf) int { return cmp.Compare(a.group.member, b.group.member) })
	for i := range sheaves {
		total += sheaves[i].cost
	}
	target := taskCost(total, idleCores)
	for len(sheaves) > 0 {
		var t task
		n, cost := 0, time.Duration(0)
		for ; n < len(sheaves) && cost < target; n++ {
			cost += sheaves[n].cost
			if g := sheaves[n].group; n == 0 || g != sheaves[n-1].group {
				t.groups, g.tasks, cost = append(t.groups, g), g.tasks+1, cost+s.GroupCost()
			}
		}
		t.sheaves, sheaves = sheaves[:n], sheaves[n:]
		s.tasks = append(s.tasks, t)
	}
	return total
}

// takeSheaves appends the sheaves of a slice, and returns the sources that are left.
func (s *scan) takeSheaves(keeper *totals.Keeper, roster *totals.Roster, sheaves []sheaf, selected *catalog.Selected) (_ []sheaf, left catalog.Selected) {
	first, shard := len(sheaves), s.Shards[selected.Slice.Shard]
	metric, wanted := selected.Sources[0].ID.Metric(), totals.Lanes{}
	for alike := range s.splitter.Split(selected, s.By) {
		lanes, fitting := roster.LanesAt(alike.Places(metric))
		wanted = totals.Either(wanted, lanes)
		if fitting != (totals.Lanes{}) {
			sheaves = append(sheaves, sheaf{Sheaf: totals.Sheaf{Roster: roster, Lanes: fitting}, shard: shard, group: s.groupOf(alike)})
		}
	}
	var served totals.Lanes
	admitted := sheaves[:first]
	for _, own := range sheaves[first:] {
		lacking, ok := keeper.Admit(own.Sheaf, s.Span)
		if ok {
			own.cost = s.sheafCost(own.Size(), lacking, own.Lanes != roster.Fit(), selected.Sources[0].Stream)
			admitted, served = append(admitted, own), totals.Either(served, own.Lanes)
		}
	}
	if len(admitted) == first {
		return admitted, *selected
	}
	left = *selected
	left.Sources, left.Whole = nil, false
	if served != wanted {
		left.Sources = roster.Lacking(served, selected.Sources)
	}
	return admitted, left
}

// runTotals runs a task that has sheaves.
func (s *scan) runTotals(ctx context.Context, t *task, w *worker) error {
	work := &w.levels
	work.merger.Budget.Memory = s.Memory
	defer func() { work.merger.Budget.Memory = nil }()
	defer w.totals.Forget()
	var sum subanswer.Totals
	for rest := t.sheaves; len(rest) > 0; {
		g, share := rest[0].group, &w.share
		share.ResetCells(s.Grid, s.LevelReduction(), &s.levelStretch(g, 0).walked)
		finish := g.tasks == 1 && s.finishes(g, &s.Grid) && !s.CellsOnly
		for ; len(rest) > 0 && rest[0].group == g; rest = rest[1:] {
			for before := 1; before <= totals.Ahead && before < len(rest); before++ {
				rest[before].Prepare(s.summed, before)
			}
			served, err := s.addSheaf(ctx, w, &rest[0], &sum)
			if err != nil {
				return err
			}
			finish = finish && served
		}
		err := w.totals.Flush(s.summed, share, finish)
		if err == nil {
			err = s.deliverShare(w, g, 0, share)
		}
		if err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	if !s.CellsOnly {
		w.out = subanswer.AppendTotals(w.out, sum)
	}
	return nil
}

// addSheaf adds a sheaf to the worker's share and its counts to a sum, and writes its reports. It tells whether the
// totals have served, or the sources had to be read after all.
func (s *scan) addSheaf(ctx context.Context, w *worker, own *sheaf, sum *subanswer.Totals) (served bool, err error) {
	if s.audits {
		err = s.audit(ctx, own)
	}
	sources, list := int64(own.Size()), false
	if err == nil {
		served, err = w.totals.Open(ctx, own.shard, &own.Sheaf, s.summed, &w.share, func(holes int64) bool {
			list = s.mayList(s.holes.Load()+holes, s.sources.Load()+sources)
			return list
		})
	}
	if err != nil {
		return false, err
	} else if !served {
		return false, s.readSheaf(ctx, w, own, func() {
			if !s.CellsOnly {
				s.writeReports(w)
			}
		})
	}
	defer w.totals.Close()
	if !s.CellsOnly {
		s.writeSheafReports(w, own, list, sum)
	}
	return true, nil
}

// readSheaf adds a sheaf to the worker's share from its sources, and counts those unless the question wants only cells.
// It calls done while they are open.
func (s *scan) readSheaf(ctx context.Context, w *worker, own *sheaf, done func()) error {
	defer func() { w.levels.merger.Budget.Memory = s.Memory }()
	return s.withLevels(ctx, own.shard, own.Roster.Sources(nil, own.Lanes), w, func() error {
		w.share.ProvideAreas()
		shares := []level.Share{w.share}
		err := w.levels.Add(ctx, shares, func(int) int { return 0 })
		w.share = shares[0]
		if err == nil && !s.CellsOnly {
			err = s.countLevels(ctx, w)
		}
		if err == nil {
			done()
		}
		return err
	})
}

func (s *scan) writeSheafReports(w *worker, own *sheaf, list bool, sum *subanswer.Totals) {
	total, broken := w.totals.Total()
	sum.Add(subanswer.Totals(total))
	list = s.mayList(s.holes.Add(total.Gaps+total.Tails), s.sources.Add(int64(own.Size()))) && list
	if s.Detail == wire.DetailSummary {
		return
	}
	mayBeBrief, briefs := !list && s.isTerse(), w.briefs[:0]
	for lane := range own.Lanes.All {
		machine, n := w.totals.Report(lane)
		if !broken.Has(lane) && n.Missing() == 0 {
			continue
		}
		brief, fits := subanswer.Brief(machine, (*subanswer.Totals)(n))
		if fits && mayBeBrief && !broken.Has(lane) {
			briefs = append(briefs, brief)
			continue
		}
		tally := subanswer.Tally{Totals: subanswer.Totals(*n), LimitsBroken: broken.Has(lane)}
		var listing *wire.Report
		if list {
			listing = &w.report
			listing.ListHoles(w.totals.Holes(lane, s.Span))
		}
		w.out = subanswer.AppendReport(w.out, machine, &tally, listing)
	}
	w.out = subanswer.AppendBriefs(w.out, briefs...)
}
