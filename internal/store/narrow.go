package store

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// narrowing is a source of a reader that has hidden readings in a span, on one side of those that are shown.
type narrowing struct {
	source int
	model.Span
	shown model.Span
}

// Narrow makes the reader give only those readings of source i that lie in a span. Its timeline stays as it is. The
// others must all lie in hidden, where the source is then read by itself.
func (r *Reader) Narrow(i int, shown, hidden model.Span) {
	r.narrowings, r.counted.to = append(r.narrowings, narrowing{i, hidden, shown}), 0
}

// Relist has source i take the place of an id that nothing is stored under. So the ids can rise although a source comes twice,
// or out of order. No lane of a file then stands for it, so it must be narrowed with all time as hidden.
func (r *Reader) Relist(i int, unused model.SourceID) { r.ids[i] = unused }

// shown returns the part of a span in which the readings of source i are not hidden.
func (r *Reader) shown(i int, span model.Span) model.Span {
	for _, o := range r.narrowings {
		if o.source == i {
			span = span.Intersect(o.shown)
		}
	}
	return span
}

// hiding returns the columns of the sources from i to j-1 that may have hidden readings in a span.
func (r *Reader) hiding(i, j int, span model.Span) (columns tile.Set) {
	for _, o := range r.narrowings {
		if i <= o.source && o.source < j && !o.Intersect(span).Empty() && !columns.Has(o.source-i) {
			columns.Flip(o.source - i)
		}
	}
	return columns
}

// firstColumns returns the set of so many columns.
func firstColumns(n int) (columns tile.Set) {
	for column := range n {
		columns.Flip(column)
	}
	return columns
}

// columnsBut returns the piece's Columns with -1 in place of some, and whether any other is left.
func (p *Piece) columnsBut(some tile.Set) (columns []int16, anyLeft bool) {
	if some == (tile.Set{}) {
		return p.Columns, true
	}
	columns = slices.Clone(p.Columns)
	for lane, column := range columns {
		if column >= 0 && some.Has(int(column)) {
			columns[lane] = -1
		}
		anyLeft = anyLeft || columns[lane] >= 0
	}
	return columns, anyLeft
}

// scanShown adds what a part shows of some columns of the batch that begins with source i. It goes source by source.
func (r *Reader) scanShown(p *part, i int, columns tile.Set, to scanner) error {
	var runs []model.Fact
	c := newCursor(p, false)
	defer c.lanes.rest()
	for column := range columns.All {
		src := r.sources[i+column]
		if r.shown(i+column, model.Span{From: p.base(), To: p.base() + model.Day}).Empty() {
			continue
		}
		err := c.seek(src.id)
		if runs = runs[:0]; c.id == src.id {
			runs, err = c.runs(runs, to.Span())
		}
		if err != nil {
			return err
		}
		for k := range runs {
			r.addShown(i+column, column, &runs[k], to)
		}
	}
	return nil
}

// addShown adds what a run of source i shows.
func (r *Reader) addShown(i, column int, run *model.Fact, to scanner) {
	if len(r.narrowings) == 0 {
		to.AddRun(column, run)
	} else if shown, ok := run.Within(r.shown(i, model.Always)); ok {
		to.AddRun(column, &shown)
	}
}
