package store

import (
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// Batch returns the end of the sources that are best folded together with source i, of those
// before upTo. A page holds many side by side, so a batch ends with a page of the oldest part if it can.
func (r *Reader) Batch(i, upTo int) int {
	to := i + codec.PageSources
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

// Fold sets a table to the readings of a batch, the sources from i to j-1, in the buckets between edges.
func (r *Reader) Fold(t *codec.Table, i, j int, edges []int64, stat codec.Stat) error {
	t.Reset(j-i, edges, stat)
	span := model.Span{From: edges[0], To: edges[len(edges)-1]}
	from, to := overlapping(r.parts, span)
	if err := r.foldParts(t, r.parts[from:to], r.ids[i:j]); err != nil {
		return r.shard.note(err)
	}
	for k := range j - i {
		r.sources[i+k].eachRun(span, func(f *model.Fact) { t.AddRun(k, f) })
	}
	return nil
}

func (r *Reader) foldParts(t *codec.Table, parts []*part, ids []model.SourceID) error {
	r.storage.cold = false
	ahead := false
	for k, p := range parts {
		if r.storage.cold && !ahead {
			if err := r.readAhead(t, parts[k:], ids); err != nil {
				return err
			}
			ahead = true
		}
		for g, held := range p.pagesWith(ids) {
			err := r.open(p, g)
			if err == nil {
				err = addPage(t, &r.scanned, p, g, ids[held[0]:held[1]], held[0])
			}
			if err != nil {
				return p.damage(err)
			}
		}
	}
	return nil
}

// pagesWith yields each page that spans any of some rising sources, and the range of those among them.
func (p *part) pagesWith(ids []model.SourceID) iter.Seq2[int, [2]int] {
	return func(yield func(int, [2]int) bool) {
		for g := p.pageFor(ids[0]); g < len(p.pages) && p.pages[g].First <= ids[len(ids)-1]; g++ {
			from, _ := slices.BinarySearch(ids, p.pages[g].First)
			to, _ := slices.BinarySearch(ids, p.pages[g].Last+1)
			if from < to && !yield(g, [2]int{from, to}) {
				return
			}
		}
	}
}

// counts is the number of readings in a span, of the sources from first to to-1.
type counts struct {
	table     codec.Table
	edges     [2]int64
	first, to int
}

// Count returns the number of readings of source i in a span. It decodes no values. For the
// reader's own span, or part of a slot, it counts a whole batch, and so is quickest when i rises.
func (r *Reader) Count(i int, span model.Span) (int64, error) {
	if span.Empty() {
		return 0, nil
	}
	c := &r.counted
	if edges := [2]int64{span.From, span.To}; i < c.first || i >= c.to || edges != c.edges {
		if c.edges, c.first, c.to = edges, i, i+1; span == r.span || span.Length() < r.Timeline(i).Period() {
			c.to = r.Batch(i, len(r.ids))
		}
		if err := r.Fold(&c.table, i, c.to, c.edges[:], codec.Count); err != nil {
			c.to = 0
			return 0, err
		}
	}
	return c.table.Stored[i-c.first], nil
}
