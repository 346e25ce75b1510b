package level

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/model"
)

// panes cuts the slots of one period wherever a bucket needs to tell them apart. A slot that an edge
// lies inside is a pane of its own, so all the slots of a pane count alike in every bucket.
type panes struct {
	grid          model.Grid
	period, reach int64
	last          bool // each bucket's last slot is a pane of its own

	cuts    []int64 // in slots; pane i is from cuts[i] to cuts[i+1]
	buckets []bucketPanes
	edges   []edge // those that lie inside a slot, in time order
}

// bucketPanes is where a bucket lies among the panes.
type bucketPanes struct {
	// Its holes are counted from pane window on. Its own panes are from first to last.
	window, first, last int32
	// from and to are its edges, or -1 for one at a slot boundary.
	from, to int32
	// head and tail are the milliseconds of its first and its last slot that lie outside it.
	head, tail int64
}

// edge is a time inside a slot.
type edge struct{ slot, offset int64 }

// reset cuts the panes, unless it has them already.
func (p *panes) reset(row *model.LevelRow, period, reach int64) {
	last := row.Then == model.ThenLast
	if p.grid == row.Grid && p.period == period && p.reach == reach && p.last == last {
		return
	}
	p.grid, p.period, p.reach, p.last = row.Grid, period, reach, last
	p.cuts, p.edges, p.buckets = p.cuts[:0], p.edges[:0], buffers.Sized(p.buckets, row.Buckets)
	back, inOrder := reach/period, row.Partitions() && reach == 0
	cut := func(slot int64) {
		if n := len(p.cuts); !inOrder || n == 0 || slot > p.cuts[n-1] {
			p.cuts = append(p.cuts, slot)
		}
	}
	for i := range p.buckets {
		from, to := p.edgesOf(i)
		cut(max(from.slot-back, 0))
		if cut(from.slot); from.offset > 0 {
			cut(from.slot + 1)
			p.edges = append(p.edges, from)
		}
		if last && to.offset == 0 {
			cut(to.slot - 1)
		}
		if cut(to.slot); to.offset > 0 {
			cut(to.slot + 1)
			p.edges = append(p.edges, to)
		}
	}
	if !inOrder {
		slices.Sort(p.cuts)
		slices.SortFunc(p.edges, func(a, b edge) int { return int((a.slot-b.slot)*period + a.offset - b.offset) })
	}
	p.cuts, p.edges = slices.Compact(p.cuts), slices.Compact(p.edges)
	var at bucketPanes // each index only rises from one bucket to the next
	for i := range p.buckets {
		from, to := p.edgesOf(i)
		end := to.slot + min(to.offset, 1)
		for p.cuts[at.window] < from.slot-back {
			at.window++
		}
		for p.cuts[at.first] < from.slot {
			at.first++
		}
		for p.cuts[at.last+1] < end {
			at.last++
		}
		b := &p.buckets[i]
		*b = at
		b.from, b.to, b.head, b.tail = p.find(&at.from, from), p.find(&at.to, to), from.offset, (period-to.offset)%period
	}
}

func (p *panes) edgesOf(bucket int) (from, to edge) {
	b := p.grid.Bucket(bucket)
	return edge{b.From / p.period, b.From % p.period}, edge{b.To / p.period, b.To % p.period}
}

// find moves an index on to an edge and returns it, or -1 if the edge is at a slot boundary.
func (p *panes) find(index *int32, e edge) int32 {
	if e.offset == 0 {
		return -1
	}
	for p.edges[*index] != e {
		*index++
	}
	return *index
}

// span returns the time of all the panes.
func (p *panes) span() model.Span {
	return model.Span{From: p.cuts[0] * p.period, To: p.cuts[len(p.cuts)-1] * p.period}
}

// paneSums has, for some sources, the sum of each column over the slots of each pane. An empty column is all 0.
type paneSums struct {
	columns [totalColumns][]float64
	// stored is the number of readings in each pane, and early those of each edge's slot that lie before it.
	stored []float64
	early  []int64
}

func (s *paneSums) reset(p *panes) {
	for k := range s.columns {
		s.columns[k] = s.columns[k][:0]
	}
	s.stored, s.early = zeroed(s.stored, len(p.cuts)-1), zeroed(s.early, len(p.edges))
}

func (s *paneSums) column(k column) []float64 {
	if len(s.columns[k]) == 0 {
		s.columns[k] = zeroed(s.columns[k], len(s.stored))
	}
	return s.columns[k]
}

func total(sums []float64, first, last int32) (sum float64) {
	if len(sums) > 0 {
		for _, v := range sums[first : last+1] {
			sum += v
		}
	}
	return sum
}

// time returns the milliseconds that a column of counts has in a bucket.
func (p *panes) time(counts []float64, b *bucketPanes) int64 {
	if len(counts) == 0 {
		return 0
	}
	return int64(total(counts, b.first, b.last))*p.period - int64(counts[b.first])*b.head - int64(counts[b.last])*b.tail
}

// area returns the sum of a column's levels in a bucket, each times the milliseconds for which it lasts.
func (p *panes) area(levels []float64, b *bucketPanes) float64 {
	switch {
	case len(levels) == 0:
		return 0
	case p.last:
		return levels[b.last]
	case b.first == b.last:
		return levels[b.first] * float64(p.period-b.head-b.tail)
	}
	inner := total(levels, b.first+1, b.last-1) * float64(p.period)
	return levels[b.first]*float64(p.period-b.head) + inner + levels[b.last]*float64(p.period-b.tail)
}

// addTo adds sums to the cells of a row. Trusted tells that the sources have a hold.
func (p *panes) addTo(row *model.LevelRow, s *paneSums, trusted bool) {
	additive, weight, columns := row.Additive(), row.Weight(1, true), &s.columns
	for i := range p.buckets {
		b, c := &p.buckets[i], &row.Cells[i]
		touched := int64(total(s.stored, b.first, b.last))
		c.Stored, c.Seen = c.Stored+touched, c.Seen || touched > 0 || total(columns[heldOver], b.first, b.last) > 0
		if b.from >= 0 {
			c.Stored -= s.early[b.from]
		}
		if b.to >= 0 {
			c.Stored -= int64(s.stored[b.last]) - s.early[b.to]
		}
		tails := total(columns[inTail], b.window, b.last)
		if !trusted {
			tails += total(columns[idle], b.window, b.last)
		}
		c.InTail += int64(tails)
		c.Missing += int64(tails + total(columns[inFullGap], b.window, b.last))
		c.Alive += p.time(columns[alive], b)
		c.Holed += p.time(columns[inFullGap], b) + p.time(columns[inTail], b) + p.time(columns[inLooseGap], b)
		if additive {
			sure := p.area(columns[exact], b)
			c.Observed += weight * (sure + p.area(columns[observed], b))
			c.Lower += weight * (sure + p.area(columns[lower], b))
			c.Upper += weight * (sure + p.area(columns[upper], b))
		}
	}
}
