package promapi

import (
	"iter"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/wire"
)

// group is a native series under its Prometheus labels.
type group struct {
	*wire.Series
	labels labels.Labels
}

// certain tells whether cell i has one known value, or is known to have none. A hole need not
// matter: the last reading may come after it, or a gap's count may be exact.
func certain(cells *wire.Series, i int) bool {
	return cells.Missing[i] == 0 || !present(cells, i) ||
		!math.IsNaN(cells.Observed[i]) && cells.Lower[i] == cells.Upper[i]
}

// present tells whether cell i has a value, or may have one.
func present(cells *wire.Series, i int) bool { return !math.IsNaN(cells.Lower[i]) }

func allCertain(cells *wire.Series, from, to int) bool {
	for i := from; i < to; i++ {
		if !certain(cells, i) {
			return false
		}
	}
	return true
}

// split yields the series of each group. It reuses the series that it yields.
//
// A group whose points are all certain is one plain series, as in Prometheus. Any other is its two
// bounds at every step, and no plain series: a panel shows a series' last number however old it is,
// and an alert restarts when its series has a break. A selector that allows only one of the two forms
// gets that form for every group, the plain series with just its certain points.
func (p *plan) split(groups []group, at instants) iter.Seq[*series] {
	variants := p.wanted()
	either := slices.Contains(variants, plainVariant) && slices.ContainsFunc(variants, variant.isBound)
	return func(yield func(*series) bool) {
		var s series
		for _, g := range groups {
			exact := either && allCertain(g.Series, 0, at.count)
			for _, variant := range variants {
				if either && (variant == plainVariant && !exact || variant.isBound() && exact) {
					continue
				}
				s.reset(g.labels, variant)
				for i := range at.count {
					if present(g.Series, i) && (variant != plainVariant || certain(g.Series, i)) {
						s.add(at.at(i), p.figure(g.Series, i, variant))
					}
				}
				if len(s.times) > 0 && !yield(&s) {
					return
				}
			}
		}
	}
}

// figure returns one variant of cell i.
func (p *plan) figure(cells *wire.Series, i int, which variant) float64 {
	switch {
	case which == missingVariant:
		return float64(cells.Missing[i])
	case cells.Missing[i] == 0:
		return p.value(cells.Observed[i])
	case which == upperVariant:
		return max(p.value(cells.Lower[i]), p.value(cells.Upper[i]))
	}
	// A certain point's value is its bounds', which may differ from what the stored readings give.
	return min(p.value(cells.Lower[i]), p.value(cells.Upper[i]))
}
