package tile

import (
	"math"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// sweep takes a table's visits from edge to edge, and adds the buckets that they close.
type sweep struct {
	cursor
	move
	at    int // how many rows of the tile in hand are decoded
	used  int // and how many of its changes
	words words

	// queue has the visits from some on. The memory of those before located and fetched has been asked for.
	queue                  []visit
	next, located, fetched int

	edgePhases, times row
	packed            [3]row
	spare             *cursor // for a look back, while a tile is in hand
}

// move is a step from one edge to the next, within a tile.
type move struct {
	masks  []byte
	stride int
	rows   int // how many are decoded
	stat   Stat
	tag    int32 // of the row in hand, for Last
}

// lookAhead is by how many visits a tile's bytes are asked for early, and its place in the block as many again.
const lookAhead = 6

func (s *sweep) add(v visit) { s.queue = append(s.queue, v) }

// forget empties the queue.
func (s *sweep) forget() {
	clear(s.queue)
	s.queue, s.next, s.located, s.fetched = s.queue[:0], 0, 0, 0
}

// run makes visits until only so many are left.
func (s *sweep) run(t *Table, left int) {
	for ; s.next < len(s.queue)-left; s.next++ {
		for ; s.located < min(s.next+2*lookAhead, len(s.queue)); s.located++ {
			s.queue[s.located].locate(t.Stat)
		}
		for ; s.fetched < min(s.next+lookAhead, len(s.queue)); s.fetched++ {
			s.queue[s.fetched].fetch(t.Stat)
		}
		if v := &s.queue[s.next]; v.block == nil {
			s.addWhole(t, v)
		} else {
			s.visit(t, v)
		}
	}
	if s.next == len(s.queue) {
		s.forget()
		s.head, s.block, s.move = nil, nil, move{}
	} else if s.next > 8*lookAhead {
		kept := copy(s.queue, s.queue[s.next:])
		clear(s.queue[kept:])
		s.queue, s.next, s.located, s.fetched = s.queue[:kept], 0, s.located-s.next, s.fetched-s.next
	}
}

// locate asks for what says where a visit's bytes lie.
func (v *visit) locate(stat Stat) {
	h, b := v.head, v.block
	if v.after <= 0 && h.base != byteBases && stat != Count {
		vector.Prefetch(h.base[:])
	}
	if b == nil {
		counts := v.directory[h.count.at:h.sum.at]
		other := [...]*list{Sum: &h.sum, Min: &h.least, Max: &h.greatest, Last: nil}[stat]
		if vector.Prefetch(counts); other != nil {
			vector.Prefetch(v.directory[other.at:][:packedSize(Lanes, other.width)])
		}
		return
	}
	if v.after < 0 {
		vector.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(b)), unsafe.Offsetof(b.tileRoom)))
	}
	first, last := v.tile, v.tile
	if v.mayGoBack(stat) {
		last++
	}
	if v.needsExtremes(stat) {
		first = max(v.after, 0)
	}
	vector.Prefetch(b.tileRoom[first : last+1])
}

// mayGoBack tells whether the visit's one edge is nearer to the next checkpoint, and needs nothing else of the tile.
func (v *visit) mayGoBack(stat Stat) bool {
	return stat <= Sum && v.rows > tileRows/2 && v.end == v.edge+1
}

// needsExtremes tells whether the tiles before that of the visit give theirs to a bucket.
func (v *visit) needsExtremes(stat Stat) bool { return (stat == Min || stat == Max) && v.edge > 0 }

// fetch asks for a visit's bytes.
func (v *visit) fetch(stat Stat) {
	b := v.block
	if b == nil {
		return
	}
	for i := max(v.after, 0); i < v.tile && v.needsExtremes(stat); i++ {
		extremes := b.tiles[i].extremes(stat)
		vector.Prefetch(b.data[extremes.at:][:packedSize(Lanes, extremes.width)])
	}
	if b.inWords() && v.mayGoBack(stat) {
		b.prefetchLastRows(v.tile, v.rows)
	} else {
		b.prefetchRows(v.tile, v.rows)
	}
	for i := 0; i < len(b.jitters) && stat == Last; i++ {
		j := &b.jitters[i]
		last := min(v.tile*tileRows+max(v.rows, 1), v.head.rows) - 1
		vector.Prefetch(b.offsets[int(j.at)+last*offsetSize(j.reach):][:1])
	}
}

func (t *tile) extremes(stat Stat) *list {
	if stat == Min {
		return &t.least
	}
	return &t.greatest
}

// signs has the sign of each statistic's keys.
var signs = [...]int32{Min: -1, Max: 1, Last: 1}

// addWhole adds a block to one bucket, from what the directory says of it.
func (s *sweep) addWhole(t *Table, v *visit) {
	h, stat := v.head, t.Stat
	h.count.widen(&s.bucketCount, v.directory)
	switch {
	case v.countOnly:
		t.Stat = Count
	case stat == Sum:
		h.sum.widen(&s.bucketSum, v.directory)
	case stat == Max:
		h.greatest.widen(&s.key, v.directory)
	case stat == Min:
		h.least.widen(&s.cursor.rows[0], v.directory)
		s.key = row{}
		raiseKeys(&s.key, s.cursor.rows[:1], -1, 0, 0)
	}
	s.emit(t, v, v.edge-1)
	t.Stat = stat
}

