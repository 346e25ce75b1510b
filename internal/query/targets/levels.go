package targets

import (
	"cmp"
	"iter"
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
	windows []model.Span
	doubts  []doubts
	totals  totalsWork
	// The rest is for the open window.
	stands []stand
	cuts   cuts
	// odd has the places of the scrapes whose samples in a group must be seen together, and together those samples.
	odd, unknown []int
	together     [][]float64
}

// stand is some scrapes that give the level one after another.
type stand struct {
	scrapes
	begins, each int64
	doubtful     bool
}

// span returns the time of some of its scrapes.
func (s *stand) span(of scrapes) model.Span {
	return model.Span{From: s.begins + int64(of.From-s.From)*s.each, To: s.begins + int64(of.To-s.From)*s.each}
}

func (s *stand) placeAt(time int64) int { return s.From + int((time-s.begins)/s.each) }

func one(place int) scrapes { return scrapes{From: place, To: place + 1} }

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

func (w *Worker) addLevels(source, window int, span model.Span) error {
	s, l := &w.counter.Sources[source], &w.levels
	seen := s.Around(span)
	seen.From = max(seen.From, w.reader.Span().From)
	groups, err := w.open(source, seen)
	if err != nil {
		return err
	}
	w.holes = s.Holes(w.holes[:0], seen)
	l.stretches = s.Rules.Stretches(l.stretches[:0], &s.LevelSource, w.window.standing(s.Facts, w.holes), w.holes, span.Whole(s.Period))
	l.findStands()
	if w.names.pass == 0 {
		err = w.noteDoubts(source, window, span)
	}
	if l.cuts.reset(); len(groups) > 0 && w.levelReduction().Additive() {
		w.cutStands(span)
	}
	for i := 0; i < len(groups) && err == nil; i++ {
		err = cmp.Or(w.addGroupLevel(source, l.windows[window], span, groups[i]), w.window.takeFailure())
	}
	return err
}

// findStands sets the stands from the stretches.
func (l *levelWork) findStands() {
	l.stands = l.stands[:0]
	for i := range l.stretches {
		st := &l.stretches[i]
		switch held := (stand{one(int(st.Value)), st.From, st.Length(), st.Doubtful}); {
		case st.Values != nil:
			l.addStand(stand{scrapes: scrapesOf(st.Values), begins: st.From, each: st.Length() / int64(len(st.Values))})
		case st.Held && !st.Doubtful && i > 0 && l.stretches[i-1].Values != nil: // it stands for its own slot and then some
			own := &l.stands[len(l.stands)-1]
			own.To, held.begins, held.each = own.To-1, held.begins-own.each, held.each+own.each
			if own.Len() == 0 {
				l.stands = l.stands[:len(l.stands)-1]
			}
			l.addStand(held)
		case st.Held:
			l.addStand(held)
		}
	}
}

func (l *levelWork) addStand(s stand) {
	if n := len(l.stands) - 1; n >= 0 && !s.doubtful {
		if last := &l.stands[n]; !last.doubtful && last.each == s.each && last.To == s.From && last.span(last.scrapes).To == s.begins {
			last.To = s.To
			return
		}
	}
	l.stands = append(l.stands, s)
}

// changes returns how often at most a level of the stands changes, and yields those times.
func (l *levelWork) changes() (n int, _ iter.Seq[int64]) {
	for i := range l.stands {
		n += l.stands[i].Len() + 1
	}
	return n, func(yield func(int64) bool) {
		for _, s := range l.stands {
			for i := range int64(s.Len()) + 1 {
				if !yield(s.begins + i*s.each) {
					return
				}
			}
		}
	}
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
	var r *levelRow
	l.unknown = l.unknown[:0]
	for _, lane := range g.lanes {
		win.turnTo(lane, l.cuts.figured, series.Sum|series.Last)
		if r == nil && !slices.ContainsFunc(l.stands, func(s stand) bool { return win.last(s.scrapes) >= 0 }) {
			continue
		} else if r == nil {
			r = w.row(g.entry).(*levelRow)
			n, changes := l.changes()
			r.Begin(window, w.task.Sources[source].Period, n, changes)
		}
		if l.unknown = win.appendUnknown(l.unknown); r.Additive() {
			w.addAreas(r)
		} else {
			w.addCurve(r)
		}
	}
	if r == nil {
		return nil
	}
	w.addOdd(source, span, g, r)
	return w.grow(r.End())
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

func (w *Worker) addCurve(r *levelRow) {
	levels := w.window.known
	if w.Across == model.AcrossCount {
		levels = w.window.samples
	}
	for _, s := range w.levels.stands {
		if s.doubtful {
			continue
		}
		for first, values := range levels(s.scrapes) {
			r.AddLevels(s.span(one(first)).From, s.each, values)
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
