package tile

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Blocks gives the blocks of one page, from a cache or from its file.
type Blocks interface {
	Block(i int) (*Block, error)
	// Held returns a block only if it is in memory.
	Held(i int) *Block
}

// Columns says which lanes of a page are wanted, and in which column of a table each belongs.
type Columns struct {
	page  *Page
	lanes uint64
	of    [Lanes]uint8
	// shifts has the lanes that lie equally far from their columns, if that makes few sets.
	shifts []shift
}

type shift struct {
	lanes uint64
	by    int
}

// maxShifts is the most sets of lanes that are quicker to add one after another than lane by lane.
const maxShifts = 4

// Match sets the columns for a page, given the source of each, which rise. It is quickest if the last
// page since Forget had the same sources, as the next day's mostly has.
func (c *Columns) Match(p *Page, ids []model.SourceID) {
	if c.page != nil && c.page.first == p.first && slices.Equal(c.page.machines, p.machines) {
		return
	}
	c.page, c.lanes, c.shifts = p, 0, c.shifts[:0]
	column, _ := slices.BinarySearch(ids, p.first)
	for lane := 0; lane < p.Len() && column < len(ids); {
		switch id := p.Source(lane); {
		case id < ids[column]:
			lane++
		case id > ids[column]:
			column++
		default:
			if n := len(c.shifts); n == 0 || c.shifts[n-1].by != column-lane {
				c.shifts = append(c.shifts, shift{by: column - lane})
			}
			c.shifts[len(c.shifts)-1].lanes |= 1 << lane
			c.lanes, c.of[lane] = c.lanes|1<<lane, uint8(column)
			lane, column = lane+1, column+1
		}
	}
}

// Forget prepares for other sources.
func (c *Columns) Forget() { c.page = nil }

// AddPage adds the wanted lanes of a page. It loads no block that lies within one bucket, except for Last.
func (t *Table) AddPage(p *Page, blocks Blocks, columns *Columns) error {
	if t.cursor == nil {
		t.cursor = new(cursor)
	}
	span := t.Span()
	t.prefetch(p, blocks)
	for i := range p.blocks {
		h := &p.blocks[i]
		lanes := h.lanes & columns.lanes
		if lanes == 0 || h.last < span.From || h.first >= span.To {
			continue
		}
		bucket := t.bucketOf(h.first)
		if t.edges[bucket+1] > h.last && t.Stat != Last {
			t.addWhole(p, h, bucket, columns)
			continue
		}
		b, err := blocks.Block(i)
		if err != nil {
			return err
		}
		if h.loose == nil {
			t.addRows(h, b, bucket, columns)
			continue
		}
		for ; lanes != 0; lanes &= lanes - 1 {
			lane := bits.TrailingZeros64(lanes)
			for runs := b.runs[h.rank(lane)]; len(runs) > 0; runs = runs[1:] {
				t.AddRun(int(columns.of[lane]), &runs[0])
			}
		}
	}
	return nil
}

// prefetch asks for what a scan looks at first in each of a page's blocks, so that those waits overlap.
func (t *Table) prefetch(p *Page, blocks Blocks) {
	const usualBlocks = 8
	if len(p.blocks) > usualBlocks {
		return
	}
	vector.Prefetch(p.blocks)
	for i := range p.blocks {
		h := &p.blocks[i]
		switch b := blocks.Held(i); {
		case h.loose != nil || h.span().Intersect(t.Span()).Empty():
		case !t.Cuts(h.span()):
			vector.Prefetch(p.data[h.count.at : h.greatest.at+Lanes])
		case b != nil:
			vector.Prefetch(unsafe.Slice(b, 1))
		}
	}
}

// addWhole adds a block to one bucket, from what the directory says of it.
func (t *Table) addWhole(p *Page, h *head, bucket int, columns *Columns) {
	if h.loose != nil {
		for lanes := h.lanes & columns.lanes; lanes != 0; lanes &= lanes - 1 {
			lane := bits.TrailingZeros64(lanes)
			l := &h.loose[h.rank(lane)]
			t.add(bucket*t.Stride+int(columns.of[lane]), l.count, [...]float64{Sum: l.sum, Min: l.least, Max: l.greatest}[t.Stat], 0)
		}
		return
	}
	c := t.cursor
	h.count.widen(&c.bucketCount, p.data)
	switch t.Stat {
	case Sum:
		h.sum.widen(&c.bucketSum, p.data)
	case Max:
		h.greatest.widen(&c.key, p.data)
	case Min:
		h.least.widen(&c.rows[0], p.data)
		c.key = row{}
		raiseKeys(&c.key, c.rows[:1], -1, 0, 0)
	}
	t.emitBucket(h, bucket, columns)
}

// addRows adds a block whose first reading lies in some bucket, or with -1 before them all.
func (t *Table) addRows(h *head, b *Block, bucket int, columns *Columns) {
	c := t.cursor
	c.begin(h, b, t.Stat)
	edge, end := c.placeOf(t.edges[bucket+1]), len(b.tiles)-1
	for c.prefetch(edge.tile, edge.row); ; bucket++ {
		last, next := edge.tile == end || bucket+2 == len(t.edges), place{tile: -1}
		if !last {
			if next = c.placeOf(t.edges[bucket+2]); next.tile != edge.tile {
				c.prefetch(next.tile, next.row)
			}
		}
		if c.close(edge, next, bucket >= 0); bucket >= 0 {
			t.emitBucket(h, bucket, columns)
		}
		if last {
			c.head, c.block = nil, nil
			return
		}
		if edge = next; t.Stat > Sum {
			c.key = row{}
		}
	}
}

// emitBucket adds the bucket that the cursor has closed.
func (t *Table) emitBucket(h *head, bucket int, columns *Columns) {
	c, at := t.cursor, bucket*t.Stride
	switch {
	case t.Stat == Last:
		t.emitLast(h, at, columns)
	case len(columns.shifts) <= maxShifts:
		for _, s := range columns.shifts {
			t.emit(at+s.by, &c.tally, &h.scale, s.lanes&h.lanes)
		}
	default:
		figures := &c.bucketSum
		if t.Stat > Sum {
			figures = &c.key
		}
		for lanes := columns.lanes & h.lanes; lanes != 0; lanes &= lanes - 1 {
			lane := bits.TrailingZeros64(lanes) % Lanes
			t.emitLane(at+int(columns.of[lane]), &h.scale, lane, figures[lane], c.bucketCount[lane])
		}
	}
}

func (t *Table) emitLast(h *head, at int, columns *Columns) {
	c := t.cursor
	b, times := c.block, c.block.phases
	for i := range b.jitters {
		j := &b.jitters[i]
		times[j.lane%Lanes] += b.offset(j, int(uint32(c.key[j.lane%Lanes])>>cellBits))
	}
	for lanes := columns.lanes & h.lanes; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) % Lanes
		key, i := uint32(c.key[lane]), at+int(columns.of[lane])
		t.Count[i] += float64(c.bucketCount[lane])
		if time := h.start + int64(key>>cellBits)*h.width + int64(times[lane]); key != 0 && time >= t.Time[i] {
			t.Value[i], t.Time[i] = h.value(lane, int32(key&(1<<cellBits-1)), 1), time
		}
	}
}
