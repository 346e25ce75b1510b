package targets

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// This file adds the counts of targets, and what their holes may hide of a level, to the rows of their keys.

// hiders is the targets of a task whose holes hide the same.
type hiders struct {
	entry  *entry
	limits scrape.Limits
}

func (w *Worker) hidersOf(source int) hiders { return hiders{w.task.entries[source], w.limits[source]} }

// countLevels asks how many of the targets are on, as of any sources. That gives their counts, and the time that they
// are in doubt, which is all that an additive question needs of their holes.
func (w *Worker) countLevels() error {
	var all []hiders
	shareOf := make([]int, len(w.task.Sources))
	for i := range shareOf {
		if shareOf[i] = slices.Index(all, w.hidersOf(i)); shareOf[i] < 0 {
			shareOf[i], all = len(all), append(all, w.hidersOf(i))
		}
	}
	counting := model.LevelReduction{Across: model.AcrossCount}
	if w.levelReduction().Additive() {
		counting.Then = w.Then
	}
	for first, n := 0, liveCells/w.grid.Buckets; first < len(all); first += n {
		shares := buffers.Sized(w.levels.shares, min(n, len(all)-first))
		for i := range shares {
			shares[i].Reset(w.grid, counting, nil)
		}
		w.levels.shares = shares
		err := w.counter.Add(w.ctx, shares, func(source int) int {
			if share := shareOf[source] - first; share < n {
				return share
			}
			return -1
		})
		if err != nil {
			return err
		}
		for i := range shares {
			w.addCounted(all[first+i], &shares[i])
		}
	}
	return nil
}

func (w *Worker) addCounted(of hiders, counted *level.Share) {
	r := w.row(of.entry).(*levelRow)
	if w.Scrapes {
		r.Add(counted)
		return
	}
	r.AddCounts(counted)
	hidden := w.Across.Unrounded(new(w.Across.Hidden(of.limits)))
	for i := range r.Areas {
		if doubt := counted.Areas[i].Upper; doubt != (exact.Sum{}) {
			weight := doubt.Whole()
			r.Areas[i].Add(&model.Area{Lower: hidden.Lower.Sum.Times(weight), Upper: hidden.Upper.Sum.Times(weight)})
		}
	}
}

// doubters is some hiders in a window. Unless the question is additive, their spans in doubt are added together.
type doubters struct {
	hiders
	period int64
	window model.Span
}

type doubts struct {
	doubters
	spans []model.Span
}

// mostDoubts is how many spans of some doubters are gathered.
const mostDoubts = 4096

// noteDoubts takes in the doubtful stretches that a source has in a span of a window.
func (w *Worker) noteDoubts(source, window int, span model.Span) (err error) {
	if w.levelReduction().Additive() {
		return nil
	}
	l := &w.levels
	d := &l.doubts[window]
	for i := range l.stretches {
		in := l.stretches[i].Intersect(span)
		if !l.stretches[i].Doubtful || in.Empty() {
			continue
		}
		if own := (doubters{w.hidersOf(source), w.task.Sources[source].Period, l.windows[window]}); own != d.doubters || len(d.spans) == mostDoubts {
			err = cmp.Or(err, w.addHidden(d))
			d.doubters = own
		}
		d.spans = append(d.spans, in)
	}
	return err
}

// addAllHidden adds all doubts that have been noted.
func (w *Worker) addAllHidden() (err error) {
	for i := 0; i < len(w.levels.doubts) && err == nil && w.Level; i++ {
		err = w.addHidden(&w.levels.doubts[i])
	}
	return err
}

// addHidden adds what some holes may hide to the row of their targets' key.
func (w *Worker) addHidden(d *doubts) error {
	spans := d.spans
	if d.spans = spans[:0]; len(spans) == 0 {
		return nil
	}
	r := w.row(d.entry).(*levelRow)
	r.Begin(d.window, d.period, 2*len(spans), func(yield func(int64) bool) {
		var edges []int64
		for _, span := range spans {
			edges = append(edges, span.From, span.To)
		}
		slices.Sort(edges)
		slices.Values(edges)(yield)
	})
	r.AddDoubts(new(w.Across.Hidden(d.limits)), spans...)
	return w.grow(r.End())
}
