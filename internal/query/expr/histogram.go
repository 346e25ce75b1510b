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
	return both(c.node(e.Args[0], s.reduced()), c.columns(e.Args[1], s.regrouping()), func(share, v vector, steps int) (vector, error) {
		all := len(v)
		v = slices.DeleteFunc(v, func(s Series) bool { return math.IsNaN(edgeOf(s)) && !s.open().Has(labels.BucketLabel) })
		if len(v) < all {
			c.Warn("histogram_quantile leaves out series whose label le is absent or no number: keep it, as in sum by (le)")
		}
		g, err := c.gather(v, by)
		if err := cmp.Or(err, c.reserve(0, len(g.heads), steps)); err != nil {
			return nil, err
		}
		edges := make([][]float64, len(g.groups))
		for i, group := range g.groups {
			g.heads[i].Points, edges[i] = c.absentPoints(steps), sortByEdges(group[:g.own[i]])
		}
		return g.heads, c.eachColumn(g.groups, steps, func(group, step int, column *across) {
			if !g.hasOwn(group, column) {
				return
			}
			var room [24]bounds.Bucket
			var crowds []bounds.Crowd
			buckets := room[:0]
			for k, i := range column.series {
				if g.groups[group][i].isUnseen() {
					crowds = append(crowds, g.groups[group][i].crowd(step))
				} else {
					buckets = append(buckets, bounds.Bucket{Edge: edges[group][i], Count: column.points[k]})
				}
			}
			g.heads[group].Points[step] = bounds.HistogramQuantile(share[0].Points[step], buckets, crowds)
		})
	}).then(vector.withoutNames)
}

// sortByEdges orders the listed series of a group by the upper edges of their buckets, and returns the edge of each series.
func sortByEdges(group vector) []float64 {
	type bucket struct {
		edge float64
		Series
	}
	buckets, edges := make([]bucket, len(group)), make([]float64, len(group))
	for i, s := range group {
		buckets[i] = bucket{math.Inf(1), s}
		if !s.isUnseen() {
			buckets[i].edge = edgeOf(s)
		}
	}
	slices.SortStableFunc(buckets, func(a, b bucket) int { return cmp.Compare(a.edge, b.edge) })
	for i, b := range buckets {
		edges[i], group[i] = b.edge, b.Series
	}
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
