package level

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// A percentile of a plain source that is alone needs few of its readings. For p95, the floors of its hours give a level that
// a twentieth of its slots surely reach. Only the blocks whose peaks lie above that are then decoded.

// siftedLength is the shortest bucket for which that is quicker than a walk.
const siftedLength = blockLength

// sifts tells whether a lone source's figures need more of its readings than an extreme.
func (s *Share) sifts() bool { return s.Then.Percent() > 0 && s.Across != model.AcrossCount }

// sift gives the loners of a cohort their readings in some whole slots.
func (w *Worker) sift(ctx context.Context, c *cohort, span model.Span) error {
	took(BySifting)
	near, far := tile.Min, tile.Max
	if w.alone[c.picks[0].share].stored.sign < 0 {
		near, far = far, near
	}
	hour := max(model.Floor(model.Hour, c.period), c.period)
	slots := hour / c.period
	err := w.eachFoldedDay(ctx, c, span, hour, near, func(edges []int64) error {
		for _, p := range c.picks {
			at := p.source - c.picks[0].source
			w.alone[p.share].stored.addHints(w.table.Value[at:], w.table.Count[at:], w.table.Stride, len(edges)-1, float64(slots))
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, p := range c.picks {
		w.alone[p.share].stored.takeHints(slots, c.period)
	}
	return w.siftDays(ctx, c, span, far)
}

func (w *Worker) siftDays(ctx context.Context, c *cohort, span model.Span, far tile.Stat) error {
	first := c.picks[0].source
	shares := slices.Repeat([]int16{-1}, c.picks[len(c.picks)-1].source+1-first)
	for _, p := range c.picks {
		shares[p.source-first] = int16(p.share)
	}
	cover := &w.day.cover
	cover.Begin(w.Reader, first, shares)
	defer cover.End()
	for _, midnight := range w.Reader.Days() {
		day := span.Intersect(model.Span{From: midnight, To: midnight + model.Day})
		if day.Empty() {
			continue
		}
		err := cmp.Or(cover.Turn(midnight), ctx.Err(), w.Budget.refusal)
		if err == nil && inSlots(cover) {
			err = sieve{w.alone, c.period}.addDay(cover, shares, day, far)
		} else if err == nil {
			err = w.siftBlocks(ctx, c, day, far)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// inSlots tells whether all of a day's readings are among the runs, or in rows of one slot.
func inSlots(cover *view.Cover) bool {
	all := cover.Walked == tile.Set{}
	for i := 0; i < len(cover.Groups) && all; i++ {
		all = false
		// The other way reports a failure.
		_ = cover.Use(cover.Groups[i], func(file *dayfile.Group) error {
			all = hasSlotRows(file)
			return nil
		})
	}
	return all
}

// sieve is the [tile.Sieve] of some loners.
type sieve struct {
	alone  []loner
	period int64
}

func (s sieve) Bound(share int16) float64 { return s.alone[share].stored.furthestDropped() }

func (s sieve) Drop(share int16, readings int64) { s.alone[share].stored.dropped += readings }

func (s sieve) TakeEqual(share int16, value float64, readings int64) {
	took(ByCountingHeights)
	s.alone[share].stored.addEqual(value, readings)
}

func (s sieve) Take(share int16, values []float64) { s.alone[share].stored.add(values, s.period) }

func (s sieve) addDay(cover *view.Cover, shares []int16, day model.Span, far tile.Stat) error {
	for _, g := range cover.Groups {
		took(BySiftingRows)
		if err := cover.Use(g, func(file *dayfile.Group) error { return tile.Sift(file, g.Shares, day, far, s) }); err != nil {
			return err
		}
	}
	return cover.EachRun(day, func(column int, run *model.Fact) {
		if within, ok := run.Within(day); ok {
			s.Take(shares[column], within.Values)
		}
	})
}

// siftBlocks sifts any other day, some hours at a time.
func (w *Worker) siftBlocks(ctx context.Context, c *cohort, day model.Span, far tile.Stat) error {
	return w.eachFolded(ctx, c, day, model.Ceil(blockLength, c.period), far, func(block model.Span, first int) error {
		w.sifted = w.sifted[:0]
		for _, p := range c.picks {
			if at := first + p.source; !w.alone[p.share].stored.drops(w.table.Value[at], int64(w.table.Count[at])) {
				w.sifted = append(w.sifted, p)
			}
		}
		return w.eachDecoded(w.sifted, block, func(p pick, runs []model.Fact) {
			for i := range runs {
				w.alone[p.share].stored.add(runs[i].Values, c.period)
			}
		})
	})
}

// eachFolded cuts a span at each multiple of some length, and visits the pieces that may have readings. The table has
// a piece's figure for source i at first + i.
func (w *Worker) eachFolded(
	ctx context.Context, c *cohort, span model.Span, length int64, stat tile.Stat, visit func(piece model.Span, first int) error,
) error {
	return w.eachFoldedDay(ctx, c, span, length, stat, func(edges []int64) (err error) {
		for i := 0; i < len(edges)-1 && err == nil; i++ {
			err = visit(model.Span{From: edges[i], To: edges[i+1]}, i*w.table.Stride-c.picks[0].source)
		}
		return err
	})
}

// eachFoldedDay is eachFolded for all the pieces of a day at once, which lie between some edges.
func (w *Worker) eachFoldedDay(
	ctx context.Context, c *cohort, span model.Span, length int64, stat tile.Stat, visit func(edges []int64) error,
) (err error) {
	first, end := c.picks[0].source, c.picks[len(c.picks)-1].source+1
	var edges []int64
	for _, midnight := range w.Reader.Days() {
		day := span.Intersect(model.Span{From: midnight, To: midnight + model.Day})
		if day.Empty() || err != nil {
			continue
		}
		edges = append(edges[:0], day.From)
		for at := model.Floor(day.From, length); at < day.To; at += length {
			edges = append(edges, min(at+length, day.To))
		}
		err = cmp.Or(w.Reader.Fold(&w.table, first, end, edges, stat), ctx.Err(), w.Budget.refusal)
		if err == nil {
			err = visit(edges)
		}
	}
	return err
}
