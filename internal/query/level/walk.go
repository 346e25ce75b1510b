package level

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/model"
)

// maxWindowReadings bounds the readings that are decoded for one window.
const maxWindowReadings = 1 << 20

// walk adds the picked sources reading by reading, a window of at most a day at a time. If the question is
// not additive, it also adds the curves of those that the store sums.
func (w *Worker) walk(ctx context.Context, shares []Share) error {
	span, additive := shares[0].Span, shares[0].Additive()
	if len(w.picked) == 0 && additive {
		return nil
	}
	for _, p := range w.picked {
		s := &w.Sources[p.source]
		for _, h := range w.holesOf(p.source, s.Around(span)) {
			w.addHole(shares, p, h)
		}
	}
	w.builders = buffers.Sized(w.builders, len(shares))
	days := w.Reader.Days()
	for from := span.From; from < span.To; {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		window, err := w.window(model.Span{From: from, To: span.To}, days)
		if err != nil {
			return err
		}
		for i := range w.builders {
			w.builders[i].reset(shares[i].Across, window)
		}
		for _, p := range w.picked {
			if err := w.walkSource(p, &shares[p.share], window); err != nil {
				return err
			}
		}
		if _, stored := slices.BinarySearch(days, model.Floor(from, model.Day)); !additive {
			if err := w.addSummedCurves(window, stored); err != nil {
				return err
			}
		}
		for i := 0; i < len(shares) && !additive; i++ {
			if err := w.Grow(shares[i].Walked.add(w.builders[i].finish())); err != nil {
				return err
			}
		}
		from = window.To
	}
	return nil
}

// window returns the beginning of a span: a day that has readings, or less if it has very many, or
// else all the time up to the next such day.
func (w *Worker) window(span model.Span, days []int64) (model.Span, error) {
	midnight := model.Floor(span.From, model.Day)
	next, stored := slices.BinarySearch(days, midnight)
	if !stored {
		if next < len(days) {
			span.To = min(span.To, days[next])
		}
		return span, nil
	}
	for span.To = min(span.To, midnight+model.Day); ; span.To = span.From + span.Length()/2 {
		var readings int64
		for _, p := range w.picked {
			if span.Length()/w.Sources[p.source].Period > maxSlots {
				n, err := w.Reader.Count(p.source, span)
				if err != nil {
					return span, err
				}
				readings += n
			}
		}
		if readings <= maxWindowReadings {
			return span, nil
		}
	}
}

func (w *Worker) walkSource(p pick, share *Share, window model.Span) error {
	s := &w.Sources[p.source]
	runs, err := w.sweep(p.source, window.Whole(s.Period))
	if err != nil {
		return err
	}
	for i := range runs {
		if run, ok := runs[i].Within(window); ok {
			share.AddRun(&run)
		}
	}
	if !share.Additive() {
		w.builders[p.share].addSource(s, w.stretches, false)
	}
	// A slot that lies in two windows belongs to the first.
	own := model.Ceil(window.From, s.Period)
	for _, st := range w.stretches {
		if st.From < own && window.From > share.From {
			if st.From = own; st.Values != nil {
				st.Values = st.Values[1:]
			}
		}
		if added := st.Doubtful && holesStandAlone(&s.LevelSource, share); !added && !st.Empty() {
			share.AddStretch(&s.LevelSource, &st, 1)
		}
	}
	return nil
}

// sweep sets the worker's stretches to those of a source in a window of whole slots, and its holes to
// those that they rest on. It returns the runs that they rest on.
func (w *Worker) sweep(source int, window model.Span) (runs []model.Fact, err error) {
	s := &w.Sources[source]
	// Only the last reading before the window matters, so a long hold is searched in growing strides.
	around, seen := s.Around(window), window
	var standing []model.Fact
	for stride := min(s.Reach(), 16*s.Period); ; stride *= 16 {
		seen.From = max(window.From-stride, around.From, w.Reader.Span().From)
		if runs, err = w.Reader.Runs(source, seen); err != nil {
			return nil, err
		}
		standing = s.Amendments.Standing(runs)
		found := len(standing) > 0 && standing[0].Time < window.From
		if found || seen.From <= max(around.From, s.Life.From, w.Reader.Span().From) {
			break
		}
	}
	w.stretches = s.Stretches(w.stretches[:0], standing, w.holesOf(source, seen), window)
	return runs, nil
}
