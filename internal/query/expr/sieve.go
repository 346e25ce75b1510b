package expr

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
)

// sieve has the bars of a top-k for each group.
type sieve struct {
	k     int
	least bool
	by    grouping
	bars  map[string]*bounds.Bars
	// room is how many more values the bars may keep.
	room int
	key  []byte
}

// A sieve is for a k up to mostSifted, and keeps up to mostBars.
const mostSifted, mostBars = 100, 1 << 19

// mostSiftedAsSeries is how many points the asked node makes series of before it sifts them. It sifts more as rows, which is slower.
const mostSiftedAsSeries = 1 << 18

// newSieve returns nil for another ending than a top-k.
func newSieve(end ending, steps int) *sieve {
	if end.Top == 0 {
		return nil
	}
	return &sieve{
		k: end.Top, least: end.Least, by: grouping{end.By.Listed, end.By.AllBut}, bars: map[string]*bounds.Bars{}, room: max(mostBars, end.Top*steps),
	}
}

// barsOf returns the bars of a series' group. It returns nil for an unseen series, and for a group that has found no room.
// Any other series must have a column.
func (s *sieve) barsOf(series *Series) *bounds.Bars {
	if series.isUnseen() {
		return nil
	}
	s.key = s.by.key(s.key, series.Labels)
	bars, n := s.bars[string(s.key)], s.k*series.steps()
	if bars == nil && n <= s.room {
		bars = bounds.NewBars(s.k, s.least, series.steps())
		s.bars[string(s.key)], s.room = bars, s.room-n
	}
	return bars
}

// raise lets a series raise the bars.
func (s *sieve) raise(series *Series) {
	bars := s.barsOf(series)
	if bars != nil {
		bars.Raise(series.column)
	}
}

// drop drops the points of a series that lie below the bars, and tells whether any is left.
func (s *sieve) drop(series *Series) (isLeft bool) {
	bars := s.barsOf(series)
	if bars != nil {
		bars.Drop(series.column)
	}
	return series.hasPoint()
}

// sift returns what is left of some more series.
func (e *evaluation) sift(s *sieve, v vector) vector {
	for i := range v {
		e.pack(&v[i])
		s.raise(&v[i])
	}
	return slices.DeleteFunc(v, func(series Series) bool { return !s.drop(&series) })
}

// contenders returns the rows of a part with only the points that may be in its top-k. Each replica has gone by its own bars.
func (e *evaluation) contenders(rows []points.Row, end ending, steps int) (left []points.Row, _ error) {
	s, series := newSieve(end, steps), Series{column: e.newColumn(steps)}
	var builder labels.ScratchBuilder
	var data []byte
	var kept int64
	err := e.inRuns(1, 2*len(rows)*(steps/8+labelPoints), func(int, int) error {
		for _, raises := range []bool{true, false} {
			for _, row := range rows {
				var open points.Names
				series.Labels, open = row.Labels(&builder)
				if !open.IsEmpty() {
					if raises {
						left = append(left, row)
					}
					continue
				}
				err := series.receive(row.Data()[0])
				switch {
				case err != nil:
					return err
				case raises:
					s.raise(&series)
				case s.drop(&series):
					data = series.append(data[:0])
					left, kept = append(left, row.With(slices.Clone(data))), kept+int64(len(data))
				}
			}
		}
		return nil
	})
	return left, cmp.Or(err, e.holdMore(kept))
}
