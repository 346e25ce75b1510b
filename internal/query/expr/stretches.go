package expr

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/points"
)

// This file puts a result together from stretches of its steps. No step depends on the range that it is evaluated in.

// run evaluates a program. Only then do the listed series get the points that unseen ones may hide.
func (e *evaluation) run(p *program, at Instants) (vector, error) {
	before := e.held
	e.ruled = make(points.Steps, at.Count)
	if p.holes == ignoreHoles {
		e.incomplete = make(points.Steps, at.Count)
	}
	all, err := e.runReusing(p, at)
	if err != nil {
		return nil, err
	}
	listed, hidden := all.parted()
	err = e.lend(listed, hidden)
	if err != nil {
		return nil, err
	}
	if p.holes == boundHoles {
		e.hidden = hidden
	}
	all, err = all.shown()
	if err != nil {
		return nil, err
	}
	return all, e.hold(before + all.bytes() + hidden.bytes())
}

// splice is a vector that is being put together.
type splice struct {
	at  Instants
	all vector
	// index has the place of each series, and held is the memory that the evaluation had before.
	index map[string]int
	held  int64
}

func (e *evaluation) newSplice(at Instants) *splice {
	return &splice{at: at, index: map[string]int{}, held: e.held}
}

// runSteps adds the steps from one up to another. It evaluates a stretch at a time, so that only the result grows with the range.
func (e *evaluation) runSteps(p *program, into *splice, from, to int) error {
	length, err := e.stretchLength(p, into.at.head(to).after(from))
	for first := from; first < to && err == nil; first += length {
		at := into.at.head(to).after(first).head(length)
		e.stretch = first
		if p.holes == ignoreHoles {
			e.lacking = e.incomplete[first : first+at.Count]
		}
		var v vector
		v, err = e.evaluateStretch(p, at)
		if at.Count == into.at.Count {
			into.all = v
			return err
		}
		for i := 0; i < len(v) && err == nil; i++ {
			err = e.addSteps(into, &v[i], 0, at.Count, first)
		}
		if err == nil {
			err = e.hold(into.held + into.all.bytes())
		}
	}
	return err
}

// addSteps copies the steps of a series from one up to another, so that they begin at some step of a splice.
func (e *evaluation) addSteps(into *splice, s *Series, from, to, first int) error {
	if !s.hasPointIn(from, to) {
		return nil
	}
	key := everyLabel.keyOf(nil, *s)
	place, found := into.index[string(key)]
	if !found {
		err := e.reserve(len(into.all), 1, into.at.Count)
		if err != nil {
			return err
		}
		head := Series{Labels: s.Labels, passing: s.passing}
		if s.isUnseen() {
			head.unseen = &unseen{s.unseen.open, make([]float64, into.at.Count), map[string][]bool{}}
		}
		e.setAbsent(&head, into.at.Count)
		place, into.all = len(into.all), append(into.all, head)
		into.index[string(key)] = place
	}
	whole := &into.all[place]
	whole.passAlso(*s)
	if whole.column != nil && s.column != nil {
		whole.column.CopySteps(first, s.column, from, to)
	} else {
		for step := from; step < to; step++ {
			whole.put(first+step-from, s.at(step))
		}
	}
	if !s.isUnseen() {
		return nil
	}
	copy(whole.unseen.most[first:], s.unseen.most[from:to])
	for listed, ruledOut := range s.unseen.besides {
		if whole.unseen.besides[listed] == nil && slices.Contains(ruledOut[from:to], true) {
			whole.unseen.besides[listed] = make([]bool, into.at.Count)
		}
		if whole.unseen.besides[listed] != nil {
			copy(whole.unseen.besides[listed][first:], ruledOut[from:to])
		}
	}
	return nil
}
