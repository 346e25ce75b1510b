package tile

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// wholeRows takes the blocks of pages to a scan that reads all their rows. It keeps a page waiting until the next
// comes, so that its blocks are on their way from memory in the meantime.
type wholeRows struct {
	*cursor
	span  model.Span
	queue []queued
	// following is the block after the cursor's, if it has rows.
	following *queued
}

// queued is a block, the lanes that are wanted of its page, and the tiles that overlap the span.
type queued struct {
	head        *head
	block       *Block
	columns     *Columns
	lanes       uint64
	first, last int
}

func (w *wholeRows) reset(span model.Span) {
	if w.cursor == nil {
		w.cursor = new(cursor)
	}
	clear(w.queue)
	w.span, w.queue = span, w.queue[:0]
}

// Span returns the time that is wanted.
func (w *wholeRows) Span() model.Span { return w.span }

// Cuts tells whether the readings of a span are needed one by one, as all are.
func (w *wholeRows) Cuts(model.Span) bool { return true }

// addPage queues the blocks that have some lanes, and visits those of the page before.
func (w *wholeRows) addPage(p *Page, blocks Blocks, columns *Columns, lanes uint64, visit func(*queued)) error {
	earlier := len(w.queue)
	for i := range p.blocks {
		h := &p.blocks[i]
		in := h.span().Intersect(w.span)
		if h.lanes&lanes == 0 || in.Empty() {
			continue
		}
		b, err := blocks.Block(i)
		if err != nil {
			return err
		}
		q := queued{head: h, block: b, columns: columns, lanes: lanes}
		if vector.Prefetch(unsafe.Slice(b, 1)); h.loose == nil {
			q.first, q.last = h.placeOf(in.From).tile, h.placeOf(in.To-1).tile
			vector.Prefetch(h.base[:])
		}
		w.queue = append(w.queue, q)
	}
	w.run(earlier, visit)
	return nil
}

// run visits the first blocks of the queue, each with the cursor at it.
func (w *wholeRows) run(n int, visit func(*queued)) {
	for i := range n {
		q := &w.queue[i]
		if w.head, w.block, w.following = q.head, q.block, nil; i+1 < len(w.queue) && w.queue[i+1].head.loose == nil {
			w.following = &w.queue[i+1]
			vector.Prefetch(w.following.block.flips)
		}
		visit(q)
	}
	kept := copy(w.queue, w.queue[n:])
	clear(w.queue[kept:])
	w.queue, w.head, w.block, w.following = w.queue[:kept], nil, nil, nil
}

// tilesAhead is by how many tiles their bytes are asked for early.
const tilesAhead = 2

// fetchAhead is called before each tile of a block is read.
func (w *wholeRows) fetchAhead(q *queued, tile int) {
	if tile += tilesAhead; tile > q.last && w.following != nil {
		tile, q = w.following.first+tile-q.last-1, w.following
	}
	if tile <= q.last {
		t := &q.block.tiles[tile]
		vector.Prefetch(q.block.data[t.masks:t.least.at])
	}
}

// eachLoose visits the runs of the wanted lanes of a loose block.
func (q *queued) eachLoose(visit func(column int, f *model.Fact)) {
	for lane := range eachLane(q.lanes & q.head.lanes) {
		for runs := q.block.runs[q.head.rank(lane)]; len(runs) > 0; runs = runs[1:] {
			visit(int(q.columns.of[lane]), &runs[0])
		}
	}
}

// flip is a row in which a lane has a reading and had none in the row before, or the reverse.
type flip uint16

func (f flip) row() int  { return int(f / Lanes) }
func (f flip) lane() int { return int(f % Lanes) }

// appendFlips appends those of the rows after the first of some. That one is some row of its block.
func appendFlips(flips []flip, rows []row, first int) []flip {
	var sums [1 + tileRows]int32
	var present [1 + tileRows]uint64
	sumRows(sums[:], present[:], rows, &allLanes)
	for r := 1; r < len(rows); r++ {
		for changed := present[r] ^ present[r-1]; changed != 0; changed &= changed - 1 {
			flips = append(flips, flip((first+r)*Lanes+bits.TrailingZeros64(changed)))
		}
	}
	return flips
}

var allLanes = row(slices.Repeat([]int32{-1}, Lanes))
