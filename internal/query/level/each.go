package level

import (
	"context"

	"github.com/lacuna-archive/lacuna/model"
)

// EachStretch cuts a span into windows, and visits the stretches that each source has in the slots that overlap one.
// It calls pause after each window, which may end it.
func (w *Worker) EachStretch(
	ctx context.Context, span model.Span, visit func(st *model.Stretch, period int64, window model.Span), pause func() error,
) error {
	w.picked = w.picked[:0]
	for i := range w.Sources {
		w.picked = append(w.picked, pick{source: i})
	}
	for days := w.Reader.Days(); !span.Empty() && ctx.Err() == nil; {
		window, err := w.window(span, days, false)
		if err == nil {
			err = w.eachSwept(w.picked, window, func(p pick, _ []model.Fact) {
				for i := range w.stretches {
					visit(&w.stretches[i], w.Sources[p.source].Period, window)
				}
			})
		}
		if err == nil {
			err = pause()
		}
		if err != nil {
			return err
		}
		span.From = window.To
	}
	return ctx.Err()
}
