package scan

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/level"
)

// countLevels sets each source's stored readings and counts for a level question.
func (w *worker) countLevels() error {
	work := &w.levels
	if slices.ContainsFunc(work.Counts, func(n level.Count) bool { return !n.Known }) {
		return w.countFromTimelines()
	}
	for i := range w.sources {
		src, n := &w.sources[i], &work.Counts[i]
		src.stored, src.counts, src.counted = n.Stored, n.Counts, true
	}
	return nil
}

func (w *worker) countFromTimelines() error {
	if err := w.takeCensus(); err != nil {
		return err
	}
	for i := range w.sources {
		src, s := &w.sources[i], &w.levels.Sources[i]
		switch window := s.Window(w.span); {
		case s.Hold == 0:
			if err := w.distrustPauses(i); err != nil {
				return err
			}
		case s.Reach() > 0:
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
