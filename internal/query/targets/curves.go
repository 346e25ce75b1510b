package targets

import (
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// This file adds the samples of a group to a level that is not additive.

// steps is a lane's level, cut only where it changes.
type steps struct {
	edges []int64
	// levels has the one from each edge to the next, in the stretches of edges that known has.
	levels []float64
	known  []scrapes
}

// addCurves begins a row's curve for a window, and adds some lanes while they are in no doubt.
func (w *Worker) addCurves(r *levelRow, window model.Span, period int64, lanes []int) {
	l := &w.levels
	w.turnToLevel(lanes[0])
	n, changes := l.changes()
	sparse := int64(n) < window.Length()/period*2/3
	if sparse && len(lanes) == 1 && len(l.unknown) == 0 && !r.Has(window) { // it may stay the only one, with far fewer changes than slots
		s := w.findSteps()
		r.Begin(window, period, len(s.edges), slices.Values(s.edges))
		for _, some := range s.known {
			r.AddSteps(s.levels[some.From:some.To], func(i int) int64 { return s.edges[some.From+i] })
		}
		return
	}
	r.Begin(window, period, n, changes)
	for i, lane := range lanes {
		if i > 0 {
			w.turnToLevel(lane)
		}
		for s, values := range w.standingLevels() {
			r.AddLevels(s.begins, s.each, values)
		}
	}
}

// standingLevels yields the lane's levels that are in no doubt, as many at a time as follow each other evenly.
func (w *Worker) standingLevels() iter.Seq2[stand, []float64] {
	levels := w.window.known
	if w.Across == model.AcrossCount {
		levels = w.window.samples
	}
	return func(yield func(stand, []float64) bool) {
		for _, s := range w.levels.stands {
			if s.doubtful || w.window.last(s.scrapes) < 0 {
				continue
			}
			for first, values := range levels(s.scrapes) {
				if !yield(stand{begins: s.span(one(first)).From, each: s.each}, values) {
					return
				}
			}
		}
	}
}

// findSteps returns those of the lane, with edges for the stands in doubt too.
func (w *Worker) findSteps() *steps {
	s, stands := &w.levels.steps, w.levels.stands
	s.edges, s.levels, s.known = s.edges[:0], s.levels[:0], s.known[:0]
	cutDoubts := func(before int64) {
		for ; len(stands) > 0 && stands[0].begins < before; stands = stands[1:] {
			if held := &stands[0]; held.doubtful && w.window.last(held.scrapes) >= 0 {
				s.cut(held.begins, 0)
				s.cut(held.begins+held.each, 0)
			}
		}
	}
	for st, values := range w.standingLevels() {
		cutDoubts(st.begins)
		first := s.cut(st.begins, values[0])
		for i := 1; i < len(values); i++ {
			if values[i] != values[i-1] {
				s.cut(st.begins+int64(i)*st.each, values[i])
			}
		}
		if n := len(s.known) - 1; n >= 0 && s.known[n].To == first {
			first, s.known = s.known[n].From, s.known[:n]
		}
		s.known = append(s.known, scrapes{From: first, To: s.cut(st.begins+int64(len(values))*st.each, 0)})
	}
	cutDoubts(model.Forever)
	return s
}

// cut sets the level from a time on, which is no earlier than any edge. It returns the index of that edge.
func (s *steps) cut(time int64, level float64) int {
	n := len(s.edges)
	if n > 0 && s.edges[n-1] == time {
		n--
	}
	s.edges, s.levels = append(s.edges[:n], time), append(s.levels[:n], level)
	return n
}
