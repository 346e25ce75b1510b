package tile

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
)

// counter counts a group's readings by where its lanes come and go, which takes a fortieth of the bytes of its tiles.
type counter struct {
	*dayfile.Presence
	early []Set // of each cut
	// present has the lanes with a reading in the row in hand. Flips are the later ones of its chunk.
	row, chunk int
	flips      []byte
	present    Set
	counts     [len(Set{})]total
}

// addCounts follows the walk's cuts through the open group, of rows or columns.
func (f *filler) addCounts(columns []int16) (err error) {
	s, c, lanes := &f.group, &f.counter, lanesOf(columns)
	if c.Presence, err = s.group.Presence(); err != nil {
		return err
	}
	if c.Rows != s.rows {
		return codec.ErrMalformed
	}
	c.early = buffers.Sized(c.early, len(f.cuts))
	for page := range lanes.pages() {
		s.turn(page)
		f.take(s, lanes[page])
		f.place(&f.placings[page], pageOf(columns, page))
		for i := range f.cuts {
			c.early[i][page] = f.cuts[i].early
		}
		if s.err != nil {
			return s.err
		}
	}
	f.countBuckets(&lanes)
	return nil
}

func (f *filler) countBuckets(lanes *Set) {
	c := &f.counter
	c.row, c.counts = 0, [len(c.counts)]total{}
	if f.edge == 0 {
		c.row = f.cuts[0].row
	}
	c.chunk = c.row / dayfile.ChunkRows
	_, c.present, c.flips = c.Chunk(c.chunk)
	for i := 0; i <= len(f.cuts) && f.edge+i <= f.buckets; i++ {
		end := cut{row: f.rows}
		if i < len(f.cuts) {
			end = f.cuts[i]
		}
		c.advance(end.row, lanes)
		for page := range lanes.pages() {
			t, early := &c.counts[page], uint64(0)
			f.placing = &f.placings[page]
			if end.offset > 0 {
				early = c.present[page] & c.early[i][page]
				f.split(f.edge+i, early, c.present[page]&lanes[page]&^early)
				vector.RaiseLanes(&t.Count, early, 1)
			}
			if f.edge+i > 0 {
				f.pour(f.edge+i-1, t, end)
			}
			t.Count = row{}
			vector.RaiseLanes(&t.Count, early, -1)
		}
	}
}

// advance counts the rows up to a later one, which it takes in hand.
func (c *counter) advance(end int, lanes *Set) {
	for page := range lanes.pages() {
		vector.RaiseLanes(&c.counts[page].Count, c.present[page], int32(end-c.row))
	}
	c.row = end
	within := int32(end - c.chunk*dayfile.ChunkRows)
	for ; within >= dayfile.ChunkRows; within -= dayfile.ChunkRows {
		for flips := c.flips; len(flips) >= 2; flips = flips[2:] {
			c.count(binary.LittleEndian.Uint16(flips), within)
		}
		c.chunk++
		_, c.present, c.flips = c.Chunk(c.chunk)
	}
	flips := c.flips
	for ; len(flips) >= 2 && int32(flips[1]>>1) <= within; flips = flips[2:] {
		c.count(binary.LittleEndian.Uint16(flips), within)
		c.present.Flip(int(flips[0]))
	}
	c.flips = flips
}

// count adds the rows from a flip to some row of its chunk, or beyond, or takes them away.
func (c *counter) count(flip uint16, end int32) {
	lane := uint8(flip)
	c.counts[lane/Lanes].Count[lane%Lanes] += (int32(flip>>7&2) - 1) * (end - int32(flip>>9))
}
