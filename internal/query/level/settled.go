package level

import (
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// The peak of a lone source with a long hold takes a walk, since only its readings tell where it is off. But most windows of a
// long bucket cannot move a peak that earlier ones have set, wherever that is. The store's extremes tell which.

// passSettled counts the readings of the picked sources whose peaks a window cannot move, and returns the other sources.
func (w *Worker) passSettled(shares []Share, window model.Span) ([]pick, error) {
	share, first, end := &shares[0], w.picked[0].source, w.picked[len(w.picked)-1].source+1
	isPeak := share.Then == model.ThenMin || share.Then == model.ThenMax
	if !share.reduced || !isPeak || share.Across != model.AcrossSum || share.Width <= window.Length() || end-first > tile.MaxColumns {
		return w.picked, nil
	}
	stat := tile.Max
	if share.Then == model.ThenMin {
		stat = tile.Min
	}
	w.edges = append(w.edges[:0], window.From, window.To)
	err := w.Reader.Fold(&w.table, first, end, w.edges, stat)
	if err != nil {
		return nil, err
	}
	w.sifted = w.sifted[:0]
	for _, p := range w.picked {
		l, stored := &w.alone[p.share], int64(w.table.Count[p.source-first])
		if !l.goesOnIn(window) || l.mayMove(window, w.table.Value[p.source-first]) {
			w.sifted = append(w.sifted, p)
			continue
		}
		c := &l.share.Cells[l.bucket]
		c.Stored, c.Seen, l.at = c.Stored+stored, c.Seen || stored > 0, window.To
		w.Counts[p.source].Stored += stored
		if l.at == l.share.Bucket(l.bucket).To {
			l.finish()
		}
	}
	return w.sifted, nil
}

// goesOnIn tells whether a window is whole slots of the bucket in hand, which has begun. Any reading that is held into the window
// has then been taken.
func (l *loner) goesOnIn(window model.Span) bool {
	s, b := l.source, l.share.Bucket(l.bucket)
	return b.From < window.From && window.To <= b.To && window.Whole(s.Period) == window &&
		s.Life.From+s.Reach() < window.From && s.Hold != 0 && s.AllStand()
}

// mayMove tells whether such a window can change the figures so far, given the extreme of its readings.
func (l *loner) mayMove(window model.Span, extreme float64) bool {
	s, by, so := l.source, peakCombiner(l.share.Then), l.reducer.Figures()
	observed := by.Join(extreme, 0) // the source may be off
	lower, upper := observed, observed
	if s.Timeline.After(max(window.From-s.Reach(), 0)).From < window.To {
		lower, upper = by.Join(lower, s.Limits.Min), by.Join(upper, s.Limits.Max)
	}
	return by.Join(so.Observed, observed) != so.Observed || by.Join(so.Lower, lower) != so.Lower || by.Join(so.Upper, upper) != so.Upper
}
