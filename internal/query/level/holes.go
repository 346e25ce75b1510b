package level

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// class is the sources of a share that have the same limits. Their holes are counted together, and multiplied once.
type class struct {
	share  int
	limits model.Limits
	end    int // of its sources, among all in the order of their classes
}

// classify returns some sources in the order of their classes, which it sets.
func (w *Worker) classify(picks []pick, r model.LevelReduction) []pick {
	var of [tile.MaxColumns]uint8
	classes, k := w.classes[:0], 0
	for i, p := range picks {
		var limits model.Limits
		if r.Additive() {
			limits = w.Sources[p.source].limitsIn(r.Across)
		}
		if k == len(classes) || classes[k].share != p.share || classes[k].limits != limits {
			for k = 0; k < len(classes) && (classes[k].share != p.share || classes[k].limits != limits); {
				k++
			}
		}
		if k == len(classes) {
			classes = append(classes, class{share: p.share, limits: limits})
		}
		of[i] = uint8(k)
		classes[k].end++
	}
	for k, begin := 0, 0; k < len(classes); k++ {
		classes[k].end, begin = begin, begin+classes[k].end
	}
	w.classes, w.classified = classes, buffers.Sized(w.classified, len(picks))
	for i, p := range picks {
		w.classified[classes[of[i]].end] = p
		classes[of[i]].end++
	}
	return w.classified
}

// addPlainHoles adds the holes of a cohort of plain sources to the sums, and begins each one's count.
func (w *Worker) addPlainHoles(shares []Share, picks []pick) {
	picks = w.classify(picks, shares[0].LevelReduction)
	span, list, classes := shares[0].Span, &w.list, w.classes
	w.inGaps, w.inTails = w.inGaps[:0], w.inTails[:0]
	for i, p := range picks {
		if i%tile.Lanes == 0 {
			w.prefetch(picks[i:min(i+tile.Lanes, len(picks))], span)
		}
		s := &w.Sources[p.source]
		list.Reset()
		s.Timeline.List(list, &w.Counts[p.source], s.Period, s.Life, span)
		w.inGaps.add(&w.panes, list.Full...)
		for k := range list.Others {
			switch h := &list.Others[k]; {
			case h.IsTail():
				w.inTails.addTime(&w.panes, h.Span())
			case h.Full(s.Period):
				w.inGaps.addTime(&w.panes, h.Span())
			default:
				w.addHoleNow(&shares[p.share], &s.LevelSource, *h, 1)
			}
		}
		if c, sums := &classes[0], &w.sums[p.share]; c.end == i+1 {
			w.addHoled(sums, &sums.inGaps, w.inGaps.take(&w.panes), &fullGap, c.limits)
			w.addHoled(sums, &sums.inTails, w.inTails.take(&w.panes), &otherHole, c.limits)
			classes = classes[1:]
		}
	}
}

func (w *Worker) prefetch(picks []pick, span model.Span) {
	for _, p := range picks {
		w.fetcher.Add(w.Sources[p.source].Timeline)
	}
	w.fetcher.Fetch(span, true)
}

// addHoled adds the slots that a class has in one kind of hole to those of that kind, and to the bounds.
func (w *Worker) addHoled(sums *paneSums, slots *[]int64, counts []paneCount, kind *model.Stretch, limits model.Limits) {
	if len(counts) == 0 {
		return
	}
	all := filled(slots, len(counts)+1)[1:]
	for pane := range counts {
		all[pane] += counts[pane].slots
	}
	low, high := kind.Bounds(limits)
	for k, limit := range [...]float64{lower: low, upper: high} {
		if limit == 0 {
			continue
		}
		each, bounds := exact.Of(limit), sums.column(&w.panes, column(k))
		for pane := range counts {
			if n := counts[pane].slots; n > 0 {
				grow(&bounds[pane], each.Times(n))
			}
		}
	}
}

// addHoles adds the counts of any sources' holes to their shares, and begins each one's count.
func (w *Worker) addHoles(shares []Share, picks []pick) {
	for some := range slices.Chunk(picks, tile.Lanes) {
		w.prefetch(some, shares[0].Span)
		for _, p := range some {
			w.addHolesOf(shares, p)
		}
	}
}

