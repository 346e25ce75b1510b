package scan

import (
	"runtime"

	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// report writes the totals and reports of a task whose cells have been delivered.
func (s *scan) report(t *task, w *worker) error {
	if s.CellsOnly {
		return nil
	}
	if t.summarized != nil && w.pages.additive && s.Detail == wire.DetailSummary {
		w.out = subanswer.AppendTotals(w.out, totalsOf(w.cells))
		return nil
	}
	if t.summarized != nil || !s.tiles() { // else each reading was folded once, and so counted
		if err := w.takeCensus(); err != nil {
			return err
		}
	}
	var totals subanswer.Totals
	for i := range w.sources {
		src := &w.sources[i]
		totals.Add(subanswer.Totals{Stored: src.stored, Counts: *w.count(src)})
	}
	list := s.mayList(s.holes.Add(totals.Gaps+totals.Tails), s.sources.Add(int64(len(w.sources))))
	if s.Detail != wire.DetailSummary {
		w.preloadNames()
		for i := range w.sources {
			if src := &w.sources[i]; src.broken || src.counts.Missing() > 0 {
				s.writeReport(w, src, list)
			}
		}
	}
	w.out = subanswer.AppendTotals(w.out, totals)
	return nil
}

// takeCensus sets each source's counts and stored readings for the snapshot's span. It asks the
// store only about what the numbering of the readings leaves open.
func (f *folder) takeCensus() error {
	for i := range f.sources {
		if i%pageSources == 0 {
			f.prefetch(f.sources[i:min(i+pageSources, len(f.sources))], f.span, false)
		}
		s := &f.sources[i]
		var census model.Census
		s.timeline.Census(&census, s.Period, s.life(), f.span)
		s.stored, s.counts, s.counted = census.Stored, census.Counts, true
		for _, span := range census.Uncounted {
			if span.Empty() {
				continue
			}
			n, err := f.reader.Count(i, span)
			if err != nil {
				return err
			}
			s.stored += n
		}
	}
	return nil
}

// preloadNames brings the machines' names into the processor's cache, so that the waits overlap.
func (f *snapshot) preloadNames() {
	var seen byte
	for i := range f.sources {
		seen += f.sources[i].Machine.Name[0]
	}
	runtime.KeepAlive(seen)
}

// totalsOf adds up cells that share no absent readings. It leaves out the number of holes.
func totalsOf(cells []model.Cell) (t subanswer.Totals) {
	for i := range cells {
		c := &cells[i]
		t.Stored, t.InGaps, t.InTail = t.Stored+c.Stored, t.InGaps+c.Missing-c.InTail, t.InTail+c.InTail
	}
	t.AtLeast = t.InGaps
	return t
}

func (s *scan) writeReport(w *worker, src *source, list bool) {
	r := &w.report
	r.Machine, r.Counts, r.LimitsBroken = src.Machine.Name, render.Counts(src.stored, src.counts), src.broken
	r.GapCount, r.TailCount = src.counts.Gaps, src.counts.Tails
	if list {
		w.holes = src.timeline.Holes(w.holes[:0], src.life(), s.Span)
		render.ListHoles(r, w.holes)
	}
	w.out = subanswer.AppendReport(w.out, src.ID.Machine(), r, list)
}
