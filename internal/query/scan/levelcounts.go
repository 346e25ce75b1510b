package scan

import "github.com/lacuna-archive/lacuna/internal/query/subanswer"

// countLevels sets each source's stored readings and counts for a level question.
func (s *scan) countLevels(w *worker) error {
	if s.Buckets > subanswer.Stretch || s.Cut(0, s.Buckets).Span != s.Span { // no share has had the whole range
		if err := w.countFromTimelines(); err != nil {
			return err
		}
	} else {
		for i := range w.sources {
			src, n := &w.sources[i], &w.levels.Counts[i]
			src.stored, src.counts, src.counted = n.Stored, n.Counts, true
		}
	}
	for i := range w.sources {
		if w.levels.Sources[i].Hold != 0 {
			continue
		}
		if err := w.distrustPauses(i); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) countFromTimelines() error {
	if err := w.takeCensus(); err != nil {
		return err
	}
	for i := range w.sources {
		if src, s := &w.sources[i], &w.levels.Sources[i]; s.Reach() > 0 {
			window := s.Window(w.span)
			src.counts, src.counted = src.Timeline.Counts(s.Period, s.Life, window), true
			src.counts.InTail += s.Unseen().Counts(s.Period, window).InTail
		}
	}
	return nil
}

// distrustPauses counts as a tail's every slot of a source that has no stored reading and is in no full gap.
func (w *worker) distrustPauses(i int) error {
	src := &w.sources[i]
	window, counts := w.span.Intersect(src.life()), w.count(src)
	if window.Empty() {
		return nil
	}
	slots := window.Whole(src.Period)
	stored, _, err := w.countWhole(i, slots)
	if err != nil {
		return err
	}
	retracted, err := w.reader.CountRetracted(i, slots)
	counts.InGaps, counts.AtLeast = 0, 0
	w.holes = src.Timeline.Holes(w.holes[:0], src.life(), window)
	for _, h := range src.BySlot(w.holes) {
		if h.Full(src.Period) {
			c := h.Counts(src.Period, window)
			counts.InGaps, counts.AtLeast = counts.InGaps+c.InGaps, counts.AtLeast+c.AtLeast
		}
	}
	counts.InTail = slots.Length()/src.Period - stored + retracted - counts.InGaps
	return err
}
