package targets

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// levelWork is a worker's memory for level questions.
type levelWork struct {
	shares    []level.Share
	stretches []model.Stretch
	// windows cut the stretch, and doubts has those of each.
	windows  []model.Span
	doubts   []doubts
	totals   totalsWork
	standing series.Standing
	// The rest is for the open window.
	chains          []model.Chain
	chained, stands []stand
	cuts            cuts
	steps           steps
	// odd has the places of the scrapes whose samples in a group must be seen together, and together those samples.
	odd, unknown []int
	together     [][]float64
}

func (q *Question) levelReduction() model.LevelReduction {
	return model.LevelReduction{Across: q.Across, Then: q.Then}
}

// beginLevels adds all that needs no look at a single target.
func (w *Worker) beginLevels() error {
	l := &w.levels
	l.windows = slices.AppendSeq(l.windows[:0], level.Windows(w.grid.Span, w.reader.Days()))
	l.doubts = buffers.Sized(l.doubts, len(l.windows))
	for i := range l.doubts {
		l.doubts[i] = doubts{spans: l.doubts[i].spans[:0]}
	}
	if err := w.countLevels(); err != nil {
		return err
	}
	return w.addTotals()
}

// passLevel adds the groups of one pass over a target.
func (w *Worker) passLevel(terms []int) error {
	source, s := terms[0], &w.counter.Sources[terms[0]]
	if w.Scrapes {
		return nil
	}
	life := model.Span{From: s.Life.From, To: min(s.Until, w.task.Sources[source].HeldTo())}
	if span := w.grid.Intersect(life); w.names.pass == 0 && !span.Empty() && w.mayFold() {
		if done, err := w.foldLevel(source, span); done || err != nil {
			return err
		}
	}
	for window := range w.levels.windows {
		span := w.unserved(source, window).Intersect(life)
		if span.Empty() {
			continue
		}
		if err := w.addLevels(source, window, span); err != nil {
			return err
		}
	}
	w.countUnknown(source, func(r row, bucket int, missing int64) { r.(*levelRow).Cells[bucket].Missing += missing })
	return nil
}

func (w *Worker) mayFold() bool {
	return len(w.levels.totals.served) == 0 && w.levelReduction().Additive() && w.Then != model.ThenLast && w.grid.Partitions()
}

// seen returns the time whose scrapes and holes give the level of a source in a span.
func (w *Worker) seen(source int, span model.Span) model.Span {
	seen := w.counter.Sources[source].Around(span)
	seen.From = max(seen.From, w.reader.Span().From)
	return seen
}

func (w *Worker) addLevels(source, window int, span model.Span) error {
	s, l, seen := &w.counter.Sources[source], &w.levels, w.seen(source, span)
	groups, err := w.open(source, seen)
	if err != nil {
		return err
	}
	w.holes = s.Holes(w.holes[:0], seen)
	l.findStands(s, w.window.standing(s.Facts, w.holes), w.holes, span.Whole(s.Period))
	if w.names.pass == 0 {
		err = w.noteDoubts(source, window, span)
	}
	if l.cuts.reset(); len(groups) > 0 && w.levelReduction().Additive() {
		w.cutStands(span)
		l.cuts.findEdges()
	}
	for i := 0; i < len(groups) && err == nil; i++ {
		err = cmp.Or(w.addGroupLevel(source, l.windows[window], span, groups[i]), w.window.takeFailure())
	}
	return err
}

func (w *Worker) grow(bytes int64) error {
	if bytes == 0 {
		return nil
	}
	return w.Memory.TryGrow(bytes)
}

// cutStands finds the weight that each scrape has in each bucket, while it is in no doubt.
func (w *Worker) cutStands(span model.Span) {
	for k := range w.levels.stands {
		s := &w.levels.stands[k]
		lasts := s.span(s.scrapes).Intersect(span)
		for i, j := w.grid.Overlapping(lasts); i < j && !s.doubtful; i++ {
			bucket := w.grid.Bucket(i)
			in := bucket.Intersect(lasts)
			first, last := s.placeAt(in.From), s.placeAt(in.To-1)
			switch add := w.levels.cuts.add; {
			case w.Then != model.ThenLast && first < last:
				add(&w.window, one(first), i, s.span(one(first)).To-in.From)
				add(&w.window, scrapes{From: first + 1, To: last}, i, s.each)
				add(&w.window, one(last), i, in.To-s.span(one(last)).From)
			case w.Then != model.ThenLast:
				add(&w.window, one(last), i, in.Length())
			case in.To == bucket.To:
				add(&w.window, one(last), i, 1)
			}
		}
	}
}

