package scan

import (
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// panes cuts a grid at every edge of a bucket, so that the store can fold each reading once,
// however the buckets overlap.
type panes struct {
	edges []int64
	// Bucket i is the panes from first[i] to end[i]-1. Both are empty if it is just pane i.
	first, end []int
	// recent has one bucket: the panes since the last split.
	recent, out tile.Buckets
}

func (p *panes) reset(g *model.Grid) {
	p.edges, p.first, p.end = p.edges[:0], p.first[:0], p.end[:0]
	if g.Width == g.Step {
		for i := range g.Buckets {
			p.edges = append(p.edges, g.From+int64(i)*g.Step)
		}
		p.edges = append(p.edges, g.To)
		return
	}
	edge := func(t int64) int {
		if len(p.edges) == 0 || p.edges[len(p.edges)-1] != t {
			p.edges = append(p.edges, t)
		}
		return len(p.edges) - 1
	}
	for len(p.end) < g.Buckets {
		to := g.Bucket(len(p.end)).To
		if i := len(p.first); i < g.Buckets && g.Bucket(i).From < to {
			p.first = append(p.first, edge(g.Bucket(i).From))
		} else {
			p.end = append(p.end, edge(to))
		}
	}
}

// edgesOf returns the indexes of a bucket's edges.
func (p *panes) edgesOf(bucket int) (from, to int) {
	if len(p.first) == 0 {
		return bucket, bucket + 1
	}
	return p.first[bucket], p.end[bucket]
}

// join turns the figures of panes into those of buckets, and may overwrite the panes.
func (p *panes) join(in *tile.Buckets, sources int) *tile.Buckets {
	if len(p.first) == 0 {
		return in
	}
	p.out.Reset(sources, len(p.first), in.Stat)
	most := 0
	for i, first := range p.first {
		most = max(most, p.end[i]-first)
	}
	if in.Stat == tile.Sum && !in.Sums.Addable(most) {
		for source := range sources {
			p.slideSums(in, source)
		}
		return &p.out
	}
	p.slide(in, sources)
	if in.Stat == tile.Sum {
		p.out.Sums.Load(p.out.Sums.Units, in.Sums.Places())
	}
	return &p.out
}

// slideSums is slide for sums that floats cannot add. Exact ones lose nothing by subtraction.
func (p *panes) slideSums(in *tile.Buckets, source int) {
	var sum exact.Sum
	var count float64
	first, end := 0, 0
	for i := range p.first {
		for ; end < p.end[i]; end++ {
			at := end*in.Stride + source
			sum, count = sum.Add(in.Sums.At(at)), count+in.Count[at]
		}
		for ; first < p.first[i]; first++ {
			at := first*in.Stride + source
			sum, count = sum.Add(in.Sums.At(at).Neg()), count-in.Count[at]
		}
		p.out.Count[i*p.out.Stride+source] = count
		p.out.Sums.Add(i*p.out.Stride+source, sum)
	}
}

// slide joins the panes of all sources at once. The panes of a bucket are some before a split, summed up backwards once,
// and some after it, summed up as they come. So the cost does not grow with the overlap.
func (p *panes) slide(in *tile.Buckets, sources int) {
	p.recent.Reset(sources, 1, in.Stat)
	split, next := 0, 0
	for i, first := range p.first {
		if first >= split {
			split, next = p.end[i], p.end[i]
			for pane := split - 2; pane >= first; pane-- {
				in.Append(pane, in, pane+1)
			}
		}
		for ; next < p.end[i]; next++ {
			if next == split {
				p.recent.Copy(0, in, next)
			} else {
				p.recent.Append(0, in, next)
			}
		}
		p.out.Copy(i, in, first)
		if next > split {
			p.out.Append(i, &p.recent, 0)
		}
	}
}
