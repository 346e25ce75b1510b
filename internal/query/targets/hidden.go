package targets

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// doubters is the targets of a task that hide the same in a window. Their spans in doubt are added to a level together.
type doubters struct {
	entry  *entry
	limits scrape.Limits
	period int64
	window model.Span
}

type doubts struct {
	doubters
	spans []model.Span
}

// mostDoubts is how many spans of some doubters are gathered.
const mostDoubts = 4096

// noteDoubts takes in the doubtful stretches that a source has in a span of a window.
func (w *Worker) noteDoubts(source, window int, span model.Span) (err error) {
	l := &w.levels
	d := &l.doubts[window]
	for i := range l.stretches {
		in := l.stretches[i].Intersect(span)
		if !l.stretches[i].Doubtful || in.Empty() {
			continue
		}
		if own := (doubters{w.task.entries[source], w.limits[source], w.task.Sources[source].Period, l.windows[window]}); own != d.doubters || len(d.spans) == mostDoubts {
			err = cmp.Or(err, w.addHidden(d))
			d.doubters = own
		}
		d.spans = append(d.spans, in)
	}
	return err
}

// addAllHidden adds all doubts that have been noted.
func (w *Worker) addAllHidden() (err error) {
	for i := 0; i < len(w.levels.doubts) && err == nil && w.Level; i++ {
		err = w.addHidden(&w.levels.doubts[i])
	}
	return err
}

// addHidden adds what some holes may hide to the row of their targets' key.
func (w *Worker) addHidden(d *doubts) error {
	spans := d.spans
	if d.spans = spans[:0]; len(spans) == 0 {
		return nil
	}
	r := w.row(d.entry).(*levelRow)
	r.Begin(d.window, d.period, 2*len(spans), func(yield func(int64) bool) {
		var edges []int64
		for _, span := range spans {
			edges = append(edges, span.From, span.To)
		}
		slices.Sort(edges)
		slices.Values(edges)(yield)
	})
	r.AddDoubts(new(w.Across.Hidden(d.limits)), spans...)
	return w.grow(r.End())
}