// addGroupLevel adds the lanes of a group in the open window to its row.
func (w *Worker) addGroupLevel(source int, window, span model.Span, g *group) error {
	l, win := &w.levels, &w.window
	g.lanes = slices.DeleteFunc(g.lanes, func(lane int) bool {
		return !slices.ContainsFunc(l.stands, func(s stand) bool { return lastOf(win.Lanes[lane].Present, s.scrapes) >= 0 })
	})
	if len(g.lanes) == 0 {
		return nil
	}
	r := w.row(g.entry).(*levelRow)
	l.unknown, win.lane = l.unknown[:0], -1
	for i := 0; i < len(g.lanes) && r.Additive(); i++ {
		if !w.addRunning(r, g.lanes[i]) {
			w.turnToLevel(g.lanes[i])
			w.addAreas(r)
		}
	}
	if !r.Additive() {
		w.addCurves(r, window, w.task.Sources[source].Period, g.lanes)
	}
	w.addOdd(source, span, g, r)
	return w.grow(r.End())
}

func (w *Worker) turnToLevel(lane int) {
	w.window.turnTo(lane, w.levels.cuts.figured, series.Sum|series.Last)
	w.levels.unknown = w.window.appendUnknown(w.levels.unknown)
}

// addRunning is addAreas for a lane whose running total the store can give, and tells whether it can.
func (w *Worker) addRunning(r *levelRow, lane int) bool {
	cuts := &w.levels.cuts
	running, err := w.window.Running(lane, cuts.edges)
	if w.window.failure = cmp.Or(w.window.failure, err); running == nil {
		return false
	}
	for i := range cuts.all {
		c, edges := &cuts.all[i], cuts.between[i]
		units, places := int64(running.Counts[edges.To]-running.Counts[edges.From]), 0
		if units == 0 {
			continue
		}
		if w.Across == model.AcrossSum {
			units, places = running.Units[edges.To]-running.Units[edges.From], running.Places
		}
		r.Areas[c.bucket].Exact.GrowTimes(new(exact.Decimal(units, places)), c.weight)
	}
	return true
}

func (w *Worker) addAreas(r *levelRow) {
	for i := range w.levels.cuts.all {
		c := &w.levels.cuts.all[i]
		var area exact.Sum
		switch {
		case !w.window.hours[c.hour].has:
			continue
		case w.Across == model.AcrossCount:
			area = exact.Decimal(w.window.count(c), 0).Times(c.weight)
		default:
			area = w.window.total(c).Times(c.weight)
		}
		if sum := &r.Areas[c.bucket].Exact; !sum.Grow(&area) {
			*sum = sum.Add(area)
		}
	}
}

// addOdd adds what a group has in the scrapes that are held in doubt, and its samples that are unknown.
func (w *Worker) addOdd(source int, span model.Span, g *group, r *levelRow) {
	l := &w.levels
	slices.Sort(l.unknown)
	w.gatherOdd(g)
	for k := 0; k < len(l.stands) && len(l.odd) > 0; k++ {
		s := &l.stands[k]
		for i, _ := slices.BinarySearch(l.odd, s.From); i < len(l.odd) && l.odd[i] < s.To; i++ {
			if len(l.together[i]) == 0 {
				continue
			}
			used, bounds := s.span(one(l.odd[i])).Intersect(span), w.Across.Unknown
			if s.doubtful {
				bounds = w.Across.Held
			}
			r.AddDoubts(new(bounds(l.together[i], w.limits[source])), used)
			if _, unknown := slices.BinarySearch(l.unknown, l.odd[i]); unknown {
				w.names.noteUnknown(g, unknownScrape{w.window.Times[l.odd[i]], used})
			}
		}
	}
}

func (w *Worker) gatherOdd(g *group) {
	l := &w.levels
	l.odd = append(l.odd[:0], l.unknown...)
	for i := range l.stands {
		if l.stands[i].doubtful {
			l.odd = append(l.odd, l.stands[i].From)
		}
	}
	slices.Sort(l.odd)
	l.odd = slices.Compact(l.odd)
	l.together = buffers.Sized(l.together, len(l.odd))
	for i := range l.together {
		l.together[i] = l.together[i][:0]
	}
	for k := 0; k < len(g.lanes) && len(l.odd) > 0; k++ {
		if !slices.ContainsFunc(l.odd, func(place int) bool { return lastOf(w.window.Lanes[g.lanes[k]].Present, one(place)) >= 0 }) {
			continue
		}
		if w.window.lane != g.lanes[k] {
			w.window.turnTo(g.lanes[k], false, 0)
		}
		for i, place := range l.odd {
			for _, values := range w.window.samples(one(place)) {
				l.together[i] = append(l.together[i], values[0])
			}
		}
	}
}
