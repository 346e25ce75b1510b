package query

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/wire"
)

// The twin answers a level question from the definition: it asks each source for over=last on the window
// of each slot. It shares only the last step, model.Reducer, which is checked against possible histories.

// inLevels returns the source as levels see it: under a shortened hold, a gap with an empty slot counts as retracted,
// and so does a slot in a doubted pause.
func (s *twinSource) inLevels() *twinSource {
	if s.Hold == 0 || s.FormerHold <= s.Hold {
		return s
	}
	spans := slices.Clone(s.Amendments().Retracted)
	for _, h := range s.holes {
		if h.Count > 0 && h.Count*s.Period < h.To-h.From {
			spans = append(spans, h.Span())
		}
	}
	known := s.End
	for _, h := range s.holes {
		if h.To >= s.End {
			known = h.From
		}
	}
	for slot := s.Start; slot < known; slot += s.Period {
		if s.inDoubtedPause(slot) {
			spans = append(spans, model.Span{From: slot, To: slot + s.Period})
		}
	}
	seen, stream := *s, *s.Stream
	if seen.Stream = &stream; len(spans) > 0 {
		stream.Corrected = &catalog.Corrected{Retracted: model.Union(spans, math.MaxInt), Doubted: stream.Doubted()}
		seen.holes = slices.Clone(s.holes)
		seen.retract()
	}
	return &seen
}

// inDoubtedPause tells whether the machine is off in a doubted slot, but might not be under the former hold.
func (s *twinSource) inDoubtedPause(slot int64) bool {
	if !s.Doubts(model.Span{From: slot, To: slot + s.Period}) {
		return false
	}
	last, stored := s.Start-s.Period, false // the last slot that may have a reading
	for _, h := range s.holes {
		if h.From <= slot {
			last = max(last, h.To-s.Period)
		}
	}
	for _, r := range s.within(model.Span{From: last + s.Period, To: slot + s.Period}) {
		last, stored = model.Floor(r.Time, s.Period), true
	}
	return last < slot && slot < last+model.Ceil(s.FormerHold, s.Period) && (!stored || slot >= last+s.Hold)
}

// hides returns what a source may hide in a window of a level question.
func (s *twinSource) hides(w model.Span) (c model.Counts) {
	for _, h := range s.holes {
		if h.To > w.From && h.From < w.To && s.Hold != 0 {
			c.Add(h.Counts(s.Period, w))
		}
	}
	for slot := max(model.Floor(w.From, s.Period), s.Start); s.Hold == 0 && slot < min(w.To, s.End); slot += s.Period {
		inFullGap := slices.ContainsFunc(s.holes, func(h model.Hole) bool {
			return h.From <= slot && slot < h.To && h.Count*s.Period == h.To-h.From
		})
		if inFullGap && !s.isRetracted(slot) {
			if c.InGaps++; slot >= w.From && slot+s.Period <= w.To {
				c.AtLeast++
			}
		} else if len(s.standing(model.Span{From: slot, To: slot + s.Period})) == 0 {
			c.InTail++
		}
	}
	if s.Hold != 0 {
		c.Add(s.correction(w))
	}
	goesOn := s.Carried || s.Start == s.Machine.Seam(s.Period) // also a stream that had an end of its own, and returns with its term
	blind := goesOn && s.heldInto && len(s.within(model.Span{From: s.Start, To: s.Start + s.Period})) == 0
	for slot := s.Start - s.Reach(); blind && slot < s.Start; slot += s.Period {
		if slot < w.To && slot+s.Period > w.From {
			c.InTail++
		}
	}
	return c
}

func (s *twinSource) levelWindow(w model.Span) model.Span {
	if w.From, w.To = max(w.From, s.Start), min(w.To, s.Until()); w.From >= w.To {
		return model.Span{}
	}
	return model.Span{From: w.From - s.Reach(), To: w.To}
}

func (s *twinSource) levelReport(w model.Span) wire.Report {
	r, c := s.report(s.levelWindow(w)), s.hides(s.levelWindow(w))
	r.Counts = wire.Counts{Stored: int64(len(s.within(w))), Missing: c.Missing(), AtLeast: c.AtLeast, InGaps: c.InGaps, InTail: c.InTail}
	r.HoldUnknown = s.Hold == 0
	return r
}

func (s *twinSource) instant(t int64) model.Bucket {
	slot := model.Floor(t, s.Period)
	b, known := s.instants[slot]
	if !known {
		w := s.levelWindow(model.Span{From: slot, To: slot + s.Period})
		b = *s.bucket(w, model.OverLast, s.standing(w))
		b.AtLeast, b.Missing, b.InTail = 0, 0, 0
		b.AddCounts(s.hides(w))
		if s.instants == nil {
			s.instants = map[int64]model.Bucket{}
		}
		s.instants[slot] = b
	}
	return b
}

func twinLevels(sources []*twinSource, windows []model.Span, r model.LevelReduction) wire.Series {
	out := wire.Series{Labels: map[string]string{}}
	start := int64(model.Forever)
	for _, s := range sources {
		start = min(start, s.Start)
	}
	for _, w := range windows {
		var stored, alive, holed int64
		var counts model.Counts
		for _, s := range sources {
			stored, alive = stored+int64(len(s.within(w))), alive+w.Intersect(model.Span{From: s.Start, To: s.End}).Length()
			counts.Add(s.hides(s.levelWindow(w)))
			for _, h := range s.holes {
				holed += w.Intersect(h.Span()).Length()
			}
		}
		f, seen := twinReduce(sources, model.Span{From: max(w.From, start), To: w.To}, r)
		if !seen && counts.Missing() > 0 {
			f.Observed = math.NaN()
		}
		out.Observed, out.Lower, out.Upper = append(out.Observed, f.Observed), append(out.Lower, f.Lower), append(out.Upper, f.Upper)
		out.Stored, out.Missing, out.InTail = append(out.Stored, stored), append(out.Missing, counts.Missing()), append(out.InTail, counts.InTail)
		out.Coverage = append(out.Coverage, 1-float64(holed)/float64(max(alive, 1)))
	}
	return out
}

func twinReduce(sources []*twinSource, span model.Span, r model.LevelReduction) (_ model.Figures, seen bool) {
	if span.Empty() {
		return model.NoFigures, false
	}
	var reducer model.Reducer

	reducer.Reset(r.Then)
	for t := span.From; t < span.To; {
		var cell model.Cell
		next := span.To
		for _, s := range sources {
			b := s.instant(t)
			model.Reduction{Over: model.OverLast, Across: r.Across}.Add(&cell, &b, s.limits)
			next = min(next, model.Floor(t, s.Period)+s.Period)
		}
		level, open := r.Across.Unrounded(&cell), !r.Across.Adds() && cell.Complete+cell.Certain == 0
		if zero := (exact.Fraction{Per: 1}); r.Across.Adds() && cell.Stored == 0 {
			if level.Observed = zero; cell.Missing == 0 {
				level.Lower, level.Upper = zero, zero
			}
		}
		if r.Then.Sums() {
			reducer.AddUnrounded(&level, open, next-t)
		} else {
			reducer.Add(level.Round(), open, next-t)
		}
		seen, t = seen || cell.Stored > 0, next
	}
	f := reducer.Figures()
	return model.Figures{Observed: f.Observed + 0, Lower: min(f.Lower, math.MaxFloat64) + 0, Upper: max(f.Upper, -math.MaxFloat64) + 0}, seen
}
