package tile

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// cursor moves through the tiles of a block, from edge to edge.
type cursor struct {
	// rows has the row before the tile, those of the tile as far as they are decoded, and one to spare.
	rows [1 + tileRows + 1]row
	tally
	phases  row // at the edge in hand
	changes [tileRows*Lanes + 32]int32

	head  *head
	block *Block
	stat  Stat
	tile  int // in hand, or -1
	at    int // its first row that is not wholly passed
}

// rowsOf returns the number of rows in a tile.
func (c *cursor) rowsOf(tile int) int { return min(c.head.rows-tile*tileRows, tileRows) }

// widenChanges decodes the changes of a tile's first rows, and returns them and the tile's masks.
func (c *cursor) widenChanges(t *tile, rows int) (changes []int32, masks []byte) {
	b, n := c.block, int(t.n)
	if masks = b.data[t.masks:]; rows < tileRows {
		n = int(t.skip) + changesIn(masks, b.stride, rows)
	}
	widen(c.changes[:n], b.data[t.changes:], b.width, 0)
	for patches := b.data[t.patches:t.least.at]; len(patches) >= patchSize; patches = patches[patchSize:] {
		index := int(binary.LittleEndian.Uint16(patches))
		if index >= n {
			break
		}
		c.changes[index] = int32(binary.LittleEndian.Uint32(patches[2:]))
	}
	return c.changes[t.skip:], masks
}

// decode sets the first rows of a tile.
func (c *cursor) decode(t *tile, rows int) {
	if rows > 0 {
		t.row.widen(&c.rows[0], c.block.data)
		changes, masks := c.widenChanges(t, rows)
		expand(c.rows[:1+rows], masks, c.block.stride, changes)
	}
}

func (c *cursor) begin(h *head, b *Block, stat Stat) {
	c.head, c.block, c.stat, c.tile, c.at = h, b, stat, -1, 0
	c.lastSum, c.lastCount, c.key, c.phases = row{}, row{}, row{}, b.phases
}

// prefetch asks for a tile's bytes, as far as about some row.
func (c *cursor) prefetch(tile, row int) {
	t, data := &c.block.tiles[tile], c.block.data
	switch {
	case tile == len(c.block.tiles)-1:
		vector.Prefetch(data[t.row.at:t.masks])
	case c.stat > Sum:
		vector.Prefetch(data[c.block.tiles[max(tile-1, 0)].least.at:t.least.at])
	case row == 0:
		vector.Prefetch(data[t.sum.at:t.masks])
	default:
		end := uint32(len(data)) // the last tile may be short
		vector.Prefetch(data[t.row.at:min(t.masks+uint32(row*c.block.stride)+8, end)])
		vector.Prefetch(data[t.changes:min(t.changes+(t.patches-t.changes)*uint32(row)/tileRows+64, end)])
		vector.Prefetch(data[t.patches:t.least.at])
	}
}

// place is an edge in a block: a row of a tile, and an offset in that row.
type place struct {
	tile, row int
	offset    int32
}

// placeOf returns the place of a time after the block's first reading.
func (c *cursor) placeOf(time int64) place {
	h := c.head
	if time > h.last {
		return place{tile: len(c.block.tiles) - 1}
	}
	row := int((time - h.start) / h.width)
	return place{row / tileRows, row % tileRows, int32(time - h.start - int64(row)*h.width)}
}

// close ends a bucket at an edge. Next is the edge after it. If the bucket is not wanted, only its end is right.
func (c *cursor) close(edge, next place, wanted bool) {
	if edge.tile != c.tile {
		if wanted && c.stat > Sum {
			c.raiseUpTo(edge.tile)
		}
		t, rows := &c.block.tiles[edge.tile], max(c.rowsOf(edge.tile), 0)
		if next.tile != edge.tile && c.stat <= Sum {
			rows = edge.row + int(min(edge.offset, 1))
		}
		c.decode(t, rows)
		t.sum.widen(&c.sum, c.block.data)
		t.count.widen(&c.count, c.block.data)
		c.tile, c.at = edge.tile, 0
	}
	if edge.offset > 0 {
		c.settlePhases(edge)
	}
	c.pass(c.rows[1+c.at:2+edge.row], &c.phases, edge.offset)
	if wanted && c.stat > Sum {
		c.raise(c.rows[1+c.at:1+edge.row], c.tile*tileRows+c.at)
		c.raise(c.early[:], c.tile*tileRows+edge.row)
	}
	c.at = edge.row
}

// settlePhases sets the phase of each lane that jitters. It reads the lane's time only if the edge is near.
func (c *cursor) settlePhases(edge place) {
	b := c.block
	for i := range b.jitters {
		j := &b.jitters[i]
		phase := b.phases[j.lane%Lanes]
		if uint32(edge.offset-phase-1) < uint32(j.reach) {
			phase += b.offset(j, edge.tile*tileRows+edge.row)
		}
		c.phases[j.lane%Lanes] = phase
	}
}

// raise takes rows into the keys. First is the number in the block of the first of them.
func (c *cursor) raise(rows []row, first int) {
	switch c.stat {
	case Min:
		raiseKeys(&c.key, rows, -1, 0, 0)
	case Max:
		raiseKeys(&c.key, rows, 1, 0, 0)
	default:
		raiseKeys(&c.key, rows, 1, int32(uint32(first)<<cellBits), 1<<cellBits)
	}
}

// raiseUpTo takes into the keys the rest of the tile in hand, and the whole tiles before another.
func (c *cursor) raiseUpTo(end int) {
	if c.tile >= 0 {
		c.raise(c.rows[1+c.at:1+c.rowsOf(c.tile)], c.tile*tileRows+c.at)
	}
	if c.stat == Last {
		c.raiseLatest(end)
		return
	}
	for i := c.tile + 1; i < end; i++ {
		extremes := &c.block.tiles[i].greatest
		if c.stat == Min {
			extremes = &c.block.tiles[i].least
		}
		extremes.widen(&c.rows[0], c.block.data)
		c.raise(c.rows[:1], 0)
	}
}

// raiseLatest takes into the keys each lane's last reading in the whole tiles between that in hand and
// another. It goes backwards, so that most lanes are settled by one checkpoint.
func (c *cursor) raiseLatest(end int) {
	tiles, data := c.block.tiles, c.block.data
	for i, open := end-1, c.head.lanes; i > c.tile && open != 0; i-- {
		tiles[i].count.widen(&c.rows[0], data)
		tiles[i+1].count.widen(&c.rows[1], data)
		settled, rows := open&differing(&c.rows[0], &c.rows[1]), c.rowsOf(i)
		if open &^= settled; tiles[i].ended&settled != 0 {
			c.decode(&tiles[i], rows)
			c.raise(c.rows[1:1+rows], i*tileRows)
		} else if settled != 0 {
			tiles[i+1].row.widen(&c.rows[0], data)
			c.raise(c.rows[:1], i*tileRows+rows-1)
		}
	}
}
