package totals

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Count is what a source has and may lack in a question's range.
type Count struct {
	Stored int64
	model.Counts
}

// counter works out the counts of lanes from their records. It reuses its memory.
type counter struct {
	counts [tile.MaxColumns]Count // by lane
	// byRank adds up the [dayCounts] of records that have the same lanes, over so many slots. cut has the slots of full
	// gaps that lie only partly in the range.
	byRank []int32
	cut    [tile.MaxColumns]int32
	slots  int64
	of     *cast
	// ends has the readings that may lie on either side of the range's beginning, and of its end.
	ends []doubt
}

// count sets the counts of some lanes, but for what the ends leave in doubt, and for the holes that their pieces do not count.
func (c *counter) count(p pace, lanes Lanes, st *state, span model.Span) {
	records, bundles := st.records, st.bundlesOfRecords()
	for _, r := range [...]*record{records[0], records[len(records)-1]} {
		if r != nil {
			vector.Prefetch(r.laneOf)
		}
		if r != nil && (span.From%p.width != 0 || span.To%p.width != 0) {
			vector.Prefetch(r.earliest)
			vector.Prefetch(r.latest)
		}
	}
	for lane := range lanes.All {
		c.counts[lane] = Count{}
	}
	c.ends = c.ends[:0]
	slots, rows := span.Whole(p.period), model.Span{From: model.Floor(span.From, p.width), To: model.Floor(span.To, p.width)}
	daySlots := model.Day / p.period
	for i := 0; i < len(records); i++ {
		r := records[i]
		if r == nil {
			continue
		}
		// A bundle that follows a record lies wholly in the range.
		if bundles[i] != nil && c.of != nil && c.of.lanes == bundles[i].lanes && bundles[i].summed(p).counts != nil {
			vector.AddCounts(c.byRank, bundles[i].summed(p).counts)
			c.slots, i = c.slots+bundleDays*daySlots, i+bundleDays-1
			continue
		}
		if c.of == nil || c.of != r.cast && c.of.lanes != r.lanes {
			c.flush(p)
			c.of, c.byRank = r.cast, zeroed(c.byRank, len(r.counts))
		}
		day := r.day()
		if span.From < day.From && day.To < span.To { // as most days of a long range are
			c.slots += daySlots
			vector.AddCounts(c.byRank, r.counts)
			continue
		}
		c.slots += rows.Intersect(day).Length() / p.period
		own, ownRows := slots.Intersect(day), rows.Intersect(day)
		if own.Length() <= model.Day/2 {
			c.addPieces(p, r, own, ownRows, 1)
		} else { // the day, less the rest
			vector.AddCounts(c.byRank, r.counts)
			c.addPieces(p, r, model.Span{From: day.From, To: own.From}, model.Span{From: day.From, To: ownRows.From}, -1)
			c.addPieces(p, r, model.Span{From: own.To, To: day.To}, model.Span{From: ownRows.To, To: day.To}, -1)
		}
		if day.Contains(span.From) {
			c.addEnd(p, r, span, 0)
		}
		if day.Contains(span.To) {
			c.addEnd(p, r, span, 1)
		}
	}
	c.flush(p)
	c.ends = slices.DeleteFunc(c.ends, func(d doubt) bool { return !lanes.Has(d.lane) })
}

// addPieces adds the holes of some slots, and the unread slots of some rows. Both lie in a record's day. With a sign of -1
// it takes them away.
func (c *counter) addPieces(p pace, r *record, slots, rows model.Span, sign int32) {
	if slots.Empty() && rows.Empty() {
		return
	}
	slotOf := func(t int64) int { return int((t - r.midnight) / p.period) }
	hourSlots, stride := p.hourSlots(), len(r.earliest)
	from, to, firstRow, endRow := slotOf(slots.From), slotOf(slots.To), slotOf(rows.From), slotOf(rows.To)
	for h := min(from, firstRow) / hourSlots; h*hourSlots < max(to, endRow); h++ {
		at, whole := h*hourSlots, min(to, endRow)/hourSlots
		if at >= max(from, firstRow) && h < whole {
			c.addWhole(r.pieces[r.hours[h].pieces:r.hours[whole].pieces], stride, sign)
			h = whole - 1
			continue
		}
		for _, piece := range r.piecesOf(h) {
			k, rank, begin, end := int(piece.kind()), int(piece.rank()), at+piece.from(), at+piece.to()
			if piece.kind().lacksReading() {
				c.byRank[unreadSlots*stride+rank] += sign * int32(max(min(end, endRow)-max(begin, firstRow), 0))
			}
			if piece.kind() <= beginsTail {
				c.byRank[(gapSlots+k/2)*stride+rank] += sign * int32(max(min(end, to)-max(begin, from), 0))
				if uint(begin-from) < uint(to-from) {
					c.byRank[(gapsBegun+k/2)*stride+rank] += sign * int32(k%2)
				}
			}
		}
	}
}

