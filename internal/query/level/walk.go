package level

import (
	"cmp"
	"context"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/model"
)

// maxWindowReadings bounds the readings that are decoded for one window.
const maxWindowReadings = 1 << 20

// A decoded day of cachedSources stays in a core's cache. More go by blockLength, which is that of the store's
// blocks at the usual period.
const cachedSources, blockLength = 16, 6 * model.Hour

// walk adds the picked sources reading by reading, a window of at most a day at a time.
func (w *Worker) walk(ctx context.Context, shares []Share) error {
	if len(w.picked) == 0 {
		return nil
	}
	took(ByWalk)
	span, curved := shares[0].Span, !shares[0].Additive() && !shares[0].reduced
	w.addHoles(shares, w.picked)
	for _, p := range w.picked {
		if share := &shares[p.share]; share.reduced {
			w.alone[p.share].reset(&w.Sources[p.source], share)
		}
	}
	w.builders = buffers.Sized(w.builders, len(shares))
	days := w.Reader.Days()
	for from := span.From; from < span.To; {
		if err := cmp.Or(ctx.Err(), w.Budget.refusal); err != nil {
			return err
		}
		window, err := w.window(model.Span{From: from, To: span.To}, days, curved)
		if err != nil {
			return err
		}
		for i := range w.builders {
			w.builders[i].reset(shares[i].Across, window)
		}
		err = w.eachSwept(w.picked, window, func(p pick, runs []model.Fact) {
			w.addSwept(p, &shares[p.share], runs, window)
		})
		if err == nil && curved {
			err = w.finishCurves(shares)
		}
		if err != nil {
			return err
		}
		from = window.To
	}
	return nil
}

// finishCurves adds the builders' curves to the shares.
func (w *Worker) finishCurves(shares []Share) (err error) {
	for i := 0; i < len(shares) && err == nil; i++ {
		err = w.Grow(shares[i].Walked.add(w.builders[i].finish(), w.builders[i].borrowed))
	}
	return err
}

// window returns the beginning of a span: a day that has readings, or less if it has very many, or
// else all the time up to the next such day.
func (w *Worker) window(span model.Span, days []int64, curved bool) (model.Span, error) {
	span, stored := nextWindow(span, days)
	if !stored {
		return span, nil
	}
	if len(w.picked) > cachedSources && !curved {
		span.To = min(span.To, model.Floor(span.From, blockLength)+blockLength)
	}
	for ; ; span.To = span.From + span.Length()/2 {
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

// addSwept adds the worker's stretches, which are a source's in a window, and the runs that they rest on.
func (w *Worker) addSwept(p pick, share *Share, runs []model.Fact, window model.Span) {
	s := &w.Sources[p.source]
	for i := range runs {
		if run := &runs[i]; run.Time >= window.From && run.Last() < window.To {
			share.AddRun(run)
			w.Counts[p.source].Stored += int64(run.Len())
		} else if within, ok := run.Within(window); ok {
			share.AddRun(&within)
			w.Counts[p.source].Stored += int64(within.Len())
		}
	}

	switch {
	case share.reduced:
		w.alone[p.share].add(w.stretches, window)
	case !share.Additive():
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
		w.addStretch(share, p.source, &st)
	}
}

// addStretch adds a stretch of a source to the cells, unless its hole has done that.
func (w *Worker) addStretch(share *Share, source int, st *model.Stretch) {
	s := &w.Sources[source]
	if s.Hold == 0 && st.Doubtful {
		w.Counts[source].InTail += st.Length() / s.Period
	}
	switch stored := st.Held || st.Values != nil; {
	case st.Empty() || !stored && (!share.Additive() || holesStandAlone(&s.LevelSource, share)):
	case !stored && st.Length() > shortHole*share.Step:
		w.unknown[unknown{share, st.Span, s.Limits, st.Certain}]++
	default:
		share.AddStretch(&s.LevelSource, st, 1)
	}
}

// unknown is a long stretch without a stored level, which many sources of a share may have alike.
type unknown struct {
	share *Share
	model.Span
	limits  model.Limits
	certain bool
}
