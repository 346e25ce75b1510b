package level

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// counter counts the readings of a group between any times, and reads none of them. Its presence tells which rows have one,
// and a lane's phase where in the row that lies. Only a time within a lane's jitter needs more. It reuses its memory.
type counter struct {
	*dayfile.Presence
	file *dayfile.Group
	// A lane's readings lie so far into their rows. Those that are surely, and maybe, before some offset.
	earliest, latest [dayfile.MaxLanes]int32
	surely, maybe    tile.Set
	doubted          bool  // those differ
	offset           int32 // 0 until the phases are read

	// The cursor has passed all flips before the rest of a chunk. The readings of a share before a row are then the row
	// times its present lanes, and its sum. Each share is kept one place on, after the lanes that have none.
	chunk       int
	beforeChunk int64 // the readings of all lanes
	rest        []byte
	present     tile.Set
	sums        []int64
	counted     []int64 // of each share, by the last time

	doubts []doubt
	picked []uint16
	lanes  [dayfile.MaxLanes]laneCount
}

// place is a time among a group's rows.
type place struct{ row, offset int32 }

// doubt is a reading that may lie on either side of a time.
type doubt struct {
	lane, time int
	place
}

// flip is a lane that comes or goes.
type flip uint16

func (f flip) lane() uint8 { return uint8(f) }
func (f flip) row() int32  { return int32(f >> 9) }
func (f flip) sign() int32 { return int32(f>>7&2) - 1 } // 1 if it comes

func (c *counter) open(file *dayfile.Group) (err error) {
	c.file, c.offset = file, 0
	c.Presence, err = file.Presence()
	return err
}

func (c *counter) end() int64 { return c.Start + int64(c.Rows)*c.Width }

func (c *counter) placeOf(t int64) place {
	// Rows span a few days at most, so 32 bits do, in which a division is quicker.
	since, width := uint32(min(max(t, c.Start), c.end())-c.Start), uint32(c.Width)
	return place{int32(since / width), int32(since % width)}
}

// compare sets the lanes whose readings lie before an offset, which is not 0.
func (c *counter) compare(offset int32) {
	if c.offset == 0 {
		c.Phases(&c.earliest, &c.latest)
	}
	lanes := (c.file.Entry().Lanes() + vector.Block - 1) &^ (vector.Block - 1)
	vector.Below(c.surely[:], c.latest[:lanes], offset)
	vector.Below(c.maybe[:], c.earliest[:lanes], offset)
	c.offset, c.doubted = offset, c.surely != c.maybe
}

// early returns 1 if the reading that a lane has in the row of a place lies before that, and otherwise 0. Its offset is not 0.
func (c *counter) early(lane int, at place) (int64, error) {
	if c.offset == 0 {
		c.compare(at.offset)
	}
	if uint32(at.offset-c.earliest[lane]-1) >= uint32(c.latest[lane]-c.earliest[lane]) {
		return int64(uint32(c.latest[lane]-at.offset) >> 31), nil
	}
	jitter, err := c.file.Offsets(lane)
	return int64(index(err == nil && int(at.row) < len(jitter) && c.earliest[lane]+jitter[at.row] < at.offset)), err
}

// addTo adds the readings of a group to those of their shares. The times are the panes', from some index on.
func (c *counter) addTo(sums []paneSums, g *view.Group, first int, times []int64) error {
	passed, _ := slices.BinarySearch(times, c.Start+1)
	inside, _ := slices.BinarySearch(times, c.end())
	first, times = first+passed, times[passed:max(inside, passed)]
	c.chunk, c.rest, c.present, c.doubts = -1, nil, tile.Set{}, c.doubts[:0]
	if g.Whole {
		c.addAll(sums[g.Shares[0]].stored, first, times)
		return c.settle(sums, g.Shares)
	}
	c.sums, c.counted = buffers.Sized(c.sums, len(sums)+1), buffers.Sized(c.counted, len(sums))
	for _, m := range g.Members {
		c.sums[m.Share+1], c.counted[m.Share] = 0, 0
	}
	for i := range len(times) + 1 {
		at := place{row: int32(c.Rows)}
		if i < len(times) {
			at = c.placeOf(times[i])
		}
		c.seek(g, at.row)
		var early tile.Set
		if at.offset > 0 {
			c.findEarly(&early, at, first+i)
		}
		for k := range g.Members {
			m := &g.Members[k]
			before := c.sums[m.Share+1] + int64(at.row)*countBoth(&c.present, &m.Lanes) + countBoth(&early, &m.Lanes)
			sums[m.Share].stored[first+i] += before - c.counted[m.Share]
			c.counted[m.Share] = before
		}
	}
	return c.settle(sums, g.Shares)
}

