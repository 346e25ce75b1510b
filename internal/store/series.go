package store

import (
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// AddSeries adds the readings of the sources from i to j-1, at most [tile.MaxColumns], to series that were
// reset for them. For more than a few sources of a page, that is far quicker than Runs.
func (r *Reader) AddSeries(series *tile.Series, i, j int) error { return r.scan(i, j, series) }

// PrefetchNewest asks memory for the values in a span that the sources have sent last, which no file has yet.
func (r *Reader) PrefetchNewest(span model.Span) {
	for i := range r.sources {
		if o := &r.sources[i].open; o.Times == nil && o.Len() > 0 {
			vector.Prefetch(o.Values[o.Before(span.From):o.Before(span.To)])
		}
	}
}

// AddPanes adds the readings of the sources from i to j-1, at most [tile.MaxColumns], to panes that were reset for
// them.
func (r *Reader) AddPanes(panes *tile.Panes, i, j int) error { return r.scan(i, j, panes) }
