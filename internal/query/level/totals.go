package level

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// AddTotals adds a cohort to a share whose buckets lie in the span that was loaded.
func (w *Worker) AddTotals(c *Cohort, share *Share) error {
	p := &w.panes
	p.reset(&share.LevelRow, c.period, c.reach())
	p.findStops()
	w.sums, w.cutCounts = buffers.Sized(w.sums, 1), buffers.Sized(w.cutCounts, len(p.cuts))
	w.sums[0].reset(p)
	span := p.span()
	t := tour{
		Worker: w, cohort: c, sums: &w.sums[0], withLevels: share.Additive(), hourSlots: int(model.Hour / c.period),
		days: c.days[(span.From-c.first)/model.Day : (span.To-1-c.first)/model.Day+1],
	}
	t.run()
	if err := w.settle(t.doubts, t.sums.early); err != nil {
		return err
	}
	p.addCounts(&share.LevelRow, w.cutCounts, t.sums.stored, c.hold != 0)
	p.addTo(&share.LevelRow, t.sums)
	source := model.LevelSource{Period: c.period, Hold: c.hold, Life: model.Always, Until: model.Forever}
	for i := 0; i < len(t.days) && c.hold != 0; i++ {
		for j := range t.days[i].census.looseGaps {
			// A gap that touches several days is taken from the first.
			h := &t.days[i].census.looseGaps[j].Hole
			if max(h.From, span.From)/model.Day == span.From/model.Day+int64(i) {
				share.AddMissing(&source, h, 1)
			}
		}
	}
	if share.Start = min(share.Start, c.start); !t.withLevels {
		share.tracks = append(share.tracks, c)
	}
	return nil
}

// counts has a sum over slots for each column of counts.
type counts [countColumns]int64

// tour takes a cohort's days through the stops of the worker's panes. It sets the counts that lie before
// each cut, the readings that lie before each edge in its slot, and, if it says so, the levels of each pane.
type tour struct {
	*Worker
	cohort     *Cohort
	days       []*day // from that of the first cut on
	sums       *paneSums
	withLevels bool
	hourSlots  int

	day, hour int    // the first that is not passed
	midnight  counts // before that day
	// The lanes of that day whose readings lie before an offset.
	offset        int64
	surely, maybe tile.Set
	doubts        []doubt
}

// lookahead is how many stops before its turn an hour's codes are asked for. Finding those takes the hour's
// record, which is asked for twice as early.
const lookahead = 4

func (t *tour) run() {
	stops := t.panes.stops
	for i := -2 * lookahead; i < len(stops); i++ {
		if next := i + 2*lookahead; next < len(stops) {
			t.prefetchRecords(&stops[next])
		}
		if next := i + lookahead; next >= 0 && next < len(stops) && stops[next].inside {
			t.prefetchCodes(&stops[next])
		}
		if i < 0 {
			continue
		}
		s := &stops[i]
		t.passTo(s)
		d := t.days[s.day]
		if t.addCounts(d, s); t.withLevels {
			t.addLevels(d, s)
		}
		if s.firstEdge < s.endEdge && d.lanes() > 0 {
			t.countEarly(d, s)
		}
	}
}

func (t *tour) prefetchRecords(s *stop) {
	d := t.days[s.day]
	vector.Prefetch(d.hours[s.hour : s.hour+2])
	if n := int(d.columns); t.withLevels {
		vector.Prefetch(d.levels[s.hour*n:][:n])
	}
	if !s.firstOfDay {
		return
	}
	vector.Prefetch(d.hours[dayHours:])
	vector.Prefetch(d.sums)
	if len(t.panes.edges) > 0 {
		vector.Prefetch(d.latest)
		vector.Prefetch(d.jittered)
	}
}

func (t *tour) prefetchCodes(s *stop) {
	const most = 512 // of an hour with a very fine period, an edge reads only a part
	d := t.days[s.day]
	if _, codes := d.levelsOf(s.hour); t.withLevels {
		vector.Prefetch(codes[:min(len(codes), most)])
	}
	counts, presence := d.countCodesOf(s.hour), d.presenceOf(s.hour)
	vector.Prefetch(counts[:min(len(counts), most)])
	vector.Prefetch(presence[:min(len(presence), most)])
}

// passTo passes the whole hours before a stop, which lie in the pane that its first cut ends.
func (t *tour) passTo(s *stop) {
	for ; t.day < s.day; t.day, t.hour, t.offset = t.day+1, 0, 0 {
		d := t.days[t.day]
		t.addHours(d, dayHours, s.firstCut)
		for k, n := range &d.hours[dayHours].before {
			t.midnight[k] += int64(n)
		}
	}
	t.addHours(t.days[t.day], s.hour, s.firstCut)
	t.hour++
}

// addHours passes on to an hour of the same day, and adds the levels on the way to the pane before a cut.
func (t *tour) addHours(d *day, end, cut int) {
	if t.withLevels && t.hour < end && cut > 0 {
		var room [levelColumns]exact.Sum
		sums := d.sums
		if end-t.hour < dayHours {
			sums = room[:]
			d.addHours(sums, t.hour, end)
		}
		for i, k := range d.kept[:d.columns] {
			t.sums.add(k, cut-1, sums[i])
		}
	}
	t.hour = end
}

