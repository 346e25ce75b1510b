package points

import (
	"slices"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// This file has what a question for the stored samples alone reports of the holes that it passes over.

// Steps is a set of steps, to which several goroutines may add at once.
type Steps []atomic.Bool

// Add adds the steps from one up to another. A nil set takes none.
func (s Steps) Add(from, to int) {
	for i := from; i < min(to, len(s)); i++ {
		if !s[i].Load() {
			s[i].Store(true)
		}
	}
}

// HasAny tells whether the set has any step from one up to another.
func (s Steps) HasAny(from, to int) bool {
	for i := from; i < min(to, len(s)); i++ {
		if s[i].Load() {
			return true
		}
	}
	return false
}

// Append appends a byte for each step.
func (s Steps) Append(b []byte) []byte {
	for i := range s {
		b = append(b, 0)
		if s[i].Load() {
			b[len(b)-1] = 1
		}
	}
	return b
}

// Receive adds the steps that [Steps.Append] has written. A set of one step stands for all, as under an @ modifier.
func (s Steps) Receive(b []byte) {
	if len(b) == 1 && b[0] != 0 {
		s.Add(0, len(s))
	}
	for i, has := range b {
		if has != 0 {
			s.Add(i, i+1)
		}
	}
}

// NotesKey is the key of a row that is no series, and says something about the others. No labels have that key.
const NotesKey = "\x00\x02"

// TakeNotes returns the rows of series, and the data of the others.
func TakeNotes(rows []Row) (series []Row, notes [][]byte) {
	series = slices.DeleteFunc(rows, func(r Row) bool {
		if string(r.key) == NotesKey {
			notes = append(notes, r.parts...)
		}
		return string(r.key) == NotesKey
	})
	return series, notes
}

// writeLacking is for the last task.
func (w *Worker) writeLacking() error {
	if !w.lacking.HasAny(0, w.Buckets) {
		return nil
	}
	return w.write([]byte(NotesKey), w.lacking.Append(nil))
}

// noteLacking notes the buckets that overlap a span.
func (w *Worker) noteLacking(span model.Span) {
	if w.Step == 0 && !span.Intersect(w.Span).Empty() {
		w.lacking.Add(0, w.Buckets)
	} else if w.Step > 0 {
		w.lacking.Add(w.Overlapping(span))
	}
}

// passOverHoles notes the buckets that the chain's holes leave incomplete, and lets the stored samples stand there.
func (w *Worker) passOverHoles() {
	if w.Function == Level {
		for _, i := range w.levels.swept {
			if w.levels.stands[i].doubtful {
				w.levels.stands[i].doubtful = false
				w.lacking.Add(int(i), int(i)+1)
			}
		}
		return
	}
	for k := 0; k < len(w.chain) && w.ReportsHoles; k++ {
		for _, hole := range w.Reader.Sources[w.chain[k]].Holes(nil, w.Range()) {
			w.noteLacking(model.Span{From: hole.From, To: hole.To})
		}
	}
}

// noteUnknown notes the buckets that may rest on a series' samples which are not finite.
func (w *Worker) noteUnknown(times []int64, values []float64) {
	for i, v := range values {
		if !scrape.IsKnown(v) {
			w.noteSamples(w.chain[w.termAt(times[i])], model.Span{From: times[i], To: times[i] + 1})
		}
	}
}

// noteSamples notes the buckets that may rest on the samples of a source in some span.
func (w *Worker) noteSamples(source int, span model.Span) {
	if w.Function == Level {
		span.To += w.Sources[source].Period + max(w.Sources[source].Period, w.Sources[source].Hold)
	}
	w.noteLacking(span)
}