// visit closes a bucket at each of a visit's edges.
func (s *sweep) visit(t *Table, v *visit) {
	h, b := v.head, v.block
	if v.after < 0 {
		s.head, s.block, s.stride, s.stat = h, b, b.stride, t.Stat
		if s.lastSum, s.lastCount = (row{}), (row{}); t.Stat > Sum {
			s.key = row{}
		}
	}
	if v.needsExtremes(t.Stat) {
		s.raiseUpTo(v, t.Stat)
	}
	if b.inWords() && v.mayGoBack(t.Stat) {
		s.enterBackwards(v)
	} else {
		s.enter(v, t.Stat)
	}
	slotted, begins := t.slotted(h), h.start+int64(v.tile)*tileRows*h.width
	for e := v.edge; e == v.edge || e < v.end; e++ {
		var rows int // that have a height before the edge
		var offset int32
		if e < v.end {
			since := t.edges[e] - begins
			rows, offset = int(since/h.width), int32(since%h.width)
		}
		if offset == 0 {
			s.moveTo(v.tile, rows, math.MaxInt32)
		} else if s.moveTo(v.tile, rows+1, offset); slotted {
			late := nonzero(&s.rest[0])
			v.columns.addTo(&t.Cut[e].Early, nonzero(&s.heights)&^late)
			v.columns.addTo(&t.Cut[e].Late, late)
		}
		if e > 0 {
			if t.Stat == Last {
				s.findLast(v, e == v.edge)
			}
			s.emit(t, v, e-1)
		}
		if t.Stat > Sum {
			s.key = row{}
		}
	}
}

// restart takes the counts and the sums from a checkpoint.
func (s *sweep) restart(t *tile) {
	if t.count.widen(&s.count, s.block.data); s.stat == Sum {
		t.sum.widen(&s.sum, s.block.data)
	}
}

// enter takes a tile in hand, at its checkpoint.
func (s *sweep) enter(v *visit, stat Stat) {
	b := v.block
	t := &b.tiles[v.tile]
	s.restart(t)
	if s.at, s.rest[0] = 0, (row{}); v.rows > 0 || stat == Last {
		t.row.widen(&s.heights, b.data)
	}
	if s.used, s.masks = int(t.skip), b.data[t.masks:]; v.rows > 0 && b.inWords() {
		s.words.widen(b, t, 0, s.used+changesIn(s.masks, b.stride, v.rows))
	} else if v.rows > 0 {
		s.widenChanges(t, v.rows)
	}
	if stat == Last && v.tile > 0 { // a lane's last reading is mostly in the last row
		raiseKeys(&s.key, unsafe.Slice(&s.heights, 1), 1, tagOf(min(v.tile*tileRows, v.head.rows)-1), 0)
	}
}

// enterBackwards takes a narrow tile in hand at the row of a visit's edge, from the next checkpoint.
func (s *sweep) enterBackwards(v *visit) {
	b, rows := v.block, s.rowsOf(v.tile)
	t, next := &b.tiles[v.tile], &b.tiles[v.tile+1]
	s.restart(next)
	next.row.widen(&s.heights, b.data)
	masks := b.data[t.masks:]
	s.words.widen(b, t, int(t.n)-changesIn(masks[v.rows*b.stride:], b.stride, rows-v.rows), int(t.n))
	s.backwards(b, masks, rows-1, v.rows-1, &s.words, int(t.n))
	s.at = v.rows
}

// tagOf returns what the keys for Last have above the heights of a block's row.
func tagOf(row int) int32 { return int32(uint32(row) << heightBits) }

// moveTo closes a bucket at an offset in the last of so many rows of the tile in hand.
func (s *sweep) moveTo(tile, rows int, offset int32) {
	var step int32
	if s.move.rows, s.tag = rows-s.at, 0; s.stat == Last {
		s.tag, step = tagOf(tile*tileRows+s.at-1), tagOf(1)
	}
	passed := s.rest[:] // and then the edge's row
	switch {
	case s.move.rows == 0:
	case s.block.inWords():
		s.used += s.forwards(s.block, &s.move, s.words[s.used:])
	default:
		passed = s.cursor.rows[:1+s.move.rows]
		passed[0] = s.heights
		expand(passed, s.masks, s.stride, s.changes[s.used:])
		passed[0], s.heights = s.rest[0], passed[s.move.rows]
		s.used += changesIn(s.masks, s.stride, s.move.rows)
	}
	s.pass(passed, s.phasesAt(tile*tileRows+rows-1, offset), offset)
	if last := len(passed) - 1; last > 0 {
		if s.rest[0] = passed[last]; s.stat > Sum {
			raiseKeys(&s.key, passed[:last], signs[s.stat], s.tag, step)
		}
	}
	if s.stat > Sum {
		raiseKeys(&s.key, s.early[:], signs[s.stat], s.tag+int32(s.move.rows)*step, 0)
	}
	s.at, s.masks = rows, s.masks[s.move.rows*s.stride:]
}