func (t *tour) addCounts(d *day, s *stop) {
	h, next := &d.hours[s.hour], &d.hours[s.hour+1]
	slots, out := t.panes.inHour[s.firstCut:s.endCut], t.cutCounts[s.firstCut:s.endCut]
	if !s.inside {
		for k, n := range &next.before {
			out[0][k] = t.midnight[k] + int64(n)
		}
		return
	}
	for i, slot := range slots {
		for k, base := range &h.base {
			out[i][k] = t.midnight[k] + int64(h.before[k]+uint32(base)*uint32(slot))
		}
	}
	codes := d.countCodesOf(s.hour)
	for k := 0; len(codes) > 0; k++ {
		if width := int(h.width[k]); width > 0 {
			total := next.before[k] - h.before[k] - uint32(h.base[k])*uint32(t.hourSlots)
			for i, sum := range t.codesBefore(codes, width, uint64(total), slots) {
				out[i][k] += int64(sum)
			}
			codes = codes[t.hourSlots*width:]
		}
	}
}

// addLevels adds each piece of a stop's hour to its pane.
func (t *tour) addLevels(d *day, s *stop) {
	if !s.inside {
		t.hour--
		t.addHours(d, s.hour+1, s.firstCut)
		return
	}
	levels, codes := d.levelsOf(s.hour)
	slots := t.panes.inHour[s.firstCut:s.endCut]
	for i := range levels {
		// The piece before the first cut of all, and that after the last, lie in no pane.
		h, pane, from, before, rest := &levels[i], s.firstCut-1, 0, uint64(0), codes
		for j, upTo := range append(t.codesBefore(codes, int(h.width), h.total, slots), h.total) {
			to := t.hourSlots
			if j < len(slots) {
				to = int(slots[j])
			}
			var sum exact.Sum
			if h.oneByOne() {
				sum, rest = h.sumEach(rest, to-from)
			} else {
				sum = h.sum(upTo-before, to-from)
			}
			if uint(pane) < uint(len(t.panes.cuts)-1) {
				t.sums.add(d.kept[i], pane, sum)
			}
			pane, from, before = pane+1, to, upTo
		}
		codes = codes[h.size:]
	}
}

// codesBefore returns the sum of an hour's codes before each of some slots, given that of all. Codes of 0 or 8
// bytes count for nothing. It goes on from the slot before or back from the hour's end, whichever is nearer:
// whole numbers lose nothing by subtraction.
func (t *tour) codesBefore(codes []byte, width int, total uint64, slots []uint16) []uint64 {
	sums := t.codeSums[:len(slots)]
	if width&7 == 0 {
		clear(sums)
		return sums
	}
	from, sum, end := 0, uint64(0), t.hourSlots*width
	for i, slot := range slots {
		switch to := int(slot) * width; {
		case to == from+width:
			sum += uint64(binary.LittleEndian.Uint32(codes[from:from+4])) & (1<<(8*width&63) - 1)
		case to-from <= end-to:
			sum += vector.SumCodes(codes[from:to], width)
		default:
			sum = total - vector.SumCodes(codes[to:end], width)
		}
		sums[i], from = sum, int(slot)*width
	}
	return sums
}

// doubt is a reading that may lie on either side of an edge.
type doubt struct{ source, edge int }

// countEarly counts, for each of a stop's edges, the readings that surely lie before it in its slot.
func (t *tour) countEarly(d *day, s *stop) {
	var r roll
	r.begin(d, s.hour)
	for i := s.firstEdge; i < s.endEdge; i++ {
		e := &t.panes.edges[i]
		if e.Offset != t.offset {
			t.offset = e.Offset
			d.before(int32(e.Offset), &t.surely, &t.maybe)
		}
		r.advance(int(e.Slot - s.origin))
		t.sums.early[i] = int64(countBoth(&r.present, &t.surely))
		if t.maybe == (tile.Set{}) {
			continue
		}
		members := t.lanesOf(t.cohort, d, model.Floor(e.Slot*t.cohort.period, model.Day))
		for _, ph := range d.jittered {
			if lane := int(ph.lane); t.maybe.Has(lane) && r.present.Has(lane) {
				t.doubts = append(t.doubts, doubt{members[lane], i})
			}
		}
	}
}

// settle looks up the times of the readings in doubt, one day of one source at a time.
func (w *Worker) settle(doubts []doubt, early []int64) error {
	slices.SortStableFunc(doubts, func(a, b doubt) int { return cmp.Compare(a.source, b.source) })
	p := &w.panes
	var times []int64
	for n := 0; len(doubts) > 0; doubts = doubts[n:] {
		times = times[:0]
		midnight := model.Floor(p.edges[doubts[0].edge].Slot*p.period, model.Day)
		for n = 0; n < len(doubts) && doubts[n].source == doubts[0].source; n++ {
			e := p.edges[doubts[n].edge]
			if e.Slot*p.period >= midnight+model.Day {
				break
			}
			if len(times) == 0 || times[len(times)-1] < e.Slot*p.period {
				times = append(times, e.Slot*p.period)
			}
			times = append(times, e.Slot*p.period+e.Offset)
		}
		if err := w.Reader.Fold(&w.table, doubts[0].source, doubts[0].source+1, times, tile.Count); err != nil {
			return err
		}
		var count int64
		for i, next := 1, 0; i < len(times); i++ {
			if times[i]%p.period == 0 {
				count = 0
				continue
			}
			count += int64(w.table.Count[(i-1)*w.table.Stride])
			early[doubts[next].edge] += count
			next++
		}
	}
	return nil
}
