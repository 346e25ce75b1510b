package store

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/cache"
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
	if g := p.pageFor(id); g < len(p.pages) {
		return p.pages[g].First
	}
	if p.groups != nil {
		entries, _ := p.groups.Contents(id.Metric()) // the scan reports it
		for k := range entries {
			if lane, found := entries[k].Lane(id); found && entries[k].Kind != dayfile.Loose {
				return entries[k].Source(lane - lane%dayfile.PageLanes)
			}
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
	// Cuts tells whether the directory of a page is not enough for some of its time.
	Cuts(model.Span) bool
	AddPage(*tile.Page, tile.Blocks, *tile.Columns) error
	AddGroup(g *dayfile.Group, columns []int16) error
	AddRun(column int, f *model.Fact)
}

// deferrer is a scanner that may go on using a page's columns until Finish.
type deferrer interface{ Finish() }

func finish(to scanner) {
	if d, defers := to.(deferrer); defers {
		d.Finish()
	}
}

// stop is a page that a scan is to visit.
type stop struct {
	part *part
	held *heldPage // if it is in memory
	// page is its index in the part, and nth how many of the part's stops come before it.
	page, nth int32
	cut       bool // its directory is not enough
}

const (
	// pagesAhead is by how many stops a page is asked from memory early.
	pagesAhead = 6
	// A scan of more than shortScan parts tells the cache of only one use in rareUse. Looking a page up takes as
	// long as scanning it does, and what small questions need should stay in the cache first.
	shortScan, rareUse = 4, 16
)

func (r *Reader) scan(i, j int, to scanner) error {
	if err := r.beginBatch(i, j); err != nil {
		return err
	}
	r.unfinished++
	span, ids := to.Span(), r.ids[i:j]
	first, end := overlapping(r.parts, span)
	for _, src := range r.sources[i:j] {
		vector.PrefetchAt(src)
	}
	r.stops = r.stops[:0]
	for _, p := range slices.Backward(r.parts[first:end]) {
		var err error
		switch day := (model.Span{From: p.base(), To: p.base() + model.Day}); {
		case p.format == 1 || len(r.narrowings) > 0 && r.hides(i, j, day):
			err = r.scanShown(p, i, j, to)
		case p.format == 2:
			r.addStops(p, ids, to.Cuts(day))
		default:
			err = r.scanGroups(p, to)
		}
		if err != nil {
			return r.shard.note(p.damage(err))
		}
	}
	defer clear(r.stops)
	for _, src := range r.sources[i:j] {
		src.prefetchHead(span)
	}
	if err := r.visitStops(ids, to, end-first <= shortScan); err != nil {
		return r.shard.note(err)
	}
	for column := range ids {
		r.sources[i+column].eachRun(span, func(f *model.Fact) { r.addShown(i+column, column, f, to) })
	}
	r.unfinished--
	return nil
}

func (r *Reader) scanGroups(p *part, to scanner) error {
	var room [4]Piece
	pieces, err := r.batch.appendPieces(room[:0], p)
	for k := 0; k < len(pieces) && err == nil; k++ {
		err = r.Use(&pieces[k], func(g *dayfile.Group) error { return to.AddGroup(g, pieces[k].Columns) })
	}
	return err
}

func (r *Reader) addStops(p *part, ids []model.SourceID, cut bool) {
	var nth int32
	for g := range p.pagesWith(ids) {
		r.stops, nth = append(r.stops, stop{p, p.held[g].Load(), int32(g), nth, cut}), nth+1
	}
}

func (r *Reader) visitStops(ids []model.SourceID, to scanner, short bool) error {
	r.forgetColumns()
	r.scanned.waited = false
	unseen, fetched, ahead := 0, 0, false
	for k := range r.stops {
		for ; fetched < min(k+1+pagesAhead, len(r.stops)); fetched++ {
			r.stops[fetched].held.prefetch(r.stops[fetched].cut)
		}
		if r.scanned.waited && !ahead {
			readAhead(r.stops[k:])
			ahead = true
		}
		s := &r.stops[k]
		if s.held != nil && !short && rand.Uint32()%rareUse != 0 {
			r.scanned.take(s.part, int(s.page), s.held)
			unseen++
		} else if err := r.scanned.open(s.part, int(s.page), true); err != nil {
			return s.part.damage(err)
		}
		page, columns := &r.scanned.Page, &r.columns[int(s.nth)%len(r.columns)]
		if !columns.Suit(page) {
			if k > int(s.nth) || int(s.nth) >= len(r.columns) { // else they are not in use yet
				finish(to)
			}
			columns.Match(page, ids)
		}
		if err := to.AddPage(page, &r.scanned, columns); err != nil {
			return s.part.damage(err)
		}
	}
	if finish(to); unseen > 0 {
		r.shard.options.Cache.CountHits(cache.Page, unseen)
	}
	return nil
}

func (r *Reader) forgetColumns() {
	for i := range r.columns {
		r.columns[i].Forget()
	}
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

// readAhead asks the disk for what a scan will read at some stops. A scan of many days makes many small
// reads, and a disk serves those together in little more than the time of one.
func readAhead(stops []stop) {
	for _, s := range stops {
		switch p, at := s.part, s.part.pages[s.page]; {
		case s.held != nil:
		case s.cut:
			p.file.Expect(at.Offset, at.Size)
		default:
			p.file.Expect(at.Offset, at.Directory)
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
