package tile

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/model"
)

// A table takes a page in two stages. Its directory alone tells which tiles have edges, and those go in a queue.
// They are swept a little later, by which time their bytes have come from memory: a trip there takes longer
// than sweeping a tile does.

// Blocks gives the blocks of one page, from a cache or from its file.
type Blocks interface {
	Block(i int) (*Block, error)
}

// visit is one stop of a sweep: a tile with some edges in it, the end of a block, or a whole block.
type visit struct {
	head    *head
	columns *Columns
	// block is nil for a whole block, which is added from the bytes of its directory.
	block     *Block
	directory []byte
	// tile follows another that was visited, or -1. So many of its rows are needed.
	tile, after, rows int
	// The edges from one to another lie in the tile. With none, the first closes the block's last bucket.
	edge, end int
	// countOnly is for a whole block whose values are not needed.
	countOnly bool
}

// AddPage adds the wanted lanes of a page. The columns must stay as they are until Finish. It loads no block that
// lies within one bucket, except loose ones for Sum, and few for Last if the newest pages come first.
func (t *Table) AddPage(p *Page, blocks Blocks, columns *Columns) error {
	if t.sweep == nil {
		t.sweep = new(sweep)
	}
	if t.planWhole(p, columns) {
		t.sweep.run(t, 2*lookAhead)
		return nil
	}
	for i := len(p.blocks) - 1; i >= 0; i-- {
		h := &p.blocks[i]
		if h.lanes&columns.lanes == 0 || h.last < t.span.From || h.first >= t.span.To {
			continue
		}
		if err := t.planBlock(p, i, blocks, columns); err != nil {
			return err
		}
		t.sweep.run(t, 2*lookAhead) // now, since a fine period has more blocks than fit in memory
	}
	return nil
}

// Finish adds what is left of the pages.
func (t *Table) Finish() {
	if t.sweep != nil {
		t.sweep.run(t, 0)
	}
}

// slotted tells whether a block's rows are the table's slots.
func (t *Table) slotted(h *head) bool { return h.width == t.Period && h.start%h.width == 0 }

// planWhole queues a page as if it were one block, if it can be, and tells whether it did.
func (t *Table) planWhole(p *Page, columns *Columns) bool {
	h := &p.whole
	if h.lanes == 0 || !t.slotted(h) {
		return false
	}
	span := h.span().Whole(t.Period)
	bucket := t.bucketOf(span.From)
	if bucket < 0 || bucket+1 == len(t.edges) || t.edges[bucket+1] < span.To ||
		t.Stat == Last && !columns.superseded(h, bucket) {
		return false
	}
	t.sweep.add(visit{head: h, columns: columns, directory: p.wholeData, edge: bucket + 1, countOnly: t.Stat == Last})
	return true
}

func (t *Table) planBlock(p *Page, i int, blocks Blocks, columns *Columns) error {
	h := &p.blocks[i]
	span, lanes := h.span(), h.lanes&columns.lanes
	switch {
	case t.Period == 0:
	case h.loose != nil || t.slotted(h):
		span = span.Whole(t.Period)
	default:
		columns.addTo(&t.Unslotted, lanes)
	}
	bucket := t.bucketOf(span.From)
	if bucket+1 == len(t.edges) || span.To <= t.edges[0] {
		return nil
	}
	whole := t.edges[bucket+1] >= span.To
	superseded := whole && t.Stat == Last && columns.superseded(h, bucket)
	if whole && t.Stat == Last && !superseded {
		columns.settle(h, bucket)
	}
	if whole && h.loose == nil && (t.Stat != Last || superseded) {
		t.sweep.add(visit{head: h, columns: columns, directory: p.data, edge: bucket + 1, countOnly: superseded})
		return nil
	}
	if whole && t.Stat != Last && t.Stat != Sum {
		t.addWholeLoose(h, nil, bucket, columns)
		return nil
	}
	b, err := blocks.Block(i)
	if err != nil {
		return err
	}
	if h.loose == nil {
		t.planTiles(visit{head: h, columns: columns, block: b, after: -1, edge: bucket + 1}, span)
		return nil
	}
	if whole && t.Stat == Sum {
		t.addWholeLoose(h, b, bucket, columns)
		return nil
	}
	for ; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes)
		for runs := b.runs[h.rank(lane)]; len(runs) > 0; runs = runs[1:] {
			t.AddRun(int(columns.of[lane]), &runs[0])
		}
	}
	return nil
}

// superseded tells whether each lane of a block is known to have a later reading in its bucket.
func (c *Columns) superseded(h *head, bucket int) bool {
	s := &c.settled
	return s.bucket == bucket && h.last < s.since && h.lanes&c.lanes&^s.lanes == 0
}

// settle notes that the lanes of a block have readings in a bucket.
func (c *Columns) settle(h *head, bucket int) {
	s := &c.settled
	if s.bucket != bucket || s.lanes == 0 {
		s.bucket, s.since, s.lanes = bucket, h.first, 0
	}
	s.since, s.lanes = min(s.since, h.first), s.lanes|h.lanes&c.lanes
}

// planTiles queues a visit for each tile of a block that has an edge, from that of the first visit on.
func (t *Table) planTiles(v visit, span model.Span) {
	h := v.head
	for v.edge < len(t.edges) && t.edges[v.edge] < span.To {
		v.tile = h.placeOf(t.edges[v.edge]).tile
		begins := h.start + int64(v.tile)*tileRows*h.width
		ends := min(begins+tileRows*h.width, span.To)
		for v.end = v.edge + 1; v.end < len(t.edges) && t.edges[v.end] < ends; {
			v.end++
		}
		v.rows = int((t.edges[v.end-1] - begins + h.width - 1) / h.width)
		if (t.Stat == Min || t.Stat == Max) && v.rows > 0 && v.end < len(t.edges) { // the rest is in the next bucket
			v.rows = min(h.rows-v.tile*tileRows, tileRows)
		}
		t.sweep.add(v)
		v.edge, v.after = v.end, v.tile
	}
	if v.edge < len(t.edges) {
		v.tile, v.rows, v.end = (h.rows+tileRows-1)/tileRows, 0, v.edge
		t.sweep.add(v)
	}
}

// addWholeLoose adds a loose block to one bucket, from what the directory says of it. Only Sum needs the block.
func (t *Table) addWholeLoose(h *head, b *Block, bucket int, columns *Columns) {
	for lane := range eachLane(h.lanes & columns.lanes) {
		l, at := &h.loose[h.rank(lane)], bucket*t.Stride+int(columns.of[lane])
		if t.add(at, l.count, [...]float64{Min: l.least, Max: l.greatest}[t.Stat], 0); t.Stat == Sum {
			t.Sums.Add(at, b.looseSum(h.rank(lane)))
		}
	}
}
