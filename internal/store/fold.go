package store

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// A batch is a page's worth of sources, or more while their buckets fit in a core's fastest caches,
// or fewer if they would outgrow all its caches.
const (
	smallBatch = 8 << 10
	largeBatch = 96 << 10
)

// batch is a table for the sources of a reader from first to to-1. A page holds many sources side
// by side, so they are scanned together, and handed out one by one.
type batch struct {
	table           codec.Table
	edges           []int64
	stat            codec.Stat
	first, next, to int
}

// Fold sets out to the readings of source i, for the buckets between edges. The caller may change
// them, until its next Fold. The scan takes in the following sources too, so go through all
// sources in order with one grid and statistic before turning to another.
func (r *Reader) Fold(i int, edges []int64, stat codec.Stat, out *codec.Buckets) error {
	return r.fold(&r.folded, i, len(r.ids), edges, stat, out)
}

// Count returns the number of readings of source i in a span. It decodes no values. For the
// reader's own span it counts the following sources too, as Fold does.
func (r *Reader) Count(i int, span model.Span) (int64, error) {
	if span.Empty() {
		return 0, nil
	}
	upTo := i + 1
	if span == r.span {
		upTo = len(r.ids)
	}
	var out codec.Buckets
	if err := r.fold(&r.counted, i, upTo, []int64{span.From, span.To}, codec.Count, &out); err != nil {
		return 0, err
	}
	return out.Count[0], nil
}

func (r *Reader) fold(b *batch, i, upTo int, edges []int64, stat codec.Stat, out *codec.Buckets) error {
	if i < b.next || i >= b.to || stat != b.stat || !sameEdges(edges, b.edges) {
		b.edges, b.stat, b.first, b.to = append(b.edges[:0], edges...), stat, i, r.batchEnd(i, upTo, len(edges))
		if err := r.scan(b); err != nil {
			b.to = 0
			return r.shard.note(err)
		}
	}
	b.next = i + 1
	b.table.Row(i-b.first, out)
	return nil
}

// sameEdges compares in blocks, as memory, because it runs for every source.
func sameEdges(a, b []int64) bool {
	for ; len(a) >= 32 && len(b) >= 32; a, b = a[32:], b[32:] {
		if *(*[32]int64)(a) != *(*[32]int64)(b) {
			return false
		}
	}
	return slices.Equal(a, b)
}

// batchEnd returns where a batch that begins at source i ends: with a page of the oldest part, if it can.
func (r *Reader) batchEnd(i, upTo, edges int) int {
	to := i + max(smallBatch/edges, min(codec.PageSources, largeBatch/edges), 1)
	if to >= upTo || len(r.parts) == 0 {
		return min(to, upTo)
	}
	p := r.parts[0]
	if g := p.pageFor(r.ids[to]); g < len(p.pages) {
		if begin, _ := slices.BinarySearch(r.ids, p.pages[g].First); begin > i {
			return min(begin, to)
		}
	}
	return to
}

func (r *Reader) scan(b *batch) error {
	b.table.Reset(b.to-b.first, b.edges, b.stat)
	span := model.Span{From: b.edges[0], To: b.edges[len(b.edges)-1]}
	from, to := overlapping(r.parts, span)
	for _, p := range r.parts[from:to] {
		if err := r.scanPart(b, p); err != nil {
			return err
		}
	}
	for i := b.first; i < b.to; i++ {
		r.sources[i].eachRun(span, func(f *model.Fact) { b.table.AddRun(i-b.first, f) })
	}
	return nil
}

func (r *Reader) scanPart(b *batch, p *part) error {
	c, ids := &r.scanner, r.ids[b.first:b.to]
	c.reset(p)
	for g := p.pageFor(ids[0]); g < len(p.pages) && p.pages[g].First <= ids[len(ids)-1]; g++ {
		from, _ := slices.BinarySearch(ids, p.pages[g].First)
		to, _ := slices.BinarySearch(ids, p.pages[g].Last+1)
		if from == to {
			continue
		}
		if err := c.openPage(g); err != nil {
			return err
		}
		if err := b.table.AddPage(&c.page, ids[from:to], from); err != nil {
			return c.damage(err)
		}
	}
	return nil
}
