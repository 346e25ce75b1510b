package level

import "github.com/lacuna-archive/lacuna/model"

// Count is what a source has, and may lack, in the range of a level question.
type Count struct {
	Stored int64
	model.Counts
	// Known tells that it is complete.
	Known bool
}

// BeginCounts empties the worker's counts. Adding sources to shares that have a whole range then counts those
// of them for which that takes little more.
func (w *Worker) BeginCounts(span model.Span) {
	w.counted, w.Counts = span, zeroed(w.Counts, len(w.Sources))
}