// phasesAt returns where the readings of a block's row lie. For a lane that jitters it looks only if an offset is near.
func (s *sweep) phasesAt(r int, offset int32) *row {
	b := s.block
	phases := &b.phases
	for i := range b.jitters {
		if j := &b.jitters[i]; uint32(offset-b.phases[j.lane%Lanes]-1) < uint32(j.reach) {
			if phases == &b.phases {
				s.edgePhases, phases = b.phases, &s.edgePhases
			}
			phases[j.lane%Lanes] += b.offset(j, r)
		}
	}
	return phases
}

// raiseUpTo takes into the keys the rest of the tile in hand, and the whole tiles before that of a visit.
func (s *sweep) raiseUpTo(v *visit, stat Stat) {
	first := max(v.after, 0)
	if v.after >= 0 && s.at > 0 {
		counted := s.lastCount
		s.moveTo(v.after, s.rowsOf(v.after), math.MaxInt32)
		s.lastCount, first = counted, v.after+1
	}
	for i := first; i < v.tile; i++ {
		v.block.tiles[i].extremes(stat).widen(&s.cursor.rows[0], v.block.data)
		raiseKeys(&s.key, s.cursor.rows[:1], signs[stat], 0, 0)
	}
}

// findLast completes the keys of a closed bucket, which may have begun before the tile in hand, and finds their times.
func (s *sweep) findLast(v *visit, beganBefore bool) {
	if beganBefore {
		s.lookBack(v.tile, nonzero(&s.bucketCount)&^nonzero(&s.key)&v.columns.lanes)
	}
	b := s.block
	s.times = b.phases
	for i := range b.jitters {
		j := &b.jitters[i]
		s.times[j.lane%Lanes] += b.offset(j, int(uint32(s.key[j.lane%Lanes])>>heightBits))
	}
}

// lookBack takes into the keys the last reading of some lanes before a tile.
func (s *sweep) lookBack(tile int, lanes uint64) {
	if lanes != 0 && s.spare == nil {
		s.spare = new(cursor)
	}
	c, tiles, data := s.spare, s.block.tiles, s.block.data
	for i := tile - 1; i >= 0 && lanes != 0; i-- {
		tiles[i].count.widen(&c.rows[0], data)
		tiles[i+1].count.widen(&c.rows[1], data)
		if found, rows := lanes&differing(&c.rows[0], &c.rows[1]), s.rowsOf(i); found != 0 {
			c.block, lanes = s.block, lanes&^found
			c.decode(&tiles[i], rows)
			raiseKeys(&s.key, c.rows[1:1+rows], 1, tagOf(i*tileRows), 1<<heightBits)
			c.block = nil
		}
	}
}

// emit adds the bucket that was closed.
func (s *sweep) emit(t *Table, v *visit, bucket int) {
	h, c := v.head, v.columns
	f := figures{counts: &s.bucketCount, heights: &s.bucketSum, scale: h.scale,
		times: &s.times, start: h.start, width: h.width}
	if t.Stat > Sum {
		f.heights = &s.key
	} else if t.Stat == Sum && !t.scaleSums(h, &f, bucket) {
		t.emitExactly(bucket, h, c, &f)
		return
	}
	if c.packed {
		pack(&s.packed[0], f.counts, c.lanes)
		pack(&s.packed[1], f.heights, c.lanes)
		if t.Stat == Last {
			pack(&s.packed[2], f.times, c.lanes)
		}
		f.counts, f.heights, f.times, f.base = &s.packed[0], &s.packed[1], &s.packed[2], c.packBases(h.base)
	}
	lanes := c.shifted(h.lanes)
	for _, shift := range c.shifts {
		t.emit(bucket*t.Stride+shift.by, &f, lanes&shift.lanes)
	}
}

// scaleSums makes room in a table for a closed bucket's sums, and has the figures give them in its units.
// It fails if they are too large for that.
func (t *Table) scaleSums(h *head, f *figures, bucket int) bool {
	rows := (t.edges[bucket+1]-t.edges[bucket])/h.width + 2
	scale, ok := t.Sums.Room(min(h.total, h.largest*float64(rows)), h.places)
	f.factor, f.power = h.factor*scale, 1
	return ok
}

// emitExactly adds the sums of a closed bucket lane by lane, whatever their size.
func (t *Table) emitExactly(bucket int, h *head, c *Columns, f *figures) {
	for lane := range eachLane(h.lanes & c.lanes) {
		at, n := bucket*t.Stride+int(c.of[lane]), int64(f.counts[lane])
		bases := exact.Decimal(int64(h.base[lane]), h.places).Times(n)
		t.Count[at] += float64(n)
		t.Sums.Add(at, bases.Add(exact.Decimal(int64(f.heights[lane]), h.places)).Times(int64(h.factor)))
	}
}