// seek passes the flips up to those of a row.
func (c *counter) seek(g *view.Group, row int32) {
	for c.pass(g.Shares, row); c.chunk < int(row)/dayfile.ChunkRows; c.pass(g.Shares, row) {
		c.chunk++
		_, _, c.rest = c.Chunk(c.chunk)
	}
}

// pass is seek within a chunk.
func (c *counter) pass(shares []int16, row int32) {
	i, rest, sums, origin := 0, c.rest, c.sums, int32(c.chunk*dayfile.ChunkRows)
	for ; i+1 < len(rest); i += 2 {
		f := flip(rest[i]) | flip(rest[i+1])<<8
		if origin+f.row() > row || int(f.lane()) >= len(shares) {
			break
		}
		c.present[f.lane()/tile.Lanes] ^= 1 << (f.lane() % tile.Lanes)
		sums[shares[f.lane()]+1] -= int64(f.sign() * (origin + f.row()))
	}
	c.rest = rest[i:]
}

// addAll is addTo for one share that has all lanes. It adds up only the flips of each time's own chunk. An edge inside a
// slot comes with both ends of that slot, and one look at its row serves all three.
func (c *counter) addAll(stored []int64, first int, times []int64) {
	var counted int64
	stored = stored[first:][:len(times)+1]
	for i := 0; i < len(times); {
		at := c.placeOf(times[i])
		begin := times[i] - int64(at.offset)
		if at.offset == 0 && i+1 < len(times) && times[i+1] < begin+c.Width {
			at.offset = int32(times[i+1] - begin)
		}
		before, early, within := c.countRow(at)
		if times[i] == begin {
			stored[i], counted = stored[i]+before-counted, before
			i++
		}
		if at.offset > 0 {
			if c.doubted {
				c.noteDoubts(new(c.presentIn(at.row)), at, first+i)
			}
			stored[i], counted = stored[i]+before+early-counted, before+early
			i++
		}
		if i < len(times) && times[i] == begin+c.Width {
			stored[i], counted = stored[i]+before+within-counted, before+within
			i++
		}
	}
	stored[len(times)] += c.file.Entry().Readings - counted
}

// countRow returns the readings before the row of a place, those of it that surely lie before the place, and all of it.
func (c *counter) countRow(at place) (before, early, within int64) {
	if chunk := int(at.row) / dayfile.ChunkRows; chunk > c.chunk {
		c.beforeChunk, c.present, c.rest = c.Chunk(chunk)
		c.chunk = chunk
	}
	if at.offset > 0 && at.offset != c.offset {
		c.compare(at.offset)
	}
	row := int(at.row) % dayfile.ChunkRows
	flipped := vector.AddFlips(c.rest, row, (*[4]uint64)(&c.surely))
	within = countBoth(&c.present, &c.present) + int64(flipped.All)
	return c.beforeChunk + int64(row)*within - int64(flipped.Rows), countBoth(&c.present, &c.surely) + int64(flipped.Chosen), within
}

// presentIn returns the lanes that have a reading in a row.
func (c *counter) presentIn(row int32) tile.Set {
	_, present, rest := c.Chunk(int(row) / dayfile.ChunkRows)
	for ; len(rest) >= 2; rest = rest[2:] {
		f := flip(binary.LittleEndian.Uint16(rest))
		if f.row() > row%dayfile.ChunkRows {
			break
		}
		present[f.lane()/tile.Lanes] ^= 1 << (f.lane() % tile.Lanes)
	}
	return present
}

// findEarly sets the present lanes whose readings surely lie before a time, and notes those in doubt.
func (c *counter) findEarly(early *tile.Set, at place, time int) {
	if at.offset != c.offset {
		c.compare(at.offset)
	}
	for k, present := range &c.present {
		early[k] = present & c.surely[k]
	}
	c.noteDoubts(&c.present, at, time)
}

func (c *counter) noteDoubts(present *tile.Set, at place, time int) {
	for k := range present {
		for lanes := present[k] & c.maybe[k] &^ c.surely[k]; lanes != 0; lanes &= lanes - 1 {
			c.doubts = append(c.doubts, doubt{k*tile.Lanes + bits.TrailingZeros64(lanes), time, at})
		}
	}
}

