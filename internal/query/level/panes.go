package level

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// panes cuts the slots of one period wherever a bucket needs to tell them apart. A slot that an edge
// lies inside is a pane of its own, so all the slots of a pane count alike in every bucket.
type panes struct {
	grid          model.Grid
	period, reach int64
	last          bool // each bucket's last slot is a pane of its own

	cuts    []int64 // in slots; pane i is from cuts[i] to cuts[i+1]
	buckets []bucketPanes
	edges   []tile.Edge // those that lie inside a slot, in time order
}

const levelColumns = upper + 1

// bucketPanes is where a bucket lies among the panes.
type bucketPanes struct {
	// Its holes are counted from pane window on. Its own panes are from first to last.
	window, first, last int32
	// from and to are its edges, or -1 for one at a slot boundary.
	from, to int32
	// head and tail are the milliseconds of its first and its last slot that lie outside it.
	head, tail int64
}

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
		cut(max(from.Slot-back, 0))
		if cut(from.Slot); from.Offset > 0 {
			cut(from.Slot + 1)
			p.edges = append(p.edges, from)
		}
		if last && to.Offset == 0 {
			cut(to.Slot - 1)
		}
		if cut(to.Slot); to.Offset > 0 {
			cut(to.Slot + 1)
			p.edges = append(p.edges, to)
		}
	}
	if !inOrder {
		slices.Sort(p.cuts)
		slices.SortFunc(p.edges, func(a, b tile.Edge) int { return int((a.Slot-b.Slot)*period + a.Offset - b.Offset) })
	}
	p.cuts, p.edges = slices.Compact(p.cuts), slices.Compact(p.edges)
	var at bucketPanes // each index only rises from one bucket to the next
	for i := range p.buckets {
		from, to := p.edgesOf(i)
		end := to.Slot + min(to.Offset, 1)
		for p.cuts[at.window] < from.Slot-back {
			at.window++
		}
		for p.cuts[at.first] < from.Slot {
			at.first++
		}
		for p.cuts[at.last+1] < end {
			at.last++
		}
		b := &p.buckets[i]
		*b = at
		b.from, b.to = p.find(&at.from, from), p.find(&at.to, to)
		b.head, b.tail = from.Offset, (period-to.Offset)%period
	}
}

func (p *panes) edgesOf(bucket int) (from, to tile.Edge) {
	b := p.grid.Bucket(bucket)
	return tile.Edge{Slot: b.From / p.period, Offset: b.From % p.period},
		tile.Edge{Slot: b.To / p.period, Offset: b.To % p.period}
}

// find moves an index on to an edge and returns it, or -1 if the edge is at a slot boundary.
func (p *panes) find(index *int32, e tile.Edge) int32 {
	if e.Offset == 0 {
		return -1
	}
	for p.edges[*index] != e {
		*index++
	}
	return *index
}

// paneSums has, for some sources, the sum of each column of levels over the slots of each pane. An empty
// column is all 0.
type paneSums struct {
	columns [levelColumns][]exact.Sum
	// peaks has, in their place, the extreme of each pane for a source that is alone.
	peaks []float64
	// stored is the number of readings before each cut, from any beginning, and early those of each edge's
	// slot that lie before it.
	stored, early []int64
}

func (s *paneSums) reset(p *panes) {
	for k := range s.columns {
		s.columns[k] = s.columns[k][:0]
	}
	s.stored, s.early = zeroed(s.stored, len(p.cuts)), zeroed(s.early, len(p.edges))
}

func (s *paneSums) column(k column) []exact.Sum {
	if len(s.columns[k]) == 0 {
		s.columns[k] = zeroed(s.columns[k], len(s.stored)-1)
	}
	return s.columns[k]
}

func (s *paneSums) add(k column, pane int, sum exact.Sum) {
	if sum != (exact.Sum{}) {
		sums := s.column(k)
		sums[pane] = sums[pane].Add(sum)
	}
}

// addArea adds to an area a column's levels in a bucket, each times the milliseconds for which it lasts.
func (p *panes) addArea(area *exact.Sum, levels []exact.Sum, b *bucketPanes) {
	add := func(level exact.Sum, length int64) {
		if level != (exact.Sum{}) {
			*area = area.Add(level.Times(length))
		}
	}
	switch {
	case len(levels) == 0:
	case p.last:
		add(levels[b.last], 1)
	case b.first == b.last:
		add(levels[b.first], p.period-b.head-b.tail)
	default:
		add(levels[b.first], p.period-b.head)
		for _, level := range levels[b.first+1 : b.last] {
			add(level, p.period)
		}
		add(levels[b.last], p.period-b.tail)
	}
}

// addTo adds sums to the cells of a row.
func (p *panes) addTo(row *model.LevelRow, s *paneSums) {
	additive := row.Additive()
	for i := range p.buckets {
		b, c := &p.buckets[i], &row.Cells[i]
		touched := s.stored[b.last+1] - s.stored[b.first]
		c.Stored, c.Seen = c.Stored+touched, c.Seen || touched > 0
		if b.from >= 0 {
			c.Stored -= s.early[b.from]
		}
		if b.to >= 0 {
			c.Stored -= s.stored[b.last+1] - s.stored[b.last] - s.early[b.to]
		}
		if !additive {
			continue
		}
		a := &row.Areas[i]
		p.addArea(&a.Exact, s.columns[sure], b)
		p.addArea(&a.Observed, s.columns[observed], b)
		p.addArea(&a.Lower, s.columns[lower], b)
		p.addArea(&a.Upper, s.columns[upper], b)
	}
}

// time returns the milliseconds that a count has in a bucket, given its sums at both ends of the bucket's
// first pane and of its last.
func (p *panes) time(b *bucketPanes, first, second, last, end int64) int64 {
	return (end-first)*p.period - (second-first)*b.head - (end-last)*b.tail
}
