package scan

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/codec"
)

// panes cuts a grid at every edge of a bucket, so that the store can fold each reading once,
// however the buckets overlap.
type panes struct {
	edges []int64
	// Bucket i is the panes from first[i] to end[i]-1. Both are empty if it is just pane i.
	first, end []int
	// rest[p] sums up the panes from p to the last split.
	rest []reading
	out  codec.Buckets
}

// reading sums up the stored readings of some panes.
type reading struct {
	count int64
	value float64
	time  int64
}

func (p *panes) reset(g *Grid) {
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
		to := g.bucket(len(p.end)).To
		if i := len(p.first); i < g.Buckets && g.bucket(i).From < to {
			p.first = append(p.first, edge(g.bucket(i).From))
		} else {
			p.end = append(p.end, edge(to))
		}
	}
}

// join turns the figures of panes into those of buckets. The panes of a bucket are some before a
// split, summed up backwards once, and some after it, summed up as they come. So the cost does not
// grow with the overlap, and nothing is ever subtracted.
func (p *panes) join(in *codec.Buckets) *codec.Buckets {
	if len(p.first) == 0 {
		return in
	}
	pane := func(i int) reading {
		r := reading{count: in.Count[i], value: in.Value[i]}
		if in.Stat == codec.Last {
			r.time = in.Time[i]
		}
		return r
	}
	out, n := &p.out, len(p.first)
	out.Count, out.Value, out.Time = sized(out.Count, n), sized(out.Value, n), sized(out.Time, n)
	p.rest = sized(p.rest, len(p.edges))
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
		r := p.rest[first].then(recent, in.Stat)
		out.Count[i], out.Value[i], out.Time[i] = r.count, r.value, r.time
	}
	return out
}

// then adds later readings.
func (r reading) then(later reading, stat codec.Stat) reading {
	switch {
	case later.count == 0:
		return r
	case r.count == 0:
	case stat == codec.Sum:
		later.value += r.value
	case stat == codec.Min:
		later.value = min(later.value, r.value)
	case stat == codec.Max:
		later.value = max(later.value, r.value)
	}
	later.count += r.count
	return later
}

func sized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
