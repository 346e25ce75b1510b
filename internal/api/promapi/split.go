package promapi

import (
	"iter"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

// split yields the chosen variants of each series. It reuses what it yields.
//
// A series whose points are all certain is one plain series, as in Prometheus. Any other is its two
// bounds at every step, and no plain series: a panel shows a series' last number however old it is,
// and an alert restarts when its series has a break. A selector that allows only one of the two forms
// gets that form for every series, the plain one with just its certain points.
func split(all []expr.Series, variants []expr.Variant) iter.Seq[*series] {
	either := slices.Contains(variants, expr.Plain) && slices.ContainsFunc(variants, expr.Variant.IsBound)
	return func(yield func(*series) bool) {
		var s series
		var spare bounds.Column
		for _, whole := range all {
			exact, column := either && whole.Exact(), whole.Column(&spare)
			for _, variant := range variants {
				if either && (variant == expr.Plain && !exact || variant.IsBound() && exact) {
					continue
				}
				s.reset(whole.Labels, variant)
				s.addFigures(column)
				if len(s.points) > 0 && !yield(&s) {
					return
				}
			}
		}
	}
}

// addFigures adds the series' variant of each point that has one.
func (s *series) addFigures(column *bounds.Column) {
	isPlain, isBound := s.variant == expr.Plain, s.variant.IsBound()
	points, n := buffers.Sized(s.points, column.Len()), 0
	var p bounds.Point
	for step, v := range column.Values() {
		has := v == v && (isPlain || isBound && column.IsItsOwnBound(step))
		if !has && !column.IsAbsent(step) {
			column.Get(step, &p)
			v, has = figure(&p, s.variant)
		}
		if has {
			points[n] = promql.FPoint{T: int64(step), F: v}
			n++
		}
	}
	s.points = points[:n]
}

// figure returns one variant of a point that is not absent, and whether it has that.
func figure(p *bounds.Point, variant expr.Variant) (float64, bool) {
	switch variant {
	case expr.Lower:
		return p.Outer().Lower + 0, true // which makes 0 of −0
	case expr.Upper:
		return p.Outer().Upper + 0, true
	case expr.Missing:
		return float64(p.Missing), true
	case expr.Certain:
		return 1, p.Presence == bounds.Certain
	case expr.Possible:
		return 1, true
	}
	return p.Value(), p.Settled()
}
