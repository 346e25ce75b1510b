package store

import (
	"fmt"
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

var errWideBatch = fmt.Errorf("a batch has over %d sources", tile.MaxColumns)

// Batch returns the end of the sources, at most so many, that are best folded together with source i, of
// those before upTo. A page holds many side by side, so a batch ends with a page of the oldest part if it can.
func (r *Reader) Batch(i, upTo, most int) int {
	to := i + min(most, tile.MaxColumns)
	if to >= upTo || len(r.parts) == 0 {
		return min(to, upTo)
	}
	if begin, _ := slices.BinarySearch(r.ids, r.parts[0].firstOfPage(r.ids[to])); begin > i {
		return min(begin, to)
	}
	return to
}

// firstOfPage returns the first source of the page that has one. If there is none, it returns that one or a later.
func (p *part) firstOfPage(id model.SourceID) model.SourceID {
	if g := p.pageFor(id); g < len(p.pages()) {
		return p.pages()[g].First
	}
	_, entries, _ := p.contents(id.Metric()) // the scan reports it
	for k := range entries {
		if lane, found := entries[k].Lane(id); found && entries[k].Kind != dayfile.Loose {
			return entries[k].Source(lane - lane%dayfile.PageLanes)
		}
	}
	return id
}

// Fold sets a table to the readings of a batch, the sources from i to j-1, in the buckets between edges.
func (r *Reader) Fold(t *tile.Table, i, j int, edges []int64, stat tile.Stat) error {
	var period int64
	for k := i; k < j && period == 0; k++ {
		period = r.Timeline(k).Period()
	}
	t.Reset(j-i, edges, stat, period)
	for k := i; k < j; k++ {
		if r.Timeline(k).Period() != period {
			t.Unslotted.Flip(k - i)
		}
	}
	return r.scan(i, j, t)
}

// AddSlots adds the readings of the sources from i to j-1, at most [tile.MaxColumns], to slots that were reset for them.
func (r *Reader) AddSlots(slots *tile.Slots, i, j int) error { return r.scan(i, j, slots) }

// scanner is what the readings of a batch are added to, in any order.
type scanner interface {
	Span() model.Span
	AddPage(p *tile.Page, blocks tile.Blocks, columns []int16) error
	AddGroup(g *dayfile.Group, columns []int16) error
	AddRun(column int, f *model.Fact)
}

func (r *Reader) scan(i, j int, to scanner) error {
	if err := r.beginBatch(i, j); err != nil {
		return err
	}
	r.unfinished++
	span := to.Span()
	first, end := overlapping(r.parts, span)
	r.openOld(r.parts[first:end], r.ids[i].Metric())
	for _, src := range r.sources[i:j] {
		vector.PrefetchAt(src)
	}
	for _, src := range r.sources[i:j] {
		src.prefetchHead(span)
	}
	for column := range j - i {
		r.sources[i+column].eachRun(span, func(f *model.Fact) { r.addShown(i+column, column, f, to) })
	}
	for k, p := range inScanOrder(r.parts[first:end]) {
		var err error
		hiding := r.hiding(i, j, span.Intersect(model.Span{From: p.base(), To: p.base() + model.Day}))
		switch {
		case p.format == 1 || p.format == 2 && hiding != tile.Set{}:
			err = r.scanShown(p, i, firstColumns(j-i), to)
		case p.format == 2:
			err = r.scanPages(p, to)
		default:
			err = r.scanGroups(first+k, hiding, to)
		}
		if err != nil {
			return r.shard.note(p.damage(err))
		}
	}
	r.unfinished--
	return nil
}

// inScanOrder yields the newest day first, and of each day its first part and then the newest. So a search for last
// readings seldom has to look into a part of late ones.
func inScanOrder(parts []*part) iter.Seq2[int, *part] {
	return func(yield func(int, *part) bool) {
		for end := len(parts); end > 0; {
			first := end - 1
			for first > 0 && parts[first-1].day == parts[first].day {
				first--
			}
			more := yield(first, parts[first])
			for end--; more && end > first; end-- {
				more = yield(end, parts[end])
			}
			if !more {
				return
			}
		}
	}
}

// scanGroups adds a part to a scanner. Only the columns that are hiding readings go source by source.
func (r *Reader) scanGroups(place int, hiding tile.Set, to scanner) error {
	var room [4]Piece
	pieces, err := r.batch.appendPieces(room[:0], r.parts[place], place)
	for k := 0; k < len(pieces) && err == nil; k++ {
		columns, some := pieces[k].columnsBut(hiding)
		if some {
			err = r.Use(&pieces[k], func(g *dayfile.Group) error { return to.AddGroup(g, columns) })
		}
	}
	if err != nil || hiding == (tile.Set{}) {
		return err
	}
	return r.scanShown(r.parts[place], r.batch.from, hiding, to)
}

func (r *Reader) scanPages(p *part, to scanner) error {
	for g := range p.pagesWith(r.batch.ids) {
		if err := r.scanned.open(p, g); err != nil {
			return err
		}
		columns := make([]int16, r.scanned.Len())
		for lane := range columns {
			column, found := slices.BinarySearch(r.batch.ids, r.scanned.Source(lane))
			if columns[lane] = -1; found {
				columns[lane] = int16(column)
			}
		}
		if err := to.AddPage(r.scanned.Page, &r.scanned, columns); err != nil {
			return err
		}
	}
	return nil
}

// pagesWith yields each page that spans any of some rising sources.
func (p *part) pagesWith(ids []model.SourceID) iter.Seq[int] {
	return func(yield func(int) bool) {
		for g := p.pageFor(ids[0]); g < len(p.pages()) && p.pages()[g].First <= ids[len(ids)-1]; g++ {
			if i, _ := slices.BinarySearch(ids, p.pages()[g].First); ids[i] <= p.pages()[g].Last && !yield(g) {
				return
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
