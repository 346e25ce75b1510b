package dayfile

import (
	"cmp"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// FewLanes is the most lanes that [Group.Heights] takes.
const FewLanes = 4

// heightRoom is the memory for the heights of a few lanes.
type heightRoom struct {
	changes, heights [FewLanes][]int32
	zeros            []int32
}

// Heights returns the heights that each of a few lanes of a page has in some rows, by the number of the row. They last until
// the next call, and mean nothing in other rows. The head must have been read.
func (g *Group) Heights(page int, lanes uint64, rows Stretch) ([][]int32, error) {
	h, room := &g.head, &g.room.heightRoom
	first, last := h.checkpointBefore(rows.From), h.TileOf(rows.To-1)
	changes, heights := &room.changes, room.heights[:bits.OnesCount64(lanes)]
	room.zeros = buffers.Sized(room.zeros, h.Rows)
	for i := range heights {
		changes[i], heights[i] = buffers.Sized(changes[i], h.Rows+vector.Lanes), buffers.Sized(heights[i], h.Rows)
	}
	err := g.eachTile(page, first, last, func(t *vector.Tile, row int) {
		for i, left := 0, lanes; left != 0; i, left = i+1, left&(left-1) {
			t.LaneChanges((*[vector.Lanes]int32)(changes[i][row:]), bits.TrailingZeros64(left))
		}
	})
	if err != nil {
		return nil, err
	}
	checkpoint, err := g.Checkpoint(page, first)
	if err != nil {
		return nil, err
	}
	if _, ok := vector.ReadLanes(nil, checkpoint, h.Pages[page].Lanes); !ok {
		return nil, g.malformed()
	}
	from, _ := h.RowsOf(first)
	for i, left := 0, lanes; left != 0; i, left = i+1, left&(left-1) {
		changes[i][from] += laneOf(checkpoint, bits.TrailingZeros64(left))
		vector.Climb(heights[i][from:rows.To], room.zeros, changes[i][from:], 0)
	}
	return heights, nil
}

// checkpointBefore returns the last tile that has a checkpoint, up to that of a row.
func (h *Head) checkpointBefore(row int) (tile int) {
	tile = h.TileOf(row)
	if !h.HasCheckpoint(tile) {
		tile--
	}
	return tile
}

// eachTile visits the tiles of a page from one to another, inclusive, with the first row of each.
func (g *Group) eachTile(page, first, last int, visit func(t *vector.Tile, row int)) error {
	const bytesAhead = 4 << 10
	h, t := &g.head, g.room.someTile()
	asked, end := g.endOf(h.CheckpointRecord(page, first)-1), g.endOf(h.TileRecord(page, last))
	for tile := first; tile <= last; tile++ {
		until := min(g.endOf(h.TileRecord(page, tile))+bytesAhead, end)
		vector.Prefetch(g.mapping.Place(g.entry.body.at+asked, until-asked))
		asked = max(asked, until)
		err := g.passTile(t, page, tile, last)
		if err != nil {
			return err
		}
		row, _ := h.RowsOf(tile)
		visit(t, row)
	}
	return nil
}

// passTile is Tile for one of several, up to a last. Unless the mapping has it, they are all read at once.
func (g *Group) passTile(t *vector.Tile, page, tile, last int) error {
	r := g.head.TileRecord(page, tile)
	x, err := g.place(r)
	if err != nil {
		return err
	}
	b := g.find(x)
	if b != nil && x.size > 0 {
		b, err = g.open(r, b)
	} else if x.size > 0 {
		g.tile = buffers.Sized(g.tile, int(x.size)+vector.Overrun)
		if !g.mapping.Fill(g.tile[:x.size], x.at) {
			return cmp.Or(g.fetchAll(r, g.head.TileRecord(page, last)), g.Tile(t, page, tile))
		}
		b, err = unsealed(g.tile[:x.size])
		err = g.failure(err)
	}
	if err != nil {
		return err
	}
	return g.readTile(t, b, page, tile)
}
