package dayfile

import (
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
	ends             []int64
}

// Heights returns the heights that each of a few lanes of a page has in some rows, by the number of the row. They last until
// the next call, and mean nothing in other rows. The head must have been read.
func (g *Group) Heights(page int, lanes uint64, rows Stretch) ([][]int32, error) {
	h, room := &g.head, &g.room.heightRoom
	first, last := h.TileOf(rows.From), h.TileOf(rows.To-1)
	if !h.HasCheckpoint(first) {
		first--
	}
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

// eachTile visits the tiles of a page from one to another, inclusive, with the first row of each. It reads them all at once, and
// with them the checkpoint that the first has.
func (g *Group) eachTile(page, first, last int, visit func(t *vector.Tile, row int)) error {
	h, room := &g.head, &g.room
	begin, end := h.CheckpointRecord(page, first), h.TileRecord(page, last)
	if err := g.fetchAll(begin, end); err != nil {
		return err
	}
	room.ends = buffers.Sized(room.ends, int(end-begin)+1)
	h.ends.Unpack(room.ends, int(begin-levelRecords))
	origin := g.endOf(begin - 1)
	all, t := g.find(extent{g.entry.body.at + origin, g.endOf(end) - origin}), room.someTile()
	for tile := first; tile <= last; tile++ {
		r := h.TileRecord(page, tile)
		from, to, b := room.ends[r-begin-1]-origin, room.ends[r-begin]-origin, noBytes[:0]
		var err error
		if from < 0 || from > to || to > int64(len(all)) {
			return g.malformed()
		} else if from < to {
			b, err = g.open(r, all[from:to])
		}
		if err == nil {
			err = g.readTile(t, b, page, tile)
		}
		if err != nil {
			return err
		}
		row, _ := h.RowsOf(tile)
		visit(t, row)
	}
	return nil
}
