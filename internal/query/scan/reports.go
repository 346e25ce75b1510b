package scan

import (
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// report writes the totals and reports of a task whose cells have been delivered.
func (s *scan) report(w *worker) error {
	if s.CellsOnly {
		return nil
	}
	if !s.Partitions() { // else each reading was folded once, and so counted
		if err := w.takeCensus(); err != nil {
			return err
		}
	}
	s.writeReports(w)
	return nil
}

// writeReports writes the totals and reports of the worker's sources, whose stored readings are counted.
func (s *scan) writeReports(w *worker) {
	s.recountAmended(w)
	var totals subanswer.Totals
	for i := range w.sources {
		src := &w.sources[i]
		if i%pageSources == 0 && !src.counted {
			w.prefetch(w.sources[i:min(i+pageSources, len(w.sources))], w.span, false)
		}
		totals.Add(subanswer.Totals{Stored: src.stored, Counts: *w.count(src)})
	}
	list := s.mayList(s.holes.Add(totals.Gaps+totals.Tails), s.sources.Add(int64(len(w.sources))))
	if s.Detail != wire.DetailSummary {
		for i := range w.sources {
			if src := &w.sources[i]; src.broken || src.counts.Missing() > 0 {
				s.writeReport(w, i, list)
			}
		}
	}
	w.out = subanswer.AppendTotals(w.out, totals)
}

// takeCensus sets each source's counts and stored readings for the snapshot's span. It asks the
// store only about what the numbering of the readings leaves open.
func (f *folder) takeCensus() error {
	for i := range f.sources {
		if i%pageSources == 0 {
			f.prefetch(f.sources[i:min(i+pageSources, len(f.sources))], f.span, false)
		}
		s := &f.sources[i]
		inner := f.innerSlots(s)
		var counts model.Counts
		var err error
		if s.stored, counts, err = f.countWhole(i, inner); err != nil {
			return err
		}
		s.counts, s.counted = counts, inner == f.span
	}
	// The store counts the same part of a slot for a whole batch at once.
	for side := range 2 {
		for i := range f.sources {
			s := &f.sources[i]
			inner := f.innerSlots(s)
			n, err := f.reader.Count(i, [...]model.Span{{From: f.span.From, To: inner.From}, {From: inner.To, To: f.span.To}}[side])
			if err != nil {
				return err
			}
			s.stored += n
		}
	}
	return nil
}

// innerSlots returns a source's slots that lie wholly in the snapshot's span.
func (f *folder) innerSlots(s *source) model.Span {
	from := min(model.Ceil(f.span.From, s.Period), f.span.To)
	return model.Span{From: from, To: max(from, model.Floor(f.span.To, s.Period))}
}

// countWhole returns the stored readings and the counts of source i in some whole slots.
func (f *folder) countWhole(i int, slots model.Span) (stored int64, _ model.Counts, _ error) {
	var census model.Census
	s := &f.sources[i]
	s.Timeline.Census(&census, s.Period, s.life(), slots)
	for _, span := range census.Uncounted {
		n, err := f.reader.Count(i, span)
		if err != nil {
			return 0, model.Counts{}, err
		}
		stored += n
	}
	return stored + census.Stored, census.Counts, nil
}

func (s *scan) writeReport(w *worker, i int, list bool) {
	src := &w.sources[i]
	tally := subanswer.Tally{
		Totals:       subanswer.Totals{Stored: src.stored, Counts: src.counts},
		LimitsBroken: src.broken, HoldUnknown: s.Level && src.Hold == 0,
	}
	var listing *wire.Report
	if list {
		window := s.Span
		if s.Level {
			window = w.levels.Sources[i].Window(window)
		}
		w.holes, listing = src.Holes(w.holes[:0], window), &w.report
		listing.ListHoles(w.holes)
	}
	brief, fits := subanswer.Brief(src.ID.Machine(), &tally.Totals)
	if fits && !list && !tally.LimitsBroken && !tally.HoldUnknown && s.isTerse() {
		w.out = subanswer.AppendBriefs(w.out, brief)
		return
	}
	w.out = subanswer.AppendReport(w.out, src.ID.Machine(), &tally, listing)
}
