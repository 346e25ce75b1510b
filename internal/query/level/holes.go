package level

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// class is the sources of a share that have the same limits. Their holes are counted together, and multiplied once.
type class struct {
	share   int
	limits  model.Limits
	sources int
	end     int // of its sources, among all in the order of their classes
	// Its trains among the cohort's, and their gaps in a day.
	firstTrain, laterTrain, endTrain int
	today                            []vector.Span
}

// classify returns some sources in the order of their classes, which it sets.
func (w *Worker) classify(picks []pick, across model.Across) []pick {
	var of [tile.MaxColumns]uint8
	classes, k := w.classes[:0], 0
	unseen := 0 // and all later shares
	for i, p := range picks {
		limits := w.Sources[p.source].limitsIn(across)
		if p.share >= unseen {
			k, unseen = len(classes), p.share+1
		} else if classes[k].share != p.share || classes[k].limits != limits {
			for k = 0; k < len(classes) && (classes[k].share != p.share || classes[k].limits != limits); {
				k++
			}
		}
		if k == len(classes) {
			classes = append(classes, class{share: p.share, limits: limits})
		}
		of[i] = uint8(k)
		classes[k].sources++
	}
	for k, begin := 0, 0; k < len(classes); k++ {
		classes[k].end, begin = begin, begin+classes[k].sources
	}
	w.classes, w.classified = classes, buffers.Sized(w.classified, len(picks))
	for i, p := range picks {
		w.classified[classes[of[i]].end] = p
		classes[of[i]].end++
	}
	return w.classified
}

// addPlainHoles adds the holes of a cohort that is plain or unheld to the sums, and begins each one's count.
func (w *Worker) addPlainHoles(shares []Share, c *cohort) {
	picks := w.classify(c.picks, shares[0].Across)
	span, classes, all := shares[0].Span, w.classes, &w.listed.all
	curved := !shares[0].Additive() && !shares[0].reduced
	w.listed.begin(len(w.Sources), (curved || c.kind == unheld) && span.Length() < mostListedDays*model.Day)
	w.inGaps.empty()
	w.inTails.empty()
	firstTrain := 0
	for i, p := range picks {
		if i%tile.Lanes == 0 {
			w.prefetch(picks[i:min(i+tile.Lanes, len(picks))], span)
		}
		w.addOthers(&shares[p.share], p.source, w.listed.addPlain(p.source, &w.Sources[p.source], &w.Counts[p.source], span))
		if class := &classes[0]; class.end == i+1 {
			class.firstTrain, class.laterTrain, class.endTrain = firstTrain, firstTrain, len(all.Trains)
			w.addTrains(all.Trains[firstTrain:])
			sums, limits := &w.sums[p.share], class.limits
			if !shares[0].Additive() {
				limits = model.Limits{}
			}
			w.addHoled(sums, &sums.inGaps, w.inGaps.take(&w.panes), &fullGap, limits)
			w.addHoled(sums, &sums.inTails, w.inTails.take(&w.panes), &otherHole, limits)
			classes, firstTrain = classes[1:], class.endTrain
		}
	}
	if curved {
		w.gaps.begin(all.Trains, w.panes.cuts[0])
	}
}

