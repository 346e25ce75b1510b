package expr

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
)

// sieve is the first half of a top-k. It drops the complete points that k others certainly pass, which changes no other's rank.
type sieve struct {
	k     int
	least bool
	by    grouping
	// bars has, for each group and step, the k best values that are certainly reached, the worst first.
	bars map[string][]float64
	// room is how many more of those it may keep.
	room int
	key  []byte
}

// A sieve is for a k up to mostSifted, and keeps up to mostBars.
const mostSifted, mostBars = 100, 1 << 19

// newSieve returns nil for another ending than a top-k.
func newSieve(end ending, steps int) *sieve {
	if end.Top == 0 {
		return nil
	}
	return &sieve{
		k: end.Top, least: end.Least, by: grouping{end.By.Listed, end.By.AllBut}, bars: map[string][]float64{}, room: max(mostBars, end.Top*steps),
	}
}

// barsOf returns the bars of a series' group. It returns nil for an unseen series, and for a group that has found no room.
func (s *sieve) barsOf(series *Series) []float64 {
	if series.isUnseen() {
		return nil
	}
	s.key = s.by.key(s.key, series.Labels)
	bars, n := s.bars[string(s.key)], s.k*series.steps()
	if bars == nil && n <= s.room {
		bars = slices.Repeat([]float64{math.Inf(-1)}, n)
		s.bars[string(s.key)], s.room = bars, s.room-n
	}
	return bars
}

// span returns the worst and the best that a point may be, where greater is better.
func (s *sieve) span(p *bounds.Point) (worst, best float64) {
	worst, best = p.Widest()
	if s.least {
		return -best, -worst
	}
	return worst, best
}

// raise lets a series raise the bars.
func (s *sieve) raise(series *Series) {
	bars := s.barsOf(series)
	p := new(bounds.Point)
	for step := range len(bars) / s.k {
		series.get(step, p)
		worst, _ := s.span(p)
		if p.Presence != bounds.Certain || p.MayBeNaN || worst <= bars[step*s.k] {
			continue
		}
		own, i := bars[step*s.k:][:s.k], 0
		for ; i+1 < len(own) && own[i+1] < worst; i++ {
			own[i] = own[i+1]
		}
		own[i] = worst
	}
}

// drop drops the points of a series that lie below the bars, and tells whether any is left.
func (s *sieve) drop(series *Series) (isLeft bool) {
	bars := s.barsOf(series)
	p := new(bounds.Point)
	for step := range series.steps() {
		series.get(step, p)
		_, best := s.span(p)
		if p.Presence != bounds.Absent && bars != nil && p.Missing == 0 && best < bars[step*s.k] {
			*p = bounds.Point{}
			series.put(step, *p)
		}
		isLeft = isLeft || p.Presence != bounds.Absent
	}
	return isLeft
}

// sift returns what is left of some more series.
func (s *sieve) sift(v vector) vector {
	for i := range v {
		s.raise(&v[i])
	}
	return slices.DeleteFunc(v, func(series Series) bool { return !s.drop(&series) })
}

// contenders returns the rows of a part that have a point which may be in its top-k. Each replica has gone by its own bars.
func (e *evaluation) contenders(rows []points.Row, end ending, steps int) (left []points.Row, _ error) {
	s, series := newSieve(end, steps), Series{Points: make([]bounds.Point, steps)}
	var builder labels.ScratchBuilder
	err := e.inRuns(1, 2*len(rows)*(steps/4+labelPoints), func(int, int) error {
		for _, raises := range []bool{true, false} {
			for _, row := range rows {
				var open points.Names
				series.Labels, open = row.Labels(&builder)
				if !open.IsEmpty() {
					continue
				}
				err := series.receive(row.Data()[0])
				switch {
				case err != nil:
					return err
				case raises:
					s.raise(&series)
				case s.drop(&series):
					left = append(left, row)
				}
			}
		}
		return nil
	})
	for _, row := range rows {
		_, open := row.Labels(&builder)
		if !open.IsEmpty() {
			left = append(left, row)
		}
	}
	return left, err
}
