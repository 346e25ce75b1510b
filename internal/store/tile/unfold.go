package tile

import (
	"math/bits"
)

// Unfolded holds every height of a page's blocks, for a merge that reads one lane after another. Picking each lane's
// changes out of everyone's takes several times as long.
type Unfolded struct {
	page   *Page
	blocks [unfoldedBlocks]*[blockRows]row
	done   [unfoldedBlocks]bool
}

const (
	// unfoldedBlocks bounds the memory, to 6 MB. That is a day at a period of 4 s.
	unfoldedBlocks = 32
	// unfoldedLanes is the fewest for which unfolding pays.
	unfoldedLanes = 4
)

// rows returns the heights of block i of a page, which is the cursor's, or nil. So does a nil Unfolded.
func (u *Unfolded) rows(p *Page, i int, c *cursor) *[blockRows]row {
	if u == nil || i >= unfoldedBlocks || bits.OnesCount64(c.head.lanes) < unfoldedLanes {
		return nil
	}
	if u.page != p {
		u.page, u.done = p, [unfoldedBlocks]bool{}
	}
	if u.blocks[i] == nil {
		u.blocks[i] = new([blockRows]row)
	}
	for tile := 0; !u.done[i] && c.rowsOf(tile) > 0; tile++ {
		c.decode(&c.block.tiles[tile], c.rowsOf(tile))
		copy(u.blocks[i][tile*tileRows:], c.rows[1:1+c.rowsOf(tile)])
	}
	u.done[i] = true
	return u.blocks[i]
}

// appendUnfolded is appendLane for the tiles from first to last of a block whose heights are known.
func (c *cursor) appendUnfolded(out *Readings, rows *[blockRows]row, first, last, lane int) {
	var heights [tileRows]int32
	for tile := first; tile <= last; tile++ {
		for r, some := 0, (*[tileRows]row)(rows[tile*tileRows:]); r < tileRows; r++ {
			heights[r] = some[r][lane&(Lanes-1)]
		}
		c.appendHeights(out, tile, lane, &heights)
	}
}