// addOthers adds the holes that one such source has in no train to those of its class.
func (w *Worker) addOthers(share *Share, source int, holes []model.Hole) {
	s := &w.Sources[source]
	for k := range holes {
		switch h := &holes[k]; {
		case h.IsTail():
			w.inTails.addTime(&w.panes, h.Span())
		case h.Full(s.Period):
			w.inGaps.addTime(&w.panes, h.Span())
		case s.Hold == 0: // the gap counts as a tail
			hidden, tail := h.Counts(s.Period, share.Span), model.Hole{From: h.From, To: h.To}.Counts(s.Period, share.Span)
			w.Counts[source].Add(model.Counts{InGaps: -hidden.InGaps, AtLeast: -hidden.AtLeast, InTail: tail.InTail})
			w.inTails.addTime(&w.panes, h.Span())
		default:
			w.addHoleNow(share, &s.LevelSource, *h, 1, true)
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
func (w *Worker) addHoled(sums *paneSums, slots *[]int64, counts []int64, kind *model.Stretch, limits model.Limits) {
	if len(counts) == 0 {
		return
	}
	all := filled(slots, len(counts)+1)[1:]
	for pane, n := range counts {
		all[pane] += n
	}
	low, high := kind.Bounds(limits)
	for k, limit := range [...]float64{lower: low, upper: high} {
		if limit == 0 {
			continue
		}
		each, bounds := exact.Of(limit), sums.column(&w.panes, column(k))
		for pane, n := range counts {
			if n > 0 {
				bounds[pane].GrowTimes(&each, n)
			}
		}
	}
}

// addHoles adds the counts of any sources' holes to their shares, and begins each one's count.
func (w *Worker) addHoles(shares []Share, picks []pick) {
	w.listed.begin(len(w.Sources), true)
	for some := range slices.Chunk(picks, tile.Lanes) {
		w.prefetch(some, shares[0].Span)
		for _, p := range some {
			w.addHolesOf(shares, p)
		}
	}
}

func (w *Worker) addHolesOf(shares []Share, p pick) {
	s, share := &w.Sources[p.source], &shares[p.share]
	holes, window := w.listed.add(p.source, s, share.Span), s.Window(share.Span)
	n := &w.Counts[p.source]
	*n = model.Census{Counts: s.Absent(holes, window), Uncounted: [2]model.Span{share.Span}}
	n.InTail += s.Unseen().Counts(s.Period, window).InTail
	// An interval or a retraction changes what the holes hide together, but no figure.
	together := s.Hold != 0 && !s.PlainIn(window)
	if s.Hold == 0 { // each slot in doubt will count as a tail's, but for those of full gaps
		n.Counts = model.Counts{Gaps: n.Gaps, Tails: n.Tails}
	}
	for _, h := range s.BySlot(holes) {
		w.addHole(shares, p, h, !together)
		if s.Hold == 0 && h.Full(s.Period) {
			c := h.Counts(s.Period, window)
			n.Add(model.Counts{InGaps: c.InGaps, AtLeast: c.AtLeast, InTail: -c.InGaps})
		}
	}
	if together {
		w.addHidden(share, p, holes)
	}
}

// addHidden adds what all of a source's holes hide together in each bucket.
func (w *Worker) addHidden(share *Share, p pick, holes []model.Hole) {
	s := &w.Sources[p.source]
	for bucket, end := 0, 0; len(holes) > 0; holes, end = holes[1:], max(end-1, 0) {
		h := &holes[0]
		from, to := share.Overlapping(model.Span{From: h.From, To: min(h.To, share.To) + s.Reach()})
		for bucket = max(bucket, from); bucket < to; bucket++ {
			window, c := s.Window(share.Bucket(bucket)), &share.Cells[bucket]
			if to-bucket > shortHole && h.IsTail() && h.To >= share.To && h.From+s.Reach() <= share.Bucket(bucket).From && s.AllStand() {
				w.silent[silence{p.share, bucket, s.Period, s.Hold, s.Interval()}]++
				return
			}
			for end < len(holes) && holes[end].From < window.To {
				end++
			}
			absent := s.Absent(holes[:end], window)
			c.Missing, c.InTail = c.Missing+absent.Missing(), c.InTail+absent.InTail
		}
	}
}

// silence is a tail that is all that some sources of a share have, from some bucket on.
type silence struct {
	share, bucket          int
	period, hold, interval int64
}

func (s silence) addTo(share *Share, sources int64) {
	for i := s.bucket; i < share.Buckets; i++ {
		b, c := share.Bucket(i), &share.Cells[i]
		n := sources * view.InSilence(s.period, s.interval, model.Span{From: max(b.From-s.hold+s.period, 0), To: b.To})
		c.Missing, c.InTail = c.Missing+n, c.InTail+n
	}
}

// holesOf returns the holes that count for a source in a window, in memory that the next call reuses.
func (w *Worker) holesOf(source int, window model.Span) []model.Hole {
	w.holes = w.Sources[source].Holes(w.holes[:0], window)
	return w.holes
}

// shortHole is the most buckets that a hole may cover and not be worth sharing.
const shortHole = 3

// addHole adds a hole's counts to a share. What it hides is among those only if it is to count by itself.
func (w *Worker) addHole(shares []Share, p pick, h model.Hole, byItself bool) {
	s, share := &w.Sources[p.source], &shares[p.share]
	if h.Span().Intersect(share.Span).Length() <= shortHole*share.Step || !h.IsTail() && !h.Full(s.Period) {
		w.addHoleNow(share, &s.LevelSource, h, 1, byItself)
		return
	}
	in := h.Span().Intersect(s.Around(share.Span))
	like := model.Hole{From: in.From, To: in.To}
	if !h.IsTail() {
		like.Count = in.Length() / s.Period
	}
	w.alike[likeness{share: p.share, source: s.within(s.Around(share.Span)), hole: like, byItself: byItself}]++
}

// addHoleNow adds a hole of n sources. If a reading stands for no more than its own slot, the hole's
// bounds depend on nothing else, so an additive share gets them here, and not with the readings.
func (w *Worker) addHoleNow(share *Share, s *model.LevelSource, h model.Hole, n int64, byItself bool) {
	share.AddHoled(s, &h, n)
	if byItself && s.Hold != 0 {
		share.AddMissing(s, &h, n)
	}
	if holesStandAlone(s, share) {
		st := model.Stretch{Span: h.Span(), Doubtful: true, Certain: h.Full(s.Period)}
		share.AddStretch(s, &st, n)
	}
}

func holesStandAlone(s *model.LevelSource, share *Share) bool {
	return s.Hold == s.Period && share.Additive()
}
