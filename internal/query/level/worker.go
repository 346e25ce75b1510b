package level

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Source is a source in a snapshot.
type Source struct {
	model.LevelSource
	// Facts are those of the worker's reader.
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
	// Counts has, for each source that has been added, what it has and may lack in the span of its share.
	Counts []model.Census

	cohorts  []cohort
	picked   []pick // sources to walk
	silent   map[silence]int64
	unknown  map[unknown]int64
	alike    map[likeness]int64
	day      day
	panes    panes
	sums     []paneSums // of each share, like the next two
	builders []builder
	alone    []loner

	holes           []model.Hole
	listed          listedHoles
	classes         []class
	classified      []pick
	inGaps, inTails slotCounts // of a class
	bins            vector.GapBins
	gaps            gapsByDay
	fetcher         model.Prefetcher[vector.Memory]

	edges     []int64
	sifted    []pick
	stretches []model.Stretch
	even      evener
	series    tile.Series
	pages     tile.Slots
	table     tile.Table
	lanes     []shareLanes
	folded    []float64 // the readings of each source
}

// pick is a source by its index, and the index of its share.
type pick struct{ source, share int }

// likeness is a life, or a long hole, that many sources of a share may have in common, as when a site
// is cut off. They are counted, and added to the buckets once.
type likeness struct {
	share    int
	source   model.LevelSource
	hole     model.Hole // zero for a life
	byItself bool       // see [Worker.addHole]
}

// Add adds sources to shares that have the same buckets. shareOf gives the share of a source by its
// index, or -1 to leave the source out.
func (w *Worker) Add(ctx context.Context, shares []Share, shareOf func(source int) int) error {
	if w.alike == nil {
		w.alike, w.silent, w.unknown = map[likeness]int64{}, map[silence]int64{}, map[unknown]int64{}
	}
	clear(w.alike)
	clear(w.silent)
	clear(w.unknown)
	w.picked, w.Counts = w.picked[:0], buffers.Sized(w.Counts, len(w.Sources))
	w.gather(shares, shareOf)
	for i := range w.cohorts {
		if c := &w.cohorts[i]; c.walked(shares) {
			w.picked = append(w.picked, c.picks...)
		} else if err := w.addCohort(ctx, shares, c); err != nil {
			return err
		}
	}
	slices.SortFunc(w.picked, func(a, b pick) int { return a.source - b.source })
	if err := w.walk(ctx, shares); err != nil {
		return err
	}
	w.addAlike(shares)
	return nil
}

// addAlike adds, just once, what many sources have in common.
func (w *Worker) addAlike(shares []Share) {
	for s, n := range w.silent {
		s.addTo(&shares[s.share], n)
	}
	for u, n := range w.unknown {
		u.share.AddStretch(&model.LevelSource{Limits: u.limits}, &model.Stretch{Span: u.Span, Doubtful: true, Certain: u.certain}, n)
	}
	for l, n := range w.alike {
		if l.hole == (model.Hole{}) {
			shares[l.share].AddLife(&l.source, n)
		} else {
			w.addHoleNow(&shares[l.share], &l.source, l.hole, n, l.byItself)
		}
	}
}

// gather sorts the sources into cohorts, and counts their lives.
func (w *Worker) gather(shares []Share, shareOf func(source int) int) {
	w.cohorts = w.cohorts[:0]
	// Neighbours mostly have the same declaration, and the same life.
	var last *Source
	var life likeness
	var repeats int64
	var around model.Span
	for i := range w.Sources {
		p, s := pick{i, shareOf(i)}, &w.Sources[i]
		if p.share < 0 {
			continue
		}
		if last == nil || p.share != life.share || !s.livesLike(last) {
			w.addLives(shares, &life, repeats)
			share := &shares[p.share]
			if last == nil || !s.livesLike(last) {
				around = s.Around(share.Span)
				life.source = s.within(around)
				life.source.Limits = model.Limits{}
			}
			share.Start, life.share, last, repeats = min(share.Start, s.Life.From), p.share, s, 0
		}
		repeats++
		c := w.cohortOf(i, s.Period, s.kindIn(around))
		c.picks, c.reach = append(c.picks, p), max(c.reach, s.Reach())
	}
	w.addLives(shares, &life, repeats)
}

// fewBuckets take less time to add to than a map does.
const fewBuckets = 16

// addLives counts a life of so many sources.
func (w *Worker) addLives(shares []Share, life *likeness, sources int64) {
	switch {
	case sources == 0:
	case shares[life.share].Buckets <= fewBuckets:
		shares[life.share].AddLife(&life.source, sources)
	default:
		w.alike[*life] += sources
	}
}

// livesLike tells whether two sources differ in nothing but their limits and their facts.
func (s *Source) livesLike(o *Source) bool {
	return s.Period == o.Period && s.Hold == o.Hold && s.Life == o.Life && s.Until == o.Until && s.Blind == o.Blind
}

// cohortOf returns that of a source. The store reads a cohort all at once, so its sources lie near each other.
func (w *Worker) cohortOf(source int, period int64, k kind) *cohort {
	for i := len(w.cohorts) - 1; i >= 0 && source-w.cohorts[i].picks[0].source < tile.MaxColumns; i-- {
		if c := &w.cohorts[i]; c.period == period && c.kind == k {
			return c
		}
	}
	w.cohorts = slices.Grow(w.cohorts, 1)[:len(w.cohorts)+1]
	c := &w.cohorts[len(w.cohorts)-1]
	*c = cohort{period: period, kind: k, picks: c.picks[:0]}
	return c
}

// within returns the source without what makes no difference to a span, given the time around that.
func (s *Source) within(around model.Span) model.LevelSource {
	like := s.LevelSource
	if like.Life.From < around.From {
		like.Life.From, like.Blind = around.From, false
	}
	like.Life.To = min(like.Life.To, around.To)
	return like
}

// limitsIn returns the source's limits in a reduction. A count is a sum of ones.
func (s *Source) limitsIn(across model.Across) model.Limits {
	if across == model.AcrossCount {
		return model.Limits{Min: 1, Max: 1}
	}
	return s.Limits
}

// Around returns the whole slots whose facts decide the source's level in a span.
func (s *Source) Around(span model.Span) model.Span {
	whole := span.Whole(s.Period)
	return model.Span{From: max(whole.From-s.Reach(), 0), To: whole.To}
}
