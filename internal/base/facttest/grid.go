package facttest

import "github.com/lacuna-archive/lacuna/model"

// Grid cuts [From, To) into buckets of Step. The last one ends at To.
type Grid struct{ From, To, Step int64 }

// Len returns the number of buckets.
func (g Grid) Len() int { return int((g.To-g.From-1)/g.Step + 1) }

// Span returns the range of the whole grid.
func (g Grid) Span() model.Span { return model.Span{From: g.From, To: g.To} }

// Index returns the bucket of t, which must lie in the grid.
func (g Grid) Index(t int64) int { return int((t - g.From) / g.Step) }

// Edges returns the beginning of each bucket, and then the end of the last.
func (g Grid) Edges() []int64 {
	edges := make([]int64, g.Len()+1)
	for i := range edges {
		edges[i] = g.From + int64(i)*g.Step
	}
	edges[len(edges)-1] = g.To
	return edges
}
