package expr

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// sampleBytes is the memory that is held for a listed reading.
const sampleBytes = 32

// Stored is one series of a range selector.
type Stored struct {
	Labels   labels.Labels
	Readings []promql.FPoint
	// Missing is the most readings that can be absent.
	Missing int64
}

// Readings evaluates a request whose expression is a range selector, at its first instant. It returns the series
// in order, and when their window ends.
func (g *Engine) Readings(ctx context.Context, request Request) (_ []Stored, end int64, _ Notes, _ error) {
	c := g.begin(ctx, request).newCompiler()
	if err := c.interpret(); err != nil {
		return nil, 0, Notes{}, c.explain(err)
	}
	p := c.planRange(Unwrap(c.Expr).(*parser.MatrixSelector))
	if c.err != nil {
		return nil, 0, Notes{}, c.err
	}
	ends := p.of(request.At)
	all, err := c.storedSeries(p, ends)
	if err := cmp.Or(err, c.err); err != nil {
		return nil, 0, Notes{}, c.explain(err)
	}
	slices.SortStableFunc(all, func(a, b Stored) int { return labels.Compare(a.Labels, b.Labels) })
	c.Corrections = c.basis.Corrections()
	return all, ends.First, c.Notes, nil
}
