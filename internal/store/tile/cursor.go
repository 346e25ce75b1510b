package tile

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// cursor decodes the tiles of a block.
type cursor struct {
	// rows has the row before the tile, those of the tile as far as they are decoded, and one to spare.
	rows [1 + tileRows + 1]row
	tally
	changes [tileRows*Lanes + 32]int32

	head  *head
	block *Block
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

// place is an edge in a block: a row of a tile, and an offset in that row.
type place struct {
	tile, row int
	offset    int32
}

// placeOf returns the place of a time in the block's rows.
func (h *head) placeOf(time int64) place {
	row := int((time - h.start) / h.width)
	return place{row / tileRows, row % tileRows, int32(time - h.start - int64(row)*h.width)}
}

// prefetchRows asks for a tile's checkpoint, and for about so many of its rows.
func (b *Block) prefetchRows(tile, rows int) {
	t, data := &b.tiles[tile], b.data
	switch {
	case rows == 0 || tile == len(b.tiles)-1:
		vector.Prefetch(data[t.row.at:t.masks])
	case rows > tileRows*3/4:
		vector.Prefetch(data[t.row.at:t.least.at])
	default:
		end := t.least.at // the last tile may be short
		vector.Prefetch(data[t.row.at:min(t.masks+uint32(rows*b.stride)+8, end)])
		vector.Prefetch(data[t.changes:min(t.changes+(t.patches-t.changes)*uint32(rows)/tileRows+32, end)])
		vector.Prefetch(data[t.patches : t.patches+(end-t.patches)*uint32(rows+tileRows/4)/tileRows])
	}
}

// prefetchLastRows asks for about the rows of a tile from some on, and for the next checkpoint.
func (b *Block) prefetchLastRows(tile, from int) {
	t, next, data := &b.tiles[tile], &b.tiles[tile+1], b.data
	vector.Prefetch(data[min(t.masks+uint32(from*b.stride), t.changes):t.changes])
	vector.Prefetch(data[t.changes+(t.patches-t.changes)*uint32(from-tileRows/10)/tileRows : t.patches])
	vector.Prefetch(data[t.patches+(t.least.at-t.patches)*uint32(from-tileRows/4)/tileRows : t.least.at])
	vector.Prefetch(data[next.row.at:next.masks])
}
