package scan

import (
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// The holes of a source with an interval or a retraction count otherwise than its timeline says: see
// [model.Amendments]. They are gone through one by one.

// levelAmendments returns those that bear on a level. Without a hold every slot counts, whatever the interval.
func levelAmendments(s *inventory.Source) model.Amendments {
	a := s.Amendments()
	if s.Hold == 0 {
		a.Interval = 0
	}
	return a
}

// mixAmendments adds a source's amendments to a checksum.
func mixAmendments(sum uint64, s *inventory.Source) uint64 {
	a := s.Amendments()
	sum = mix(sum, uint64(a.Interval))
	for _, span := range a.Retracted {
		sum = mix(mix(sum, uint64(span.From)), uint64(span.To))
	}
	return sum
}

// eachAmended visits the buckets that a source's holes touch, with their counts and where the last begins.
func (s *source) eachAmended(g *model.Grid, visit func(bucket int, c model.Counts, lastFrom int64)) {
	a := s.Amendments()
	holes := a.Holes(nil, s.timeline, s.Period, s.life(), g.Span)
	g.EachTouched(holes, 0, func(i int, last *model.Hole) {
		visit(i, a.Counts(holes, s.Period, g.Bucket(i)), last.From)
	})
}

// spreadAmended is [folder.spread] for an amended source.
func (f *folder) spreadAmended(s *source) {
	t := &f.touched
	s.eachAmended(&f.grid, func(i int, c model.Counts, lastFrom int64) {
		t.Touched, f.shared[f.offset+i] = append(t.Touched, int32(i)), true
		t.Hidden[i] = model.Hidden{AtLeast: c.AtLeast, Doubtful: c.Missing() - c.AtLeast,
			InTail: c.InTail, LastFrom: lastFrom}
	})
}

// storesRetracted tells whether open source i has a stored reading in a window that is retracted.
func (f *snapshot) storesRetracted(i int, window model.Span) (bool, error) {
	a := f.sources[i].Amendments()
	for _, span := range a.RetractedIn(window) {
		if n, err := f.reader.Count(i, span.Intersect(window)); n > 0 || err != nil {
			return true, err
		}
	}
	return false, nil
}

// recountAmended corrects the counts of the worker's amended sources, for the whole range.
func (s *scan) recountAmended(w *worker) {
	for i := range w.sources {
		src := &w.sources[i]
		if !src.Amended() {
			continue
		}
		a, window := src.Amendments(), s.Span
		var unseen int64
		if s.Level {
			level := &w.levels.Sources[i]
			window = level.Window(window)
			unseen = level.Unseen().Counts(src.Period, window).InTail
		}
		w.holes = a.Holes(w.holes[:0], src.timeline, src.Period, src.life(), window)
		counts := a.Counts(w.holes, src.Period, window)
		if s.Level && src.Hold == 0 { // every slot without a standing reading is counted already
			w.count(src).Tails = counts.Tails
			continue
		}
		counts.InTail += unseen
		src.counts, src.counted = counts, true
	}
}

// countRetracted returns the retracted readings of source i in some whole slots.
func (f *snapshot) countRetracted(i int, slots model.Span) (total int64, _ error) {
	a := f.sources[i].Amendments()
	for _, span := range a.RetractedIn(slots) {
		n, err := f.reader.Count(i, span.Intersect(slots))
		if total += n; err != nil {
			return 0, err
		}
	}
	return total, nil
}
