package totals

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// The holes of a relayed source are mostly tails that lie apart, its silences. What they may hide does not add up slot by
// slot, since an interval hides one reading however many of them touch it. But it takes only a few steps for each, so a record
// lists them lane by lane, and no timeline is read. This file is [model.Amendments.Counts] for that case, in slots.

// silence is the slots from one to before another.
type silence[T uint16 | int32] struct{ from, to T }

// listSilences gives a record the time that each rank has in the holed pieces of intricate lanes.
func (d *draft) listSilences(r *record) {
	var ends [len(Lanes{})*64 + 1]uint32
	for _, p := range r.pieces {
		if p.kind() > isHeld {
			ends[int(p.rank())+1]++
		}
	}
	for rank := range r.laneOf {
		ends[rank+1] += ends[rank]
	}
	r.silences, r.firstSilence = nil, nil
	if ends[len(r.laneOf)] == 0 {
		return
	}
	d.silences = buffers.Sized(d.silences, int(ends[len(r.laneOf)]))
	all := d.silences
	for h := range dayHours {
		for _, p := range r.piecesOf(h) {
			if p.kind() > isHeld {
				all[ends[p.rank()]] = silence[uint16]{uint16(h*d.hourSlots + p.from()), uint16(h*d.hourSlots + p.to())}
				ends[p.rank()]++
			}
		}
	}
	joined, begin := all[:0], uint32(0)
	r.firstSilence = make([]uint32, len(r.laneOf)+1)
	for rank, end := range ends[:len(r.laneOf)] {
		own, first := all[begin:end], len(joined)
		for i := 1; i < len(own); i++ { // only a patch leaves an hour's pieces out of order
			for j := i; j > 0 && own[j].from < own[j-1].from; j-- {
				own[j], own[j-1] = own[j-1], own[j]
			}
		}
		for _, s := range own {
			joined = appendSilence(joined, first, s)
		}
		r.firstSilence[rank+1], begin = uint32(len(joined)), end
	}
	r.silences = append(make([]silence[uint16], 0, len(joined)), joined...)
}

// appendSilence appends to a list, or lengthens its last, unless that lies before some index.
func appendSilence[T uint16 | int32](list []silence[T], first int, s silence[T]) []silence[T] {
	if len(list) > first && list[len(list)-1].to == s.from {
		list[len(list)-1].to = s.to
		return list
	}
	return append(list, s)
}

// windows has the slots whose holes count in each bucket of a grid, for one pace and reach. They are counted from a midnight.
type windows struct {
	pace
	grid          model.Grid
	origin, reach int64
	buckets       []silence[int32]
	whole         silence[int32]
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
	slotsOf := func(bucket model.Span) silence[int32] {
		return silence[int32]{int32((bucket.From - reach - w.origin) / p.period), int32((bucket.To - w.origin + p.period - 1) / p.period)}
	}
	w.buckets, w.whole = w.buckets[:0], slotsOf(grid.Span)
	for i := range grid.Buckets {
		w.buckets = append(w.buckets, slotsOf(grid.Bucket(i)))
	}
	rowSlots := uint64(p.width / p.period)
	w.perRow, w.perBucket = (1<<32+rowSlots-1)/rowSlots, float64(p.period)/float64(grid.Step)
	w.lead = float64(w.origin-grid.From-grid.Width)/float64(grid.Step) + 0.999
}

// hide returns how many of some silences touch a window, and the most readings that they may hide there.
func (w *windows) hide(silences []silence[int32], window silence[int32]) (tails, hidden int32) {
	var slots, next int32
	for _, s := range silences {
		if s.from >= window.to {
			break
		}
		from, to := max(s.from, window.from), min(s.to, window.to)
		if from < to {
			end := int32(uint64(to)*w.perRow>>32) + 1 // a reading may be taken a slot early
			hidden, next = hidden+end-max(int32(uint64(from)*w.perRow>>32), next), end
			slots, tails = slots+to-from, tails+1
		}
	}
	if w.width == w.period {
		return tails, slots
	}
	return tails, min(hidden, slots)
}

// addTo adds what a lane's silences may hide to some cells, which are the first of the grid's.
func (w *windows) addTo(cells []model.LevelCell, silences []silence[int32]) {
	buckets, b := w.buckets[:len(cells)], 0
	for i, s := range silences {
		for b = max(b, int(float64(s.from)*w.perBucket+w.lead)); b < len(buckets) && buckets[b].from < s.to; b++ {
			if buckets[b].to > s.from {
				_, hidden := w.hide(silences[i:], buckets[b])
				cells[b].Missing, cells[b].InTail = cells[b].Missing+int64(hidden), cells[b].InTail+int64(hidden)
			}
		}
	}
}

// countSilences gathers the silences of some lanes of the open sheaf, and gives those their counts.
func (w *Worker) countSilences(lanes Lanes, q *Question) {
	w.silences = w.silences[:0]
	if isEmpty(lanes) {
		return
	}
	roster := w.sheaf.Roster
	w.windows.reset(roster.pace, &q.Grid, roster.reach)
	for _, r := range w.state.reached {
		if r != nil {
			vector.Prefetch(r.firstSilence)
			vector.Prefetch(r.silences)
		}
	}
	daySlots := int32(dayHours * roster.hourSlots())
	for lane := range lanes.All {
		first, rank, of := len(w.silences), 0, (*cast)(nil)
		for day, r := range w.state.reached {
			if r == nil || r.silences == nil || !r.lanes.Has(lane) {
				continue
			}
			if r.cast != of {
				rank, of = r.rankOf(lane), r.cast
			}
			origin := int32(day) * daySlots
			for _, s := range r.silences[r.firstSilence[rank]:r.firstSilence[rank+1]] {
				w.silences = appendSilence(w.silences, first, silence[int32]{origin + int32(s.from), origin + int32(s.to)})
			}
		}
		w.silencesOf[lane] = silence[int32]{int32(first), int32(len(w.silences))}
		if q.Reports && roster.until[lane] > q.From {
			tails, hidden := w.windows.hide(w.silences[first:], w.windows.whole)
			w.counts[lane].Counts = model.Counts{InTail: int64(hidden), Tails: int64(tails)}
		}
	}
}

// addSilences adds those of a lane to a row.
func (w *Worker) addSilences(row *model.LevelRow, lane int) {
	cells, until := row.Cells, w.sheaf.Roster.until[lane]
	if until < row.To {
		_, end := row.Overlapping(model.Span{To: until})
		cells = cells[:end]
	}
	w.windows.addTo(cells, w.silences[w.silencesOf[lane].from:w.silencesOf[lane].to])
}
