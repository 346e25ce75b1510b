package totals

import (
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// What a hole may hide does not always add up slot by slot. A gap may have fewer readings than slots, a hold lets a hole
// count in later buckets too, and an interval or a retraction ties the holes of a source together. Unless they are
// silences (silences.go), those holes are taken from the timelines.

// addSparse adds the gaps of a plain lane that are not full to a row and to the lane's counts.
func (w *Worker) addSparse(row *model.LevelRow, lane int) {
	s, counted := view.Level(&w.holed.roster.sources[lane]), int64(0)
	records, bundles := w.state.records, w.state.bundlesOfRecords()
	for day := 0; day < len(records); day++ {
		r := records[day]
		if bundles[day] != nil && !bundles[day].sparse.Has(lane) {
			day += bundleDays - 1
			continue
		}
		if r == nil || !r.sparse.Has(lane) {
			continue
		}
		w.holes = w.holed.facts(lane).Holes(w.holes[:0], r.day().Intersect(row.Span))
		for i := range w.holes {
			h := &w.holes[i]
			if !h.IsTail() && !h.Full(s.Period) && h.To > counted {
				row.AddMissing(&s, h, 1)
				w.counts[lane].Add(h.Counts(s.Period, row.Span))
				counted = h.To
			}
		}
	}
}

// addIntricate does the same for all holes of an intricate lane.
func (w *Worker) addIntricate(row *model.LevelRow, lane int, blind bool) {
	s, f := view.Level(&w.holed.roster.sources[lane]), w.holed.facts(lane)
	whole := row.Whole(s.Period)
	w.holes = f.Holes(w.holes[:0], model.Span{From: max(whole.From-s.Reach(), 0), To: whole.To})
	holes, n := w.holes, &w.counts[lane]
	n.Counts = f.Absent(holes, s.Window(row.Span))
	s.Blind = blind
	if blind {
		unseen := s.Unseen()
		n.InTail += unseen.Counts(s.Period, s.Window(row.Span)).InTail
		row.AddMissing(&s, &unseen, 1)
	}
	for bucket, end := 0, 0; len(holes) > 0; holes, end = holes[1:], max(end-1, 0) {
		from, to := row.Overlapping(model.Span{From: holes[0].From, To: min(holes[0].To, row.To) + s.Reach()})
		for bucket = max(bucket, from); bucket < to; bucket++ {
			window, c := s.Window(row.Bucket(bucket)), &row.Cells[bucket]
			for end < len(holes) && holes[end].From < window.To {
				end++
			}
			absent := f.Absent(holes[:end], window)
			c.Missing, c.InTail = c.Missing+absent.Missing(), c.InTail+absent.InTail
		}
	}
}
