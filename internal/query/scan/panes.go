package scan

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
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
	// rest[p] sums up the panes from p to the last split.
	rest []reading
	out  tile.Buckets
}

// reading sums up the stored readings of some panes. A sum is in the units of their table.
type reading struct {
	count int64
	value float64
	time  int64
}

// readingAt returns what some buckets have at an index.
func readingAt(b *tile.Buckets, at int) (r reading) {
	if r.count = int64(b.Count[at]); r.count > 0 && b.Stat != tile.Count {
		r.value = b.Value[at]
	}
	if b.Stat == tile.Last {
		r.time = b.Time[at]
	}
	return r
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

// join turns the figures of panes into those of buckets. The panes of a bucket are some before a
// split, summed up backwards once, and some after it, summed up as they come. So the cost does not
// grow with the overlap.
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
	for source := range sources {
		p.joinSource(in, source)
	}
	if in.Stat == tile.Sum {
		p.out.Sums.Load(p.out.Sums.Units, in.Sums.Places())
	}
	return &p.out
}

// slideSums is joinSource for sums that floats cannot add. Exact ones lose nothing by subtraction.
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

func (p *panes) joinSource(in *tile.Buckets, source int) {
	pane := func(i int) reading { return readingAt(in, i*in.Stride+source) }
	p.rest = buffers.Sized(p.rest, len(p.edges))
	var recent reading
	split, next := 0, 0
	for i, first := range p.first {
		if first >= split {
			split, next, recent = p.end[i], p.end[i], reading{}
			p.rest[split] = reading{}
			for j := split - 1; j >= first; j-- {
				p.rest[j] = pane(j).then(p.rest[j+1], in.Stat)
			}
		}
		for ; next < p.end[i]; next++ {
			recent = recent.then(pane(next), in.Stat)
		}
		r, at := p.rest[first].then(recent, in.Stat), i*p.out.Stride+source
		if p.out.Count[at], p.out.Value[at] = float64(r.count), r.value; in.Stat == tile.Last {
			p.out.Time[at] = r.time
		}
	}
}

// then adds later readings.
func (r reading) then(later reading, stat tile.Stat) reading {
	switch {
	case later.count == 0:
		return r
	case r.count == 0:
	case stat == tile.Sum:
		later.value += r.value
	case stat == tile.Min:
		later.value = min(later.value, r.value)
	case stat == tile.Max:
		later.value = max(later.value, r.value)
	}
	later.count += r.count
	return later
}