// settle moves the readings in doubt that lie before their times. It decodes each lane's jitter once.
func (c *counter) settle(sums []paneSums, shares []int16) error {
	slices.SortFunc(c.doubts, func(a, b doubt) int { return a.lane - b.lane })
	for _, d := range c.doubts {
		if shares[d.lane] < 0 {
			continue
		}
		early, err := c.early(d.lane, d.place)
		if err != nil {
			return err
		}
		stored := sums[shares[d.lane]].stored[d.time:]
		stored[0], stored[1] = stored[0]+early, stored[1]-early
	}
	return nil
}

// countBoth returns how many lanes are in both of two sets.
func countBoth(a, b *tile.Set) int64 {
	return int64(bits.OnesCount64(a[0]&b[0]) + bits.OnesCount64(a[1]&b[1]) + bits.OnesCount64(a[2]&b[2]) + bits.OnesCount64(a[3]&b[3]))
}

// laneCount counts a lane's readings between two places.
type laneCount struct {
	from, to place
	// It has so many readings in the rows from the one to before the other, and 0 or 1 in the row of each.
	between, atFrom, atTo int32
}

// flip takes in that the lane comes or goes in a row.
func (l *laneCount) flip(row, sign int32) {
	l.between += sign * (l.to.row - min(max(row, l.from.row), l.to.row))
	l.atFrom += sign &^ ((l.from.row - row) >> 31)
	l.atTo += sign &^ ((l.to.row - row) >> 31)
}

// complete adds to the count of each column what it leaves uncounted at one end. For most that lies within one row.
func (c *counter) complete(counts []model.Census, side int, g *view.Group) error {
	var last model.Span
	var from, to place
	var present, long tile.Set
	rows := nowhere // of the long ones
	for lane, share := range g.Shares {
		if share < 0 {
			continue
		}
		n := &counts[g.Columns[lane]]
		if span := n.Uncounted[side]; span != last { // most are alike
			last, from, to = span, c.placeOf(span.From), c.placeOf(max(span.To, span.From))
			if from != to {
				present = c.presentIn(from.row)
			}
		}
		switch {
		case from == to:
		case to.row-from.row > int32(index(to.offset == 0)):
			long.Flip(lane)
			c.lanes[lane].from, c.lanes[lane].to = from, to
			widen(&rows, model.Span{From: int64(from.row), To: int64(to.row) + 1})
		case present.Has(lane):
			if err := c.addCount(&n.Stored, lane, &laneCount{from: from, to: to, between: to.row - from.row, atFrom: 1, atTo: 1}); err != nil {
				return err
			}
		}
	}
	if !rows.Empty() {
		c.follow(&long, rows)
	}
	for lane := range long.All {
		if err := c.addCount(&counts[g.Columns[lane]].Stored, lane, &c.lanes[lane]); err != nil {
			return err
		}
	}
	return nil
}

// follow counts some lanes, whose places lie in some rows.
func (c *counter) follow(lanes *tile.Set, rows model.Span) {
	first := int(rows.From) / dayfile.ChunkRows
	_, c.present, _ = c.Chunk(first)
	for lane := range lanes.All {
		l, present := &c.lanes[lane], int32(index(c.present.Has(lane)))
		l.between, l.atFrom, l.atTo = present*(l.to.row-l.from.row), present, present
	}
	for chunk := first; chunk*dayfile.ChunkRows < int(rows.To); chunk++ {
		_, _, flips := c.Chunk(chunk)
		c.picked = vector.AppendOfLanes(c.picked[:0], flips, (*[4]uint64)(lanes))
		for _, picked := range c.picked {
			f := flip(picked)
			c.lanes[f.lane()].flip(int32(chunk*dayfile.ChunkRows)+f.row(), f.sign())
		}
	}
}

// addCount adds that of a lane to a number.
func (c *counter) addCount(n *int64, lane int, l *laneCount) (err error) {
	var before, within int64
	if l.atFrom != 0 && l.from.offset != 0 {
		before, err = c.early(lane, l.from)
	}
	if l.atTo != 0 && l.to.offset != 0 && err == nil {
		within, err = c.early(lane, l.to)
	}
	*n += int64(l.between) - before + within
	return err
}
