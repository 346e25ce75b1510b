package expr

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

// histogramQuantile is for classic histograms, whose buckets are series.
func (c *compiler) histogramQuantile(e *parser.Call, s scope) node {
	by := grouping{names: []string{labels.BucketLabel}, without: true}
	return both(c.node(e.Args[0], s.reduced()), c.columns(e.Args[1], s.reduced()), func(share, v vector, steps int) (vector, error) {
		all := len(v)
		v = slices.DeleteFunc(v, func(s Series) bool { return math.IsNaN(edgeOf(s)) && !s.open().Has(labels.BucketLabel) })
		if len(v) < all {
			c.Warn("histogram_quantile leaves out series whose label le is absent or no number: keep it, as in sum by (le)")
		}
		g, err := c.gather(v, by)
		if err := cmp.Or(err, c.reserve(0, len(g.heads), steps)); err != nil {
			return nil, err
		}
		edges := make([][]edge, len(g.groups))
		for i, group := range g.groups {
			g.heads[i].Points, edges[i] = make([]bounds.Point, steps), edgesOf(group)
		}
		return g.heads, c.eachColumn(g.groups, steps, func(group, step int, column []bounds.Point) {
			if !g.hasOwn(group, column) {
				return
			}
			const usualBuckets = 24
			buckets := make([]bounds.Bucket, 0, usualBuckets)
			for _, e := range edges[group] {
				if column[e.series].Presence != bounds.Absent {
					buckets = append(buckets, bounds.Bucket{Edge: e.value, Count: column[e.series]})
				}
			}
			var crowds []bounds.Crowd
			if len(edges[group]) < len(column) {
				_, crowds = g.groups[group].present(step, column)
			}
			g.heads[group].Points[step] = bounds.HistogramQuantile(share[0].Points[step], buckets, crowds)
		})
	}).then(vector.withoutNames)
}

// edge is the upper edge of the bucket that a series of a group counts.
type edge struct {
	value  float64
	series int
}

// edgesOf returns the edges of a group's listed series, in order.
func edgesOf(group vector) (edges []edge) {
	for i, s := range group {
		if !s.isUnseen() {
			edges = append(edges, edge{edgeOf(s), i})
		}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return cmp.Compare(a.value, b.value) })
	return edges
}

// edgeOf returns that of a bucket, or NaN.
func edgeOf(s Series) float64 {
	edge, err := strconv.ParseFloat(s.Labels.Get(labels.BucketLabel), 64)
	if err != nil {
		return math.NaN()
	}
	return edge
}