// addWhole is addPieces for all the slots of some pieces.
func (c *counter) addWhole(pieces []piece, stride int, sign int32) {
	byRank := c.byRank
	for _, p := range pieces {
		k, rank, slots := int(p.kind()), int(p.rank()), sign*int32(p.to()-p.from())
		if p.kind().lacksReading() {
			byRank[unreadSlots*stride+rank] += slots
		}
		if p.kind() <= beginsTail {
			at := k/2*stride + rank
			byRank[gapSlots*stride+at] += slots
			byRank[gapsBegun*stride+at] += sign & -int32(k%2)
		}
	}
}

// addEnd takes in what covers the beginning of a span, or with side 1 its end.
func (c *counter) addEnd(p pace, r *record, span model.Span, side int) {
	at := [...]int64{span.From, span.To}[side]
	since, hourSlots := int((at-r.midnight)/p.period), p.hourSlots()
	slot := since % hourSlots
	cuts := at%p.period != 0 && (side == 0 || span.From <= model.Floor(at, p.period))
	var unread Lanes
	for _, piece := range r.piecesOf(since / hourSlots) {
		if slot < piece.from() || slot >= piece.to() || !piece.kind().lacksReading() {
			continue
		}
		k, rank := int(piece.kind()), int(piece.rank())
		include(&unread, rank)
		if side == 0 && piece.kind() <= beginsTail && (k%2 == 0 || piece.from() < slot) {
			c.byRank[(gapsBegun+k/2)*len(r.earliest)+rank]++
		}
		if cuts && piece.kind() <= beginsGap {
			c.cut[rank]++
		}
	}
	if at%p.width == 0 {
		return
	}
	var sets phaseSets
	sets.set(r.cast, nil, int32(at%p.width))
	early, doubted := without(sets.surely, unread), without(sets.doubted, unread)
	for rank := range early.All {
		c.counts[r.laneOf[rank]].Stored += int64(2*side - 1)
	}
	for rank := range doubted.All {
		c.ends = append(c.ends, doubt{int(r.laneOf[rank]), side})
	}
}

// flush moves what has been added up by rank to the lanes.
func (c *counter) flush(p pace) {
	if c.of == nil {
		return
	}
	stride, rowSlots := len(c.of.earliest), int32(p.width/p.period)
	row := func(k int) []int32 { return c.byRank[k*stride:][:len(c.of.laneOf)] }
	unread, inGaps, inTails, gaps, tails := row(unreadSlots), row(gapSlots), row(tailSlots), row(gapsBegun), row(tailsBegun)
	for rank, lane := range c.of.laneOf {
		n, present := &c.counts[lane], int32(c.slots)-unread[rank]
		if rowSlots > 1 {
			present /= rowSlots
		}
		n.Stored += int64(present)
		n.InGaps, n.InTail, n.AtLeast = n.InGaps+int64(inGaps[rank]), n.InTail+int64(inTails[rank]), n.AtLeast+int64(inGaps[rank]-c.cut[rank])
		n.Gaps, n.Tails = n.Gaps+int64(gaps[rank]), n.Tails+int64(tails[rank])
	}
	clear(c.cut[:stride])
	c.of, c.slots = nil, 0
}

// settleDoubts calls early for each of some readings that lies before the time of its edge. The store tells that, and any
// snapshot will do that is no older than the records.
func (w *Worker) settleDoubts(shard view.Shard, roster *Roster, doubts []doubt, timeOf func(edge int) int64, early func(doubt)) error {
	var lanes Lanes
	span := model.Span{From: model.Forever}
	for _, d := range doubts {
		include(&lanes, d.lane)
		span = model.Span{From: min(span.From, model.Floor(timeOf(d.edge), roster.width)), To: max(span.To, timeOf(d.edge))}
	}
	if len(doubts) == 0 {
		return nil
	}
	s := &w.snapshot
	err := s.open(shard, roster, lanes, span)
	if err != nil {
		return err
	}
	defer s.close()
	slices.SortFunc(doubts, func(a, b doubt) int { return cmp.Or(a.lane-b.lane, a.edge-b.edge) })
	for len(doubts) > 0 {
		// The store decodes the times of a lane by the day.
		n, end := 0, model.Floor(timeOf(doubts[0].edge), model.Day)+model.Day
		for w.edges = w.edges[:0]; n < len(doubts) && doubts[n].lane == doubts[0].lane && timeOf(doubts[n].edge) < end; n++ {
			at := timeOf(doubts[n].edge)
			if n == 0 || model.Floor(at, roster.width) > w.edges[len(w.edges)-1] {
				w.edges = append(w.edges, model.Floor(at, roster.width))
			}
			w.edges = append(w.edges, at)
		}
		i := int(s.indexOf[doubts[0].lane])
		err := s.Fold(&w.table, i, i+1, w.edges, tile.Count)
		if err != nil {
			return err
		}
		var inRow float64
		for bucket, from := range w.edges[:len(w.edges)-1] {
			inRow += w.table.Count[bucket*w.table.Stride]
			if from%roster.width == 0 {
				inRow = w.table.Count[bucket*w.table.Stride]
			}
			if w.edges[bucket+1]%roster.width == 0 {
				continue
			}
			if inRow > 0 {
				early(doubts[0])
			}
			doubts = doubts[1:]
		}
	}
	return nil
}
