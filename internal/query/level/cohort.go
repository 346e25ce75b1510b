package level

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/model"
)

// cohort is sources of one period and kind, which are added up together.
type cohort struct {
	period int64
	kind   kind
	picks  []pick
	reach  int64 // the longest of theirs
}

type kind uint8

const (
	// A plain source's readings all count, and each stands for its own slot. So its holes alone tell what lies between them.
	plain kind = iota
	// An unheld source would be plain, but has no hold. Its pauses then count as tails, and only its chains tell where they are.
	unheld
	// A held source needs all its chains and holes together.
	held
	// An odd one has no hold, and retracted time. It is walked.
	odd
)

func (s *Source) kindIn(span model.Span) kind {
	switch {
	case s.Hold == 0 && s.AllStandIn(span):
		return unheld
	case s.Hold == 0:
		return odd
	case s.Hold == s.Period && s.PlainIn(span):
		return plain
	}
	return held
}

const (
	// The store goes through 64 sources at once, and cuts three times for each edge. For up to fewSources,
	// and buckets of fewer than manySlots, decoding each reading is quicker. So it is for their curves, up to a day.
	fewSources, manySlots = 4, 64
	// With fewer sources than this in a share, on average, the store is quicker at keeping all apart.
	sourcesPerShare = 2
)

// byDays tells whether a cohort's levels can be put together from those of chains, a day at a time.
func (c *cohort) byDays(share *Share) bool {
	return !share.reduced && !share.Across.Picks() && Daily(c.period)
}

// Daily tells whether a day is whole slots of a period, and not too many for a curve.
func Daily(period int64) bool { return model.Day%period == 0 && model.Day/period <= maxSlots }

// foldable tells whether a cohort's cells follow from a figure for each source and pane.
func (c *cohort) foldable(share *Share) bool {
	return c.kind == plain && (share.Additive() || share.reduced && foldsAlone(share.Then, share.Width, c.period))
}

// isSummed tells whether the store's sums of lanes give the areas of a cohort over days, however few its sources are.
func (c *cohort) isSummed(shares []Share) bool {
	share := &shares[0]
	return len(shares) == 1 && c.kind == plain && share.Additive() && share.Across == model.AcrossSum && share.Length() > model.Day && c.byDays(share)
}

// walked tells whether a cohort must be read reading by reading, or is quicker so.
func (c *cohort) walked(shares []Share) bool {
	share := &shares[0]
	curved := !share.Additive() && !share.reduced
	if len(c.picks) <= fewSources && !c.isSummed(shares) && (curved && share.Length() <= model.Day || !curved && share.Step < manySlots*c.period) {
		return true
	}
	return c.kind == odd || !c.byDays(share) && !c.foldable(share)
}

// addCohort adds a cohort that is not walked.
func (w *Worker) addCohort(ctx context.Context, shares []Share, c *cohort) (err error) {
	share := &shares[0]
	w.panes.reset(&share.LevelRow, c.period)
	w.sums = buffers.Sized(w.sums, len(shares))
	for i := range w.sums {
		w.sums[i].reset(&w.panes)
	}
	if c.kind != held {
		w.addPlainHoles(shares, c)
	} else {
		w.addHoles(shares, c.picks)
	}
	inPages := c.kind == plain && w.Reader.InPages()
	switch {
	case c.foldable(share) && (inPages || !c.byDays(share) || len(shares)*sourcesPerShare > len(c.picks) && !c.isSummed(shares)):
		err = w.fold(ctx, shares, c.picks)
	case inPages: // the days then give only the curves
		err = cmp.Or(w.addDays(ctx, shares, c), w.fold(ctx, shares, c.picks))
	default:
		err = w.addDays(ctx, shares, c)
	}
	if err != nil {
		return err
	}
	for i := range shares {
		w.panes.addTo(&shares[i].LevelRow, &w.sums[i], c.kind)
	}
	if share.reduced {
		return w.reduceFolded(ctx, shares, c)
	}
	return nil
}

// addDays adds a cohort's readings, and what lies between them, a day at a time. Days without readings go together.
func (w *Worker) addDays(ctx context.Context, shares []Share, c *cohort) (err error) {
	d, all := &w.day, w.panes.span()
	d.begin(w, shares, c)
	defer d.end()
	days, early := w.Reader.Days(), d.curved && shares[0].Early != nil && len(w.cohorts) == 1
	if early {
		defer shares[0].Early.close()
		defer func() { err = cmp.Or(err, shares[0].Early.endBudget()) }()
	}
	for from := min(max(all.From-c.reach, w.Reader.Span().From), all.From); from < all.To; from = d.seen.To {
		d.seen, d.stored = nextWindow(model.Span{From: from, To: all.To}, days)
		d.Span = d.seen.Intersect(all)
		if err := cmp.Or(d.add(), ctx.Err()); err != nil {
			return err
		}
		if early && !d.Empty() {
			shares[0].reduceEarly(d.To)
		}
	}
	return nil
}

// nextWindow returns the beginning of a span: the rest of a day that may have readings, or else all the time up to the next.
func nextWindow(span model.Span, days []int64) (_ model.Span, stored bool) {
	next, stored := slices.BinarySearch(days, model.Floor(span.From, model.Day))
	if stored {
		span.To = min(span.To, days[next]+model.Day)
	} else if next < len(days) {
		span.To = min(span.To, days[next])
	}
	return span, stored
}
