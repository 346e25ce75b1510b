package store

import (
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Batch returns the end of the sources, at most so many, that are best folded together with source i, of
// those before upTo. A page holds many side by side, so a batch ends with a page of the oldest part if it can.
func (r *Reader) Batch(i, upTo, most int) int {
	to := i + min(most, tile.MaxColumns)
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
func (r *Reader) Fold(t *tile.Table, i, j int, edges []int64, stat tile.Stat) error {
	t.Reset(j-i, edges, stat)
	return r.scan(i, j, t)
}

// AddSlots adds the readings of the sources from i to j-1, at most [tile.MaxColumns], to slots that were reset for them.
func (r *Reader) AddSlots(slots *tile.Slots, i, j int) error { return r.scan(i, j, slots) }

// scanner is what the readings of a batch are added to, in any order.
type scanner interface {
	Span() model.Span
	// Cuts tells whether the directory of a page is not enough for some of its time.
	Cuts(model.Span) bool
	AddPage(*tile.Page, tile.Blocks, *tile.Columns) error
	AddRun(column int, f *model.Fact)
}

func (r *Reader) scan(i, j int, to scanner) error {
	span, ids := to.Span(), r.ids[i:j]
	first, end := overlapping(r.parts, span)
	r.forgetColumns()
	r.scanned.waited = false
	for k, ahead := first, false; k < end; k++ {
		if r.scanned.waited && !ahead {
			readAhead(r.parts[k:end], ids, to)
			ahead = true
		}
		scanPart := r.scanPart
		if r.parts[k].format == 1 {
			scanPart = scanOld
		}
		if err := scanPart(r.parts[k], ids, to); err != nil {
			return r.shard.note(r.parts[k].damage(err))
		}
	}
	for column := range ids {
		r.sources[i+column].eachRun(span, func(f *model.Fact) { to.AddRun(column, f) })
	}
	return nil
}

func (r *Reader) forgetColumns() {
	for i := range r.columns {
		r.columns[i].Forget()
	}
}

func (r *Reader) scanPart(p *part, ids []model.SourceID, to scanner) error {
	n := 0
	for g := range p.pagesWith(ids) {
		if err := r.scanned.open(p, g, true); err != nil {
			return err
		}
		columns := &r.columns[n%len(r.columns)]
		columns.Match(r.scanned.Page, ids)
		if err := to.AddPage(r.scanned.Page, &r.scanned, columns); err != nil {
			return err
		}
		n++
	}
	return nil
}

// pagesWith yields each page that spans any of some rising sources.
func (p *part) pagesWith(ids []model.SourceID) iter.Seq[int] {
	return func(yield func(int) bool) {
		for g := p.pageFor(ids[0]); g < len(p.pages) && p.pages[g].First <= ids[len(ids)-1]; g++ {
			if i, _ := slices.BinarySearch(ids, p.pages[g].First); ids[i] <= p.pages[g].Last && !yield(g) {
				return
			}
		}
	}
}

// readAhead asks the disk for what a scan will read of some parts. A scan of many days makes many small
// reads, and a disk serves those together in little more than the time of one.
func readAhead(parts []*part, ids []model.SourceID, to scanner) {
	for _, p := range parts {
		whole := to.Cuts(model.Span{From: p.base(), To: p.base() + model.Day})
		for g := range p.pagesWith(ids) {
			switch at := p.pages[g]; {
			case p.cache != nil && p.cache.Peek(p.key(g)) != nil:
			case whole:
				p.file.Expect(at.Offset, at.Size)
			default:
				p.file.Expect(at.Offset, at.Directory)
			}
		}
	}
}

// counts is the number of readings in a span, of the sources from first to to-1.
type counts struct {
	table     tile.Table
	edges     [2]int64
	first, to int
}

// Count returns the number of readings of source i in a span. For the
// reader's own span, or part of a slot, it counts a whole batch, and so is quickest when i rises.
func (r *Reader) Count(i int, span model.Span) (int64, error) {
	if span.Empty() {
		return 0, nil
	}
	c := &r.counted
	if edges := [2]int64{span.From, span.To}; i < c.first || i >= c.to || edges != c.edges {
		if c.edges, c.first, c.to = edges, i, i+1; span == r.span || span.Length() < r.Timeline(i).Period() {
			c.to = r.Batch(i, len(r.ids), tile.MaxColumns)
		}
		if err := r.Fold(&c.table, i, c.to, c.edges[:], tile.Count); err != nil {
			c.to = 0
			return 0, err
		}
	}
	return int64(c.table.Count[i-c.first]), nil
}
