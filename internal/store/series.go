package store

import (
	"github.com/lacuna-archive/lacuna/internal/store/tile"
)

// AddSeries adds the readings of the sources from i to j-1, at most [tile.MaxColumns], to series that were
// reset for them. For more than a few sources of a page, that is far quicker than Runs.
func (r *Reader) AddSeries(series *tile.Series, i, j int) error { return r.scan(i, j, series) }
