package store

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// watches has those who wait for facts. The shard's mu guards it.
type watches struct {
	all []*watch
	// changes are those of the facts that are being applied, and hull covers them.
	changes []sourceChange
	hull    model.Span
}

type watch struct {
	sources []model.SourceID // in order
	span    model.Span
	changed chan<- struct{}
}

type sourceChange struct {
	source model.SourceID
	span   model.Span
}

// Watch offers changed one signal as soon as a fact that the reader lacks is applied to some of its sources, in its span.
// The signal may come without cause, and does not come for a file that is taken over whole. The watch outlives the reader.
func (r *Reader) Watch(indexes []int, changed chan<- struct{}) (stop func()) {
	s, w := r.shard, &watch{sources: make([]model.SourceID, 0, len(indexes)), span: r.span, changed: changed}
	for _, i := range indexes {
		w.sources = append(w.sources, r.sources[i].id)
	}
	slices.Sort(w.sources)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, i := range indexes {
		if now := s.sources.Find(r.sources[i].id); now != nil && now != r.original(i) { // see toChange
			w.signal()
		}
	}
	s.watches.all = append(s.watches.all, w)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.watches.all = slices.DeleteFunc(s.watches.all, func(other *watch) bool { return other == w })
	}
}

func (w *watch) signal() {
	select {
	case w.changed <- struct{}{}:
	default:
	}
}

// note takes in that a source's readings or counts have changed in a span.
func (ws *watches) note(source model.SourceID, span model.Span) {
	if len(ws.all) == 0 {
		return
	}
	if len(ws.changes) == 0 {
		ws.hull = span
	}
	ws.hull = model.Span{From: min(ws.hull.From, span.From), To: max(ws.hull.To, span.To)}
	ws.changes = append(ws.changes, sourceChange{source, span})
}

// wake ends the watches that the noted changes touch.
func (ws *watches) wake() {
	if len(ws.changes) == 0 {
		return
	}
	slices.SortFunc(ws.changes, func(a, b sourceChange) int { return cmp.Compare(a.source, b.source) })
	ws.all = slices.DeleteFunc(ws.all, func(w *watch) bool {
		touched := !ws.hull.Intersect(w.span).Empty() && w.touchedBy(ws.changes)
		if touched {
			w.signal()
		}
		return touched
	})
	ws.changes = ws.changes[:0]
}

// touchedBy takes changes in the order of their sources. It leaps through both lists, so the shorter one sets its cost.
func (w *watch) touchedBy(changes []sourceChange) bool {
	for sources := w.sources; len(sources) > 0 && len(changes) > 0; {
		switch c := changes[0]; {
		case c.source > sources[0]:
			next, _ := slices.BinarySearch(sources, c.source)
			sources = sources[next:]
		case c.source < sources[0]:
			next, _ := slices.BinarySearchFunc(changes, sources[0], func(c sourceChange, id model.SourceID) int { return cmp.Compare(c.source, id) })
			changes = changes[next:]
		case c.span.Intersect(w.span).Empty():
			changes = changes[1:]
		default:
			return true
		}
	}
	return false
}
