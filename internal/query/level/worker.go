package level

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Source is a source in a snapshot.
type Source struct {
	model.LevelSource
	// Facts are those of the worker's reader. A source with retracted time is always walked.
	*view.Facts
}

// Worker adds the sources of one snapshot to shares. It reuses its memory.
type Worker struct {
	// Reader has the Sources, in order, from one hold before the first bucket's slot to the end of the last one's.
	Reader  *view.Reader
	Sources []Source
	// Grow is told of the memory that walked curves take, and may refuse it.
	Grow func(bytes int64) error
	// Budget is for the percentiles of sources that are groups by themselves.
	Budget Budget
	// Counts has that of each source; see [Worker.BeginCounts].
	Counts  []Count
	counted model.Span

	picked    []pick // sources to walk
	summed    []pick // sources for the store to add up
	alike     map[likeness]int64
	holes     []model.Hole
	stretches []model.Stretch
	builders  []builder
	alone     []loner // of each share
	holeTimes []holeTimes
	series    tile.Series
	grouped   tile.Panes
	groupSums []tile.PaneSums
	listed    listedHoles
	even      evener
	sieve     model.Sieve
	table     tile.Table
	fetcher   model.Prefetcher[vector.Memory]
	slots     tile.Slots
	groups    []int // of each source, for the slots
	lanes     []shareLanes
	panes     panes
	sums      []paneSums
	stored    []float64
}

// pick is a source by its index, and the index of its share.
type pick struct{ source, share int }

// likeness is a life, or a long hole, that many sources of a share may have in common, as when a site
// is cut off. They are counted, and added to the buckets once.
type likeness struct {
	share  int
	source model.LevelSource
	hole   model.Hole // zero for a life
}

// Add adds sources to shares that have the same buckets. shareOf gives the share of a source by its
// index, or -1 to leave the source out.
func (w *Worker) Add(ctx context.Context, shares []Share, shareOf func(source int) int) error {
	w.picked, w.summed = w.picked[:0], w.summed[:0]
	if w.alike == nil {
		w.alike = map[likeness]int64{}
	}
	clear(w.alike)
	var last likeness // neighbours mostly have the same life
	var repeats int64
	for i := range w.Sources {
		p, s := pick{i, shareOf(i)}, &w.Sources[i]
		if p.share < 0 {
			continue
		}
		share := &shares[p.share]
		share.Start = min(share.Start, s.Life.From)
		if life := (likeness{share: p.share, source: s.within(share.Span)}); life == last || repeats == 0 {
			last, repeats = life, repeats+1
		} else {
			w.alike[last], last, repeats = w.alike[last]+repeats, life, 1
		}
		if storeCanSum(s, share) && (len(w.summed) == 0 || w.Sources[w.summed[0].source].Period == s.Period) {
			w.summed = append(w.summed, p)
		} else {
			w.picked = append(w.picked, p)
		}
	}
	if repeats == 0 {
		return nil
	}
	w.alike[last] += repeats
	if !w.worthSumming(&shares[0]) {
		w.picked, w.summed = append(w.picked, w.summed...), w.summed[:0]
		slices.SortFunc(w.picked, func(a, b pick) int { return a.source - b.source })
	}
	if err := w.addAreas(ctx, shares); err != nil {
		return err
	}
	if err := w.walk(ctx, shares); err != nil {
		return err
	}
	for l, n := range w.alike {
		if l.hole == (model.Hole{}) {
			shares[l.share].AddLife(&l.source, n)
		} else {
			w.addHoleNow(&shares[l.share], &l.source, l.hole, n)
		}
	}
	return nil
}

// within returns the source without what makes no difference to a span.
func (s *Source) within(span model.Span) model.LevelSource {
	like, around := s.LevelSource, s.Around(span)
	if like.Life.From < around.From {
		like.Life.From, like.Blind = around.From, false
	}
	like.Life.To = min(like.Life.To, around.To)
	return like
}

// Around returns the whole slots whose facts decide the source's level in a span.
func (s *Source) Around(span model.Span) model.Span {
	whole := span.Whole(s.Period)
	return model.Span{From: max(whole.From-s.Reach(), 0), To: whole.To}
}

// shortHole is the most buckets that a hole may cover and not be worth sharing.
const shortHole = 3

// addHole adds a hole's counts to a share. For a source whose readings the store adds up, it also adds the bounds.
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
	w.alike[likeness{p.share, s.within(share.Span), like}]++
}

// addHoleNow adds a hole of n sources. If a reading stands for no more than its own slot, the hole's
// bounds depend on nothing else, so an additive share gets them here, and not from a walk.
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

// Totalled tells whether files have totals for sources of a period.
func Totalled(period int64) bool { return period >= 5000 && model.Hour%period == 0 }
