package totals

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// The holes of a relayed source are mostly tails that lie apart, its silences. What they may hide does not add up slot by
// slot, since an interval hides one reading however many of them touch it. But it takes only a few steps for each, so a record
// lists them lane by lane, and no timeline is read. This file is [model.Amendments.Counts] for that case, in slots.

// silence is the slots of a day that a lane has in one tail.
type silence struct {
	from, to uint16
	lane     uint8
}

// slots is those from one to before another.
type slots struct{ from, to int32 }

// listSilences gives a record the time that each lane has in the holed pieces of intricate lanes.
func (d *draft) listSilences(r *record) {
	var ends [tile.MaxColumns + 1]uint32 // of each rank's, once they are placed
	for _, p := range r.pieces {
		if p.kind() > isHeld {
			ends[int(p.rank())+1]++
		}
	}
	for rank := range r.laneOf {
		ends[rank+1] += ends[rank]
	}
	d.silences = buffers.Sized(d.silences, int(ends[len(r.laneOf)]))
	all := d.silences
	for h := range dayHours {
		for _, p := range r.piecesOf(h) {
			if p.kind() <= isHeld {
				continue
			}
			at := ends[p.rank()]
			all[at] = silence{uint16(h*d.hourSlots + p.from()), uint16(h*d.hourSlots + p.to()), r.laneOf[p.rank()]}
			ends[p.rank()]++
		}
	}
	for i := 1; i < len(all); i++ { // only a patch leaves an hour's pieces out of order
		for j := i; j > 0 && all[j].lane == all[j-1].lane && all[j].from < all[j-1].from; j-- {
			all[j], all[j-1] = all[j-1], all[j]
		}
	}
	joined := all[:0]
	for _, s := range all {
		last := len(joined) - 1
		if last >= 0 && joined[last].lane == s.lane && joined[last].to == s.from {
			joined[last].to = s.to
		} else {
			joined = append(joined, s)
		}
	}
	r.silences = slices.Clone(joined)
}

// windows has the slots whose holes count in each bucket of a grid, for one pace and reach. They are counted from a midnight.
type windows struct {
	pace
	grid          model.Grid
	origin, reach int64
	buckets       []slots
	whole         slots
	// plain has, for each bucket, the slots of its window that the next has not. It ends with one that has none.
	plain []slots
	// A slot times perRow, shifted down by 32 bits, is its row. The first bucket whose window ends after a slot is about the slot
	// times perBucket, plus lead.
	perRow          uint64
	perBucket, lead float64
}

func (w *windows) reset(p pace, grid *model.Grid, reach int64) {
	if w.pace == p && w.grid == *grid && w.reach == reach {
		return
	}
	w.pace, w.grid, w.reach, w.origin = p, *grid, reach, model.Floor(grid.From-reach, model.Day)
	slotsOf := func(bucket model.Span) slots {
		return slots{int32((bucket.From - reach - w.origin) / p.period), int32((bucket.To - w.origin + p.period - 1) / p.period)}
	}
	w.buckets, w.whole = w.buckets[:0], slotsOf(grid.Span)
	for i := range grid.Buckets {
		w.buckets = append(w.buckets, slotsOf(grid.Bucket(i)))
	}
	rowSlots := uint64(p.width / p.period)
	w.plain = w.plain[:0]
	for i, own := range w.buckets {
		if i+1 < len(w.buckets) {
			own.to = min(own.to, w.buckets[i+1].from)
		}
		w.plain = append(w.plain, own)
	}
	w.plain = append(w.plain, slots{})
	w.perRow, w.perBucket = (1<<32+rowSlots-1)/rowSlots, float64(p.period)/float64(grid.Step)
	w.lead = float64(w.origin-grid.From-grid.Width)/float64(grid.Step) + 0.999
}

// hide returns the slots that a silence has in a window, and the rows there that no earlier silence has touched. The last of
// those ended at some slot. A reading may be taken a slot before its row.
func (w *windows) hide(s, window slots, ended int32) (touched, rows int32) {
	row := func(slot int32) int32 { return int32(uint64(uint32(slot)) * w.perRow >> 32) }
	from, to := max(s.from, window.from), min(s.to, window.to)
	first := row(from)
	if ended > window.from {
		first = max(first, row(ended)+1)
	}
	if from >= to {
		return 0, 0
	} else if w.width == w.period {
		return to - from, to - from
	}
	return to - from, row(to) + 1 - first
}

// silent is what a lane's silences hide in a window: the lesser of their slots and their rows.
type silent struct {
	ended, touched, rows, tails int32
	buckets                     int32 // in which the lane counts
}