func (w *Worker) addHolesOf(shares []Share, p pick) {
	s, share := &w.Sources[p.source], &shares[p.share]
	holes, window := w.holesOf(p.source, s.Around(share.Span)), s.Window(share.Span)
	n := &w.Counts[p.source]
	*n = model.Census{Counts: s.Absent(holes, window), Uncounted: [2]model.Span{share.Span}}
	n.InTail += s.Unseen().Counts(s.Period, window).InTail
	added := s.BySlot(holes)
	for _, h := range added {
		w.addHole(shares, p, h)
	}
	if s.Hold == 0 || s.Plain() {
		return
	}
	// An interval or a retraction changes what the holes hide together, but no figure.
	share.EachTouched(holes, s.Reach(), func(bucket int, _ *model.Hole) {
		window, c := s.Window(share.Bucket(bucket)), &share.Cells[bucket]
		bySlot, amended := s.AbsentBySlot(added, window), s.Absent(holes, window)
		c.Missing += amended.Missing() - bySlot.Missing()
		c.InTail += amended.InTail - bySlot.InTail
	})
}

// holesOf returns the holes that count for a source in a window, in memory that the next call reuses.
func (w *Worker) holesOf(source int, window model.Span) []model.Hole {
	w.holes = w.Sources[source].Holes(w.holes[:0], window)
	return w.holes
}

// shortHole is the most buckets that a hole may cover and not be worth sharing.
const shortHole = 3

// addHole adds a hole's counts to a share.
func (w *Worker) addHole(shares []Share, p pick, h model.Hole) {
	s, share := &w.Sources[p.source], &shares[p.share]
	in := h.Span().Intersect(s.Around(share.Span))
	if in.Length() <= shortHole*share.Step || !h.IsTail() && !h.Full(s.Period) {
		w.addHoleNow(share, &s.LevelSource, h, 1)
		return
	}
	like := model.Hole{From: in.From, To: in.To}
	if !h.IsTail() {
		like.Count = in.Length() / s.Period
	}
	w.alike[likeness{p.share, s.within(s.Around(share.Span)), like}]++
}

// addHoleNow adds a hole of n sources. If a reading stands for no more than its own slot, the hole's
// bounds depend on nothing else, so an additive share gets them here, and not with the readings.
func (w *Worker) addHoleNow(share *Share, s *model.LevelSource, h model.Hole, n int64) {
	share.AddHole(s, &h, n)
	if holesStandAlone(s, share) {
		st := model.Stretch{Span: h.Span(), Doubtful: true, Certain: h.Full(s.Period)}
		share.AddStretch(s, &st, n)
	}
}

func holesStandAlone(s *model.LevelSource, share *Share) bool {
	return s.Hold == s.Period && share.Additive()
}

// listedHoles has the holes of a cohort for several days in a row. Finding a source's first takes
// longer than to list a week of them.
type listedHoles struct {
	model.HoleList
	to   int64
	left []model.HoleList // of each source, those that no day has passed
}

// listedDays is how many days are listed at a time.
const listedDays = 9

// listHoles lists those of a cohort from a window on, unless it has them. Only plain sources get any Full gaps.
func (w *Worker) listHoles(c *cohort, window model.Span) {
	l := &w.listed
	if window.To <= l.to {
		return
	}
	window.To = min(max(window.To, window.From+listedDays*model.Day), w.panes.span().To)
	l.Reset()
	l.to, l.left = window.To, l.left[:0]
	for _, p := range c.picks {
		s, full, others := &w.Sources[p.source], len(l.Full), len(l.Others)
		if c.kind == plain {
			s.Timeline.List(&l.HoleList, new(model.Census), s.Period, s.Life, window)
		} else {
			l.Others = s.Holes(l.Others, s.Around(window))
		}
		l.left = append(l.left, model.HoleList{Full: l.Full[full:], Others: l.Others[others:]})
	}
}

// others returns those of source i that touch a window. Windows begin and end in order.
func (l *listedHoles) others(i int, window model.Span) []model.Hole {
	holes, n := l.left[i].Others, 0
	for len(holes) > 0 && holes[0].To <= window.From {
		holes = holes[1:]
	}
	for n < len(holes) && holes[n].From < window.To {
		n++
	}
	l.left[i].Others = holes
	return holes[:n]
}

// full is others for the full gaps, and a window of slots.
func (l *listedHoles) full(i int, slots model.Span) []model.Span {
	gaps, n := l.left[i].Full, 0
	for len(gaps) > 0 && gaps[0].To <= slots.From {
		gaps = gaps[1:]
	}
	for n < len(gaps) && gaps[n].From < slots.To {
		n++
	}
	l.left[i].Full = gaps[max(n-1, 0):]
	return gaps[:n]
}
