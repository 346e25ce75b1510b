package level

import "github.com/lacuna-archive/lacuna/model"

// holesOf returns the holes that count for a source in a window, in memory that the next call reuses.
func (w *Worker) holesOf(source int, window model.Span) []model.Hole {
	w.holes = w.Sources[source].Holes(w.holes[:0], window)
	return w.holes
}

// CountAmended corrects the counts of sources that have an interval or a retraction, whose holes have been
// added to the shares slot by slot. No figure of a level depends on counts, so totals and sums serve
// sources with an interval too. shareOf is as in [Worker.Add].
func (w *Worker) CountAmended(shares []Share, shareOf func(source int) int) {
	for i := range w.Sources {
		s := &w.Sources[i]
		if s.Hold == 0 || s.Plain() || shareOf(i) < 0 {
			continue
		}
		share := &shares[shareOf(i)]
		holes := w.holesOf(i, s.Around(share.Span))
		added := s.BySlot(holes)
		share.EachTouched(holes, s.Reach(), func(bucket int, _ *model.Hole) {
			window, c := s.Window(share.Bucket(bucket)), &share.Cells[bucket]
			bySlot, amended := s.AbsentBySlot(added, window), s.Absent(holes, window)
			c.Missing += amended.Missing() - bySlot.Missing()
			c.InTail += amended.InTail - bySlot.InTail
		})
	}
}
