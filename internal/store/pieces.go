package store

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Piece is a group that has some of a batch in a day.
type Piece struct {
	Entry *dayfile.Entry
	// Columns has each lane's place in the batch, or -1. It must not be changed. Within one batch, groups with
	// equal members share it.
	Columns []int16
	// Has is the set of those columns, and Wanted their number.
	Has    tile.Set
	Wanted int

	part  *openPart
	place int // of that among the reader's
}

// Pieces returns the groups that have facts of a batch, the sources from i to j-1, in a day. The list lasts until the next
// call, and a copy of a piece until the reader is used for another batch. It also gives the columns that may have facts
// of that day in the head, and in files of older formats. It pays no heed to [Reader.Narrow].
func (r *Reader) Pieces(i, j int, midnight int64) (pieces []Piece, inHead, inOld tile.Set, err error) {
	if err := r.beginBatch(i, j); err != nil {
		return nil, inHead, inOld, err
	}
	b := &r.batch
	pieces = b.pieces[:0]
	from, to := overlapping(r.parts, model.Span{From: midnight, To: midnight + model.Day})
	for k, p := range r.parts[from:to] {
		if p.format < NewestFormat {
			p.addSpanned(&inOld, b.ids)
		} else if pieces, err = b.appendPieces(pieces, p, from+k); err != nil {
			return nil, inHead, inOld, r.shard.note(p.damage(err))
		}
	}
	if d := day(midnight); b.headDays.mayHave(d) {
		for column, src := range r.sources[i:j] {
			if src.headDays.mayHave(d) {
				inHead.Flip(column)
			}
		}
	}
	b.pieces = pieces
	return pieces, inHead, inOld, nil
}

// addSpanned adds the columns of the sources that a page of an older format spans.
func (p *part) addSpanned(set *tile.Set, ids []model.SourceID) {
	for g := range p.pagesWith(ids) {
		column, _ := slices.BinarySearch(ids, p.pages()[g].First)
		for ; column < len(ids) && ids[column] <= p.pages()[g].Last; column++ {
			if !set.Has(column) {
				set.Flip(column)
			}
		}
	}
}

// Use opens a piece for read, which must not use the reader. Its error counts as damage, unless the disk has failed a read.
// A group that is used twice in a row keeps what it has read.
func (r *Reader) Use(p *Piece, read func(*dayfile.Group) error) error {
	r.unfinished++
	if r.opened != p.Entry {
		r.opened = p.Entry
		r.prefetchNext(p)
		r.group.Open(p.part.groups, p.Entry)
	}
	waits := p.part.waits.Load()
	if err := read(&r.group); err != nil {
		r.opened = nil
		return r.shard.note(p.part.damage(err))
	}
	if p.part.waits.Load() != waits {
		r.expectAlike(r.parts[p.place].day)
	}
	r.batch.began = r.group.Beginnings()
	r.unfinished--
	return nil
}

// daysAhead is how many days a scan asks of the disk at once.
const daysAhead = 16

// expectAlike follows a use that has waited for the disk. If that of the day beside it did too, it asks for the same
// of the next days in that direction. A disk serves many small reads together in little more than the time of one.
func (r *Reader) expectAlike(day int64) {
	b := &r.batch
	step := day - b.waitedFor
	b.waitedFor = day
	if step*step != 1 || b.expected.From <= day*model.Day && day*model.Day < b.expected.To {
		return
	}
	near, far := day+step, day+daysAhead*step
	b.expected = model.Span{From: min(near, far) * model.Day, To: (max(near, far) + 1) * model.Day}
	from, to := overlapping(r.parts, b.expected)
	var pieces []Piece
	for _, p := range r.parts[from:to] {
		pieces, _ = r.batch.appendPieces(pieces[:0], p, 0) // the scan reports it
		for k := range pieces {
			if pieces[k].Entry.Kind == r.opened.Kind {
				r.group.Alike(pieces[k].Entry, pieces[k].part.file.Expect)
			}
		}
	}
}

// batch finds some of a reader's sources in groups. Most days have the same members, which it matches only once.
type batch struct {
	from, to int
	ids      []model.SourceID
	headDays daySet
	// waitedFor is the last day whose use has waited for the disk, and expected the days that were last asked of it.
	waitedFor int64
	expected  model.Span
	matches   map[lanesOf]match
	columns   []int16 // of all the matches
	pieces    []Piece
	stride
}

type lanesOf struct {
	members dayfile.Members
	metric  uint64
}

type match struct {
	columns []int16
	has     tile.Set
	wanted  int
}

func (r *Reader) beginBatch(i, j int) error {
	b := &r.batch
	if b.from == i && b.to == j {
		return nil
	}
	if j-i > tile.MaxColumns {
		return errWideBatch
	}
	b.reset()
	b.from, b.to, b.ids = i, j, r.ids[i:j]
	for _, src := range r.sources[i:j] {
		b.headDays.join(src.headDays)
	}
	return nil
}

func (b *batch) reset() {
	clear(b.matches)
	clear(b.pieces[:cap(b.pieces)])
	*b = batch{matches: b.matches, columns: b.columns[:0], pieces: b.pieces[:0]}
}

// appendPieces appends the groups of a part that have any of the batch.
func (b *batch) appendPieces(pieces []Piece, p *part, place int) ([]Piece, error) {
	for rest := b.ids; len(rest) > 0; {
		metric, n := rest[0].Metric(), len(rest)
		if rest[n-1].Metric() != metric {
			n, _ = slices.BinarySearch(rest, model.NewSourceID(metric+1, 0))
		}
		file, entries, err := p.contents(metric)
		if err != nil {
			return nil, err
		}
		first, last := rest[0].Machine(), rest[n-1].Machine()
		for k := range entries {
			e := &entries[k]
			if e.First > last || e.Last < first {
				continue
			}
			if m := b.match(e); m.wanted > 0 {
				pieces = append(pieces, Piece{e, m.columns, m.has, m.wanted, file, place})
			}
		}
		rest = rest[n:]
	}
	return pieces, nil
}

func (b *batch) match(e *dayfile.Entry) match {
	key := lanesOf{e.Members, uint64(e.Metric)}
	m, known := b.matches[key]
	if known {
		return m
	}
	begin := len(b.columns)
	column, _ := slices.BinarySearch(b.ids, e.Source(0))
	for lane := range e.Lanes() {
		id, place := e.Source(lane), int16(-1)
		for column < len(b.ids) && b.ids[column] < id {
			column++
		}
		if column < len(b.ids) && b.ids[column] == id {
			m.has.Flip(column)
			place, column, m.wanted = int16(column), column+1, m.wanted+1
		}
		b.columns = append(b.columns, place)
	}
	if b.matches == nil {
		b.matches = map[lanesOf]match{}
	}
	m.columns = slices.Clip(b.columns[begin:])
	b.matches[key] = m
	return m
}
