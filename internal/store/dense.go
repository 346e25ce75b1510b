package store

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// A source may have 86 million readings in a day, which take 1.4 GB with their times. So the day of one that has over
// denseReadings is never unpacked whole, but a window at a time.
const (
	denseReadings = 1 << 20
	denseWindow   = model.Hour / 12
)

var errShortDay = errors.New("a day has fewer readings than when it was first read")

// windowsOf cuts a day into the spans in which a source with so many readings is read.
func windowsOf(day, readings int64) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		if readings <= denseReadings {
			yield(model.Always)
			return
		}
		for from := day * model.Day; from < (day+1)*model.Day; from += denseWindow {
			if !yield(model.Span{From: from, To: from + denseWindow}) {
				return
			}
		}
	}
}

// runsIn returns the readings of one source in a span, in time order. Their values last until the next call.
type runsIn func(model.Span) ([]model.Fact, error)

// outline returns the runs of a dense day with their numbers and times, but without their true values.
func (read runsIn) outline(day int64) (all []model.Fact, _ error) {
	blank := make([]float64, denseWindow)
	for window := range windowsOf(day, model.Day) {
		runs, err := read(window)
		if err != nil {
			return nil, err
		}
		for _, f := range runs {
			f.Values = blank[:f.Len()]
			all = append(all, f)
		}
	}
	return all, nil
}

// addDense encodes a source in a page of its own, from the outline of its runs. After an error the part is of no use.
func (w *partWriter) addDense(id model.SourceID, outline, marks []model.Fact, read runsIn) (failure error) {
	var values []float64
	given, from := 0, w.page.Day
	w.endPage()
	w.page.AddOutline(id, outline, marks, func(n int) []float64 {
		if len(values)-given < n {
			values, given = values[:copy(values, values[given:])], 0
		}
		for ; len(values) < n && failure == nil && from < w.page.Day+model.Day; from += denseWindow {
			runs, err := read(model.Span{From: from, To: from + denseWindow})
			for i := range runs {
				values = append(values, runs[i].Values...)
			}
			failure = err
		}
		if len(values) < n {
			values, failure = make([]float64, n), cmp.Or(failure, errShortDay)
		}
		given += n
		return values[given-n : given]
	})
	w.endPage()
	return failure
}

// inHead returns the runs among some facts of the head.
func inHead(facts []*keptFact) runsIn {
	return func(span model.Span) (runs []model.Fact, _ error) {
		for _, k := range facts {
			if k.fact.Kind != model.Run || k.fact.Time >= span.To || k.last < span.From {
				continue
			}
			k.show(span, func(shown *model.Fact) {
				if f, ok := shown.Within(span); ok {
					f.Values = slices.Clone(f.Values)
					runs = append(runs, f)
				}
			})
		}
		return runs, nil
	}
}

// atCursors returns the runs of the source that some cursors are at.
func atCursors(at []*cursor) runsIn {
	return func(span model.Span) (runs []model.Fact, err error) {
		for _, c := range at {
			if runs, err = c.runs(runs, span); err != nil {
				return nil, err
			}
		}
		for i := range runs {
			runs[i], _ = runs[i].Within(span)
		}
		runs = slices.DeleteFunc(runs, func(f model.Fact) bool { return f.Len() == 0 })
		sortByTime(runs)
		return runs, nil
	}
}

// addJoined encodes all that some cursors have of their source, and of its marks those that needed returns.
func (w *partWriter) addJoined(id model.SourceID, at []*cursor, needed func(runs, marks []model.Fact) []model.Fact) error {
	var marks []model.Fact
	var readings int64
	for _, c := range at {
		if err := c.number(); err != nil {
			return err
		}
		marks, readings = append(marks, c.numbering.Marks...), readings+c.numbering.Len()
	}
	read := atCursors(at)
	if readings > denseReadings {
		outline, err := read.outline(w.day)
		if err != nil {
			return err
		}
		return w.addDense(id, outline, needed(outline, marks), read)
	}
	runs, err := read(model.Always)
	if err == nil {
		w.add(id, runs, needed(runs, marks))
	}
	return err
}
