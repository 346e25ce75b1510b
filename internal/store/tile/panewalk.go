package tile

import (
	"math/bits"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// paneWalk takes blocks of rows from cut to cut. It spreads no change to its lane. A group's heights before a
// row are those at the tile's checkpoint, and follow from there by the sums of its lanes' changes. Its number
// of readings, and their bases, follow from where its lanes come and go.
type paneWalk struct {
	cursor
	// queue has the visits from some on. The memory of those before fetched has been asked for.
	queue         []paneVisit
	next, fetched int

	// Of the block in hand. A lane's readings before a row are its shift, plus that row if it is present.
	present uint64
	shifts  row
	flips   []flip // that are not passed
	// sums has those of each member, and one more for the lanes that are not wanted.
	sums [Lanes + 1]runningSums
	// Of the tile in hand, for each member: its heights before some row, those of the row before, and their changes.
	tile, at      int
	heights, last [Lanes]int64
	steps         [Lanes][tileRows]float64
}

// paneVisit is a block, and the first cut after the slot of its first reading.
type paneVisit struct {
	head *head
	*grouping
	// block is nil for one that lies within a pane, which is added from the bytes of its directory.
	block     *Block
	directory []byte
	cut       int
}

// runningSums has what a member's readings before a row follow from. Bases that are not large leave room for
// their sums in 63 bits.
type runningSums struct {
	shift                int64 // of its lanes together
	bases, baseShift     int64 // the sum of the bases of those that are present, and of each shift times its base
	lastCount, lastTotal int64 // at the cut before
}

// blocksAhead is by how many blocks their bytes are asked for early, and what says where those lie as many again.
const blocksAhead = 2

func (w *paneWalk) forget() {
	clear(w.queue)
	w.queue, w.next, w.fetched, w.head, w.block, w.flips = w.queue[:0], 0, 0, nil, nil, nil
}

func (w *paneWalk) add(s *Panes, v paneVisit) {
	w.queue = append(w.queue, v)
	h, b := v.head, v.block
	if h.base != byteBases && s.summed {
		vector.Prefetch(h.base[:])
	}
	if b == nil {
		vector.Prefetch(v.directory[h.count.at:h.least.at])
		return
	}
	vector.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(b)), unsafe.Offsetof(b.tileRoom)))
	if s.summed {
		s.eachCutTile(&v, func(tile, _ int) { vector.Prefetch(b.tileRoom[tile:][:1]) })
	}
}

// eachCutTile visits the tiles that a block's cuts need, and the number of rows that they need of each.
func (s *Panes) eachCutTile(v *paneVisit, visit func(tile, rows int)) {
	for cut, end := v.cut, (v.head.rows+tileRows-1)/tileRows; cut < len(s.cuts); {
		tile, rows, next := s.cutTile(v.head, cut)
		if visit(tile, rows); tile == end {
			return
		}
		cut = next
	}
}

// cutTile returns the tile that has a cut, how many of its rows lie before its last cut, and the first cut after
// it. A cut at or past the block's end has the last checkpoint.
func (s *Panes) cutTile(h *head, cut int) (tile, rows, next int) {
	origin := h.start / s.period
	if s.cuts[cut]-origin >= int64(h.rows) {
		return (h.rows + tileRows - 1) / tileRows, 0, cut + 1
	}
	tile = int(s.cuts[cut]-origin) / tileRows
	end := origin + int64(min((tile+1)*tileRows, h.rows))
	for next = cut + 1; next < len(s.cuts) && s.cuts[next] < end; {
		next++
	}
	return tile, int(s.cuts[next-1]-origin) - tile*tileRows, next
}

// run makes visits until only so many are left.
func (w *paneWalk) run(s *Panes, left int) {
	for ; w.next < len(w.queue)-left; w.next++ {
		for ; w.fetched < min(w.next+blocksAhead, len(w.queue)); w.fetched++ {
			if v := &w.queue[w.fetched]; v.block != nil {
				if vector.Prefetch(v.block.flips); s.summed {
					s.eachCutTile(v, v.block.prefetchRows)
				}
			}
		}
		v := &w.queue[w.next]
		if clear(w.sums[:len(v.members)]); v.block == nil {
			w.addWhole(s, v)
		} else {
			w.addRows(s, v)
		}
	}
	if w.next == len(w.queue) {
		w.forget()
	}
}

// addWhole adds a block to one pane, from what the directory says of it.
func (w *paneWalk) addWhole(s *Panes, v *paneVisit) {
	h, counts, heights := v.head, &w.rows[0], &w.rows[1]
	h.count.widen(counts, v.directory)
	h.sum.widen(heights, v.directory)
	for i := range v.members {
		var count, total int64
		for lanes := v.members[i].lanes & h.lanes; lanes != 0; lanes &= lanes - 1 {
			lane := bits.TrailingZeros64(lanes) % Lanes
			n := int64(counts[lane])
			count, total = count+n, total+int64(heights[lane])+n*int64(h.base[lane])
			s.Stored[v.of[lane]] += n
		}
		s.addToPane(v, i, v.cut, count, total)
	}
}

