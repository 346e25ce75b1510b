package promapi

import (
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/wire"
)

// group is a native series under its Prometheus labels.
type group struct {
	*wire.Series
	labels labels.Labels
}

// split yields each group's plain series, then its companions. It reuses the series that it yields.
//
// The plain series has the complete cells and the companions have the others, so that on complete
// data the result is exactly that of Prometheus. A selector that leaves the plain series out gets
// its companions in complete cells too, where both bounds are the value.
func (p *plan) split(groups []group, at instants) iter.Seq[*series] {
	parts := p.wanted()
	withPlain := slices.Contains(parts, plainPart)
	return func(yield func(*series) bool) {
		var s series
		for _, g := range groups {
			for _, part := range parts {
				s.reset(g.labels, part)
				for i, missing := range g.Missing {
					complete := missing == 0
					if complete && g.Stored[i] == 0 || withPlain && complete != (part == plainPart) {
						continue
					}
					s.add(at.at(i), p.figure(g.Series, i, part))
				}
				if len(s.times) > 0 && !yield(&s) {
					return
				}
			}
		}
	}
}

// figure returns one part of cell i.
func (p *plan) figure(cells *wire.Series, i int, which part) float64 {
	switch which {
	case lowerPart:
		return min(p.value(cells.Lower[i]), p.value(cells.Upper[i]))
	case upperPart:
		return max(p.value(cells.Lower[i]), p.value(cells.Upper[i]))
	case missingPart:
		return float64(cells.Missing[i])
	default:
		return p.value(cells.Observed[i])
	}
}
