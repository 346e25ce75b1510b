package view

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A level takes the pauses that are in doubt for retracted time: see [model.PauseDoubter]. No timeline lists pauses,
// so they are found from the readings.

const (
	// doubtedSlots is how many slots of a source are decoded at a time.
	doubtedSlots = 1 << 16
	// doubtedBytes is the memory for a span that is in doubt, with the hole that it becomes and their copies.
	doubtedBytes = 192
)

// PausesFrom returns the time from which facts decide which pauses of a source are in doubt from another time on.
func PausesFrom(s *catalog.Source, from int64) int64 {
	switch {
	case len(s.Doubted()) == 0:
		return from
	case s.FormerHold >= int64(wire.AnyFormerHold): // it bridges any pause, so no earlier reading matters
		return max(from-s.Hold, 0)
	}
	return max(from-model.Ceil(s.FormerHold, s.Period), 0)
}

// DoubtPauses retracts, for a level, the pauses of source i that are in doubt in some whole slots. The reader must reach
// back to [PausesFrom]. Grow is told of the memory that this takes, and may refuse it. It tells whether any pause
// there may be trusted; see [DoubtedSince].
func (r *Reader) DoubtPauses(
	ctx context.Context, i int, s *catalog.Source, slots model.Span, grow func(bytes int64) error,
) (trusts bool, _ error) {
	f := &r.Sources[i]
	slots = slots.Intersect(f.life)
	spans, err := r.doubtedPauses(ctx, i, s, s.Doubted(), slots, grow)
	if err != nil {
		return false, err
	}
	gaps := looseGaps(f.Timeline.Holes(nil, f.life, slots), s.Period)
	if err := grow(int64(len(gaps)) * doubtedBytes); err != nil {
		return false, err
	}
	if len(spans)+len(gaps) > 0 {
		f.amendments.Retracted = model.Union(slices.Concat(spans, gaps, f.amendments.Retracted), math.MaxInt)
	}
	return !s.Doubts(slots), nil
}

// DoubtedSince tells whether a later inventory doubts more of the pauses that the levels of some sources rest on in a span.
func DoubtedSince(later *inventory.Snapshot, sources []catalog.Source, span model.Span) bool {
	return slices.ContainsFunc(sources, func(s catalog.Source) bool {
		m := later.MachineByID(s.StoredAs().Machine())
		if m == nil || m == s.Machine {
			return false
		}
		now, ok := m.Source(s.StoredAs().Metric())
		slots := model.Span{From: span.From - s.Hold, To: span.To}
		return ok && slices.ContainsFunc(common(now.Doubted(), []model.Span{slots}), func(doubted model.Span) bool { return !s.Doubts(doubted) })
	})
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

// doubtedPauses returns the pauses of source i that lie in some doubted spans, and touch some whole slots.
func (r *Reader) doubtedPauses(
	ctx context.Context, i int, s *catalog.Source, doubted []model.Span, slots model.Span, grow func(bytes int64) error,
) ([]model.Span, error) {
	parts := common(doubted, []model.Span{slots})
	if len(parts) == 0 {
		return nil, nil
	}
	f, window := &r.Sources[i], model.Span{From: parts[0].From, To: parts[len(parts)-1].To}
	seen := model.Span{From: max(PausesFrom(s, window.From), s.Start, model.Ceil(r.Span().From, s.Period)), To: window.To}
	d := model.PauseDoubter{Period: s.Period, Hold: s.Hold, Former: model.Ceil(s.FormerHold, s.Period)}
	d.Begin(seen.From)
	holes := f.Holes(nil, seen) // retracted time may hide a reading too
	for _, midnight := range r.Days() {
		day := seen.Intersect(model.Span{From: midnight, To: midnight + model.Day}.Whole(s.Period))
		for part := (model.Span{To: day.From}); part.To < day.To; seen.From = part.To {
			part = model.Span{From: part.To, To: min(part.To+doubtedSlots*s.Period, day.To)}
			found := len(d.Spans)
			var err error
			if holes, err = r.passReadings(&d, i, holes, part); err != nil {
				return nil, err
			}
			if err := grow(int64(len(d.Spans)-found) * doubtedBytes); err != nil || ctx.Err() != nil {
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
func (r *Reader) passReadings(d *model.PauseDoubter, i int, holes []model.Hole, slots model.Span) ([]model.Hole, error) {
	f := &r.Sources[i]
	n, err := r.Count(i, slots)
	if err == nil && n == slots.Length()/d.Period && f.AllStandIn(slots) {
		holes = d.Add(nil, holes, slots.From)
		d.Readings(slots)
	} else if err == nil && n > 0 {
		var runs []model.Fact
		runs, err = r.BareRuns(i, slots)
		holes = d.Add(f.Standing(runs), holes, slots.To)
	}
	return holes, err
}