func (n *silent) add(w *windows, s, window slots) {
	touched, rows := w.hide(s, window, n.ended)
	n.tails += min(touched, max(s.from-n.ended, window.from+1-n.ended, 0), 1) // one that goes on over midnight has been counted
	n.touched, n.rows, n.ended = n.touched+touched, n.rows+rows, s.to
}

// countSilences gives the silent lanes of the open sheaf their counts, and adds up their rows in each bucket for addSilences.
func (w *Worker) countSilences(q *Question) {
	roster, win := w.sheaf.Roster, &w.windows
	win.reset(roster.pace, &q.Grid, roster.reach)
	clear(w.silences[:len(roster.sources)])
	for lane := range w.silent.All {
		end := q.Buckets
		if roster.until[lane] < q.To {
			_, end = q.Overlapping(model.Span{To: roster.until[lane]})
		}
		w.silences[lane].buckets = int32(end)
	}
	w.hidden, w.odd = zeroed(w.hidden, q.Buckets), w.odd[:0]
	for day, r := range w.state.reached {
		if day+1 < len(w.state.reached) && w.state.reached[day+1] != nil {
			vector.Prefetch(w.state.reached[day+1].silences)
		}
		if r != nil {
			w.countDay(r.silences, int32(day*dayHours*win.hourSlots()))
		}
	}
	for lane := range w.silent.All {
		n := &w.silences[lane]
		if q.Reports && roster.until[lane] > q.From {
			w.counts[lane].Counts = model.Counts{InTail: int64(min(n.touched, n.rows)), Tails: int64(n.tails)}
		}
	}
}

// countDay does that for the silences of a day, which begins at some slot of the windows. Most of them lie well inside one
// window and apart from the lane's last, and so hide all their rows.
func (w *Worker) countDay(silences []silence, origin int32) {
	win := &w.windows
	plain, hidden, perRow := win.plain, w.hidden, win.perRow
	rowSlots := int32(win.width / win.period)
	for _, s := range silences {
		n, from, to := &w.silences[s.lane], origin+int32(s.from), origin+int32(s.to)
		b := min(max(int(float64(from)*win.perBucket+win.lead), 0), len(plain)-1)
		rows := min(int32(uint64(uint32(to))*perRow>>32)+1-int32(uint64(uint32(from))*perRow>>32), to-from+min(rowSlots-1, 1))
		if (from-plain[b].from)|(plain[b].to-to)|(from-rowSlots-n.ended)|(to-from-rows)|(n.buckets-1-int32(b)) < 0 {
			w.countSilence(s.lane, slots{from, to}, b)
			continue
		}
		hidden[b] += int64(rows)
		n.ended, n.touched, n.rows, n.tails = to, n.touched+to-from, n.rows+rows, n.tails+1
	}
}

// countSilence counts any silence of a lane, given a bucket that is no later than the first that it touches.
func (w *Worker) countSilence(lane uint8, own slots, b int) {
	win, n := &w.windows, &w.silences[lane]
	for windows := win.buckets[:n.buckets]; b < len(windows) && windows[b].from < own.to; b++ {
		touched, rows := win.hide(own, windows[b], n.ended)
		w.hidden[b] += int64(rows)
		if rows > touched {
			w.odd = append(w.odd, b<<8|int(lane))
		}
	}
	n.add(win, own, win.whole)
}

// addSilences adds what the silent lanes of the open sheaf may hide to a row. Their rows add up, but for the few buckets
// in which a silence touches more rows than slots.
func (w *Worker) addSilences(row *model.LevelRow) {
	slices.Sort(w.odd)
	for _, odd := range slices.Compact(w.odd) {
		n := w.silenceIn(uint8(odd), w.windows.buckets[odd>>8])
		w.hidden[odd>>8] -= int64(max(n.rows-n.touched, 0))
	}
	for b, hidden := range w.hidden {
		row.Cells[b].Missing, row.Cells[b].InTail = row.Cells[b].Missing+hidden, row.Cells[b].InTail+hidden
	}
}

// silenceIn adds up the silences of one lane in a window.
func (w *Worker) silenceIn(lane uint8, window slots) (n silent) {
	daySlots := int32(dayHours * w.windows.hourSlots())
	for day := window.from / daySlots; day*daySlots < window.to; day++ {
		r := w.state.reached[day]
		if r == nil {
			continue
		}
		at, _ := slices.BinarySearchFunc(r.silences, lane, func(s silence, lane uint8) int { return int(s.lane) - int(lane) })
		for ; at < len(r.silences) && r.silences[at].lane == lane; at++ {
			n.add(&w.windows, slots{day*daySlots + int32(r.silences[at].from), day*daySlots + int32(r.silences[at].to)}, window)
		}
	}
	return n
}
