package scan

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
)

// A level takes the pauses that are in doubt for retracted time: see [model.PauseDoubter]. No timeline lists pauses,
// so they are found from the readings.

const (
	// doubtedSlots is how many slots of a source are decoded at a time.
	doubtedSlots = 1 << 16
	// doubtedBytes is the memory for a span that is in doubt, with the hole that it becomes and their copies.
	doubtedBytes = 192
)

// pausesFrom returns the time from which facts decide which pauses of a source are in doubt from another time on.
func pausesFrom(s *catalog.Source, from int64) int64 {
	if !s.HoldShortened() {
		return from
	}
	return max(from-model.Ceil(s.FormerHold, s.Period), 0)
}

// doubtPauses amends the worker's level sources. It returns the memory that it has taken, also with an error.
func (s *scan) doubtPauses(ctx context.Context, w *worker) (bytes int64, _ error) {
	grow := func(spans int) error {
		err := s.Memory.TryGrow(int64(spans) * doubtedBytes)
		if err == nil {
			bytes += int64(spans) * doubtedBytes
		}
		return err
	}
	for i := range w.sources {
		if !w.sources[i].HoldShortened() {
			continue
		}
		level := &w.levels.Sources[i]
		var window model.Span
		around := level.Around(s.Span).Intersect(w.sources[i].life())
		doubted := s.doubtedByNow(&w.sources[i].Source)
		if parts := common(doubted, []model.Span{around}); len(parts) > 0 {
			window = model.Span{From: parts[0].From, To: parts[len(parts)-1].To}
		}
		spans, err := w.doubtedPauses(ctx, i, doubted, window, grow)
		if err != nil {
			return bytes, err
		}
		w.holes = w.sources[i].timeline.Holes(w.holes[:0], w.sources[i].life(), around)
		if err := s.noteTrusted(w.sources[i].ID, around, doubted, w.holes); err != nil {
			return bytes, err
		}
		gaps := looseGaps(w.holes, w.sources[i].Period)
		if err := grow(len(gaps)); err != nil {
			return bytes, err
		}
		if spans = append(spans, gaps...); len(spans) > 0 {
			level.Amendments.Retracted = model.Union(append(spans, level.Amendments.Retracted...), math.MaxInt)
		}
	}
	return bytes, nil
}

// looseGaps returns those of some holes that are gaps with fewer readings than slots. Under a shortened hold
// they are in doubt whoever left them, since any of their readings may yet come without a hold.
func looseGaps(holes []model.Hole, period int64) (gaps []model.Span) {
	for _, h := range holes {
		if !h.IsTail() && !h.Full(period) {
			gaps = append(gaps, h.Span())
		}
	}
	return gaps
}

// doubtedPauses returns the pauses in some doubted spans that touch a window of whole slots of open source i.
func (f *snapshot) doubtedPauses(
	ctx context.Context, i int, doubted []model.Span, window model.Span, grow func(spans int) error,
) ([]model.Span, error) {
	if window.Empty() {
		return nil, nil
	}
	s := &f.sources[i]
	seen := model.Span{From: max(pausesFrom(&s.Source, window.From), s.Start, model.Ceil(f.reader.Span().From, s.Period)), To: window.To}
	d := model.PauseDoubter{Period: s.Period, Hold: s.Hold, Former: model.Ceil(s.FormerHold, s.Period)}
	d.Begin(seen.From)
	holes := s.timeline.Holes(nil, s.life(), seen)
	for _, midnight := range f.reader.Days() {
		day := seen.Intersect(model.Span{From: midnight, To: midnight + model.Day}.Whole(s.Period))
		for part := (model.Span{To: day.From}); part.To < day.To; seen.From = part.To {
			part = model.Span{From: part.To, To: min(part.To+doubtedSlots*s.Period, day.To)}
			found := len(d.Spans)
			var err error
			if holes, err = f.passReadings(&d, i, holes, part); err != nil {
				return nil, err
			}
			if err := grow(len(d.Spans) - found); err != nil || ctx.Err() != nil {
				return nil, cmp.Or(err, ctx.Err())
			}
		}
	}
	d.Add(nil, holes, seen.To)
	d.End(seen.To)
	return slices.DeleteFunc(common(d.Spans, doubted), func(span model.Span) bool { return span.Intersect(window).Empty() }), nil
}

// common returns the time that lies in both of two lists, which are in order and apart.
func common(a, b []model.Span) (both []model.Span) {
	for len(a) > 0 && len(b) > 0 {
		if span := a[0].Intersect(b[0]); !span.Empty() {
			both = append(both, span)
		}
		if a[0].To < b[0].To {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return both
}

// passReadings gives a doubter what lies in some whole slots, and returns the later holes.
func (f *snapshot) passReadings(d *model.PauseDoubter, i int, holes []model.Hole, slots model.Span) ([]model.Hole, error) {
	n, err := f.reader.Count(i, slots)
	if err == nil && n == slots.Length()/d.Period {
		holes = d.Add(nil, holes, slots.From)
		d.Readings(slots)
	} else if err == nil && n > 0 {
		var runs []model.Fact
		runs, err = f.reader.Runs(i, slots)
		holes = d.Add(runs, holes, slots.To)
	}
	return holes, err
}

// amendments returns those of the worker's source i for the question.
func (s *scan) amendments(w *worker, i int) model.Amendments {
	a := w.sources[i].Amendments()
	if s.Level {
		a.Retracted = w.levels.Sources[i].Amendments.Retracted
	}
	return a
}