// addToPane adds readings of a block's member to the pane before a cut, given the sum of their heights and bases.
func (s *Panes) addToPane(v *paneVisit, member, cut int, count, total int64) {
	out := &s.out[v.members[member].group]
	if out.Stored[cut] += count; s.summed {
		out.Sums[cut-1] = out.Sums[cut-1].Add(exact.Decimal(total, v.head.places).Times(int64(v.head.factor)))
	}
}

// addRows adds a block whose rows are the slots.
func (w *paneWalk) addRows(s *Panes, v *paneVisit) {
	h, origin := v.head, v.head.start/s.period
	w.head, w.block, w.flips, w.present, w.tile, w.shifts = h, v.block, v.block.flips, 0, -1, row{}
	e, r := s.edgeFrom(h.first/s.period), 0
	for cut := v.cut; cut < len(s.cuts) && r < h.rows; cut++ {
		r = int(min(s.cuts[cut]-origin, int64(h.rows)))
		if w.passFlips(v, r, s.summed && h.base != byteBases); s.summed {
			w.passHeights(s, v, cut, r)
		}
		for i := range v.members {
			m := &w.sums[i]
			count := m.shift + int64(r*bits.OnesCount64(w.present&v.members[i].lanes))
			total := w.heights[i] + m.baseShift + int64(r)*m.bases
			if h.base == byteBases {
				total += count * int64(byteBases[0])
			}
			if cut > 0 {
				s.addToPane(v, i, cut, count-m.lastCount, total-m.lastTotal)
			}
			m.lastCount, m.lastTotal = count, total
		}
		if cut == 0 { // the readings so far lie before the span
			w.addStored(s, v, r, -1)
		}
		for ; e < len(s.edges) && s.edges[e].Slot < origin+int64(r); e++ {
			w.addEarly(s, v, e, r-1)
		}
	}
	w.addStored(s, v, r, 1)
}

// addStored adds to each column's count, or takes away, its readings before a row.
func (w *paneWalk) addStored(s *Panes, v *paneVisit, end int, sign int64) {
	for lanes := v.wanted; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) % Lanes
		s.Stored[v.of[lane]] += sign * int64(w.shifts[lane]+int32(end)*int32(w.present>>lane&1))
	}
}

// passFlips passes those before a row. Where all bases are the same, they need no sums.
func (w *paneWalk) passFlips(v *paneVisit, end int, withBases bool) {
	present, n := w.present, 0
	for _, f := range w.flips {
		if int(f) >= end*Lanes {
			break
		}
		lane := f.lane()
		goes := 2*int32(present>>lane&1) - 1
		present, n = present^1<<lane, n+1
		if w.shifts[lane] += goes * int32(f.row()); withBases {
			m, base := &w.sums[v.memberOf[lane]], int64(goes)*int64(v.head.base[lane])
			m.bases, m.baseShift = m.bases-base, m.baseShift+base*int64(f.row())
		}
	}
	w.flips, w.present = w.flips[n:], present
	for i := 0; i < len(v.members) && n > 0; i++ {
		w.sums[i].shift = v.members[i].sum(&w.shifts)
	}
}

// passHeights sets each member's heights to those before the row of a cut.
func (w *paneWalk) passHeights(s *Panes, v *paneVisit, cut, end int) {
	if b := v.block; w.tile < 0 || end >= min((w.tile+1)*tileRows, v.head.rows) {
		tile, rows, _ := s.cutTile(v.head, cut)
		t := &b.tiles[tile]
		w.tile, w.at = tile, 0
		if v.sumList(w.heights[:], &t.sum, b.data, &w.rows[0]); rows == 0 {
			return
		}
		v.sumList(w.last[:], &t.row, b.data, &w.rows[0])
		changes, masks := w.widenChanges(t, rows)
		for i := range v.members {
			sumChanges(w.steps[i][:rows], masks, b.stride, changes, v.members[i].lanes)
		}
	}
	for i := range v.members {
		heights, last := w.heights[i], w.last[i]
		for _, step := range w.steps[i][w.at : end%tileRows] {
			last += int64(step)
			heights += last
		}
		w.heights[i], w.last[i] = heights, last
	}
	w.at = end % tileRows
}

// addEarly counts the readings that lie before an edge in its row, which is the last that was passed.
func (w *paneWalk) addEarly(s *Panes, v *paneVisit, e, row int) {
	b, offset := v.block, int32(s.edges[e].Offset)
	var before [1]uint64
	vector.Below(before[:], b.phases[:], offset)
	for i := range b.jitters {
		j := &b.jitters[i]
		phase := b.phases[j.lane%Lanes]
		if uint32(offset-phase-1) < uint32(j.reach) && phase+b.offset(j, row) >= offset {
			before[0] &^= 1 << (j.lane % Lanes)
		}
	}
	for i := range v.members {
		m := &v.members[i]
		s.out[m.group].Early[e] += int64(bits.OnesCount64(w.present & before[0] & m.lanes))
	}
	var outside uint64
	switch s.edges[e].Slot*s.period + s.edges[e].Offset {
	case s.span.From:
		outside = before[0]
	case s.span.To:
		outside = ^before[0]
	}
	for lane := range eachLane(outside & w.present & v.wanted) {
		s.Stored[v.of[lane]]--
	}
}
