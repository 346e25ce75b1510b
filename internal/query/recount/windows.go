package recount

import (
	"math"
	"math/big"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Buckets may overlap, so their time is cut at every edge into panes, and a reading is counted only in its pane.

// Panes are the parts into which the edges of some windows cut them. The windows begin in order and end in order.
type Panes struct {
	Spans []model.Span
	// Window i is the panes from first[i] to end[i]-1.
	first, end []int
}

// PanesOf cuts the windows of some cells.
func PanesOf(cells []Cell) (p Panes) {
	at := int64(math.MinInt64)
	for len(p.end) < len(cells) {
		edge, begins := cells[len(p.end)].Window.To, false
		if i := len(p.first); i < len(cells) && cells[i].Window.From < edge {
			edge, begins = cells[i].Window.From, true
		}
		if edge > at && len(p.first) > len(p.end) {
			p.Spans = append(p.Spans, model.Span{From: at, To: edge})
		}
		if at = edge; begins {
			p.first = append(p.first, len(p.Spans))
		} else {
			p.end = append(p.end, len(p.Spans))
		}
	}
	return p
}

// Slide visits what each window has of some panes' parts, in pieces. It joins each part at most twice, however the
// windows overlap. join adds one part to another, which may be zero, and keeps nothing of it.
func Slide[T any](p *Panes, parts []T, join func(into, part *T), visit func(window int, pieces ...*T)) {
	var rest []T // rest[k] joins the parts from k before the split up to it
	var recent T // and this those after it
	split, next := 0, 0
	for i, first := range p.first {
		if p.end[i] == first+1 && first >= split {
			visit(i, &parts[first])
			continue
		}
		if first >= split {
			split, next, recent = p.end[i], p.end[i], *new(T)
			rest = make([]T, split-first+1)
			for k := 1; k < len(rest); k++ {
				join(&rest[k], &rest[k-1])
				join(&rest[k], &parts[split-k])
			}
		}
		for ; next < p.end[i]; next++ {
			join(&recent, &parts[next])
		}
		visit(i, &rest[split-first], &recent)
	}
}

// Figures works out the cells of a group, one after another.
type Figures struct {
	panes Panes
	// parts has what the group's level comes to in each pane so far, if the cells are in steps.
	parts  []pane
	done   int
	levels int
}

// pane is the level of a group in a pane.
type pane struct {
	// For a mean, sum and length are those of the levels in this pane and all before it.
	sum    *big.Rat
	length int64
	// Otherwise levels has those that can be a window's result.
	levels []timedLevel
}

type timedLevel struct {
	value  float64
	length int64
}

// NewFigures prepares for some cells.
func NewFigures(cells []Cell) *Figures { return &Figures{panes: PanesOf(cells)} }

// Bytes returns about how much memory is kept for later cells.
func (f *Figures) Bytes() int64 { return int64(f.levels)*32 + int64(len(f.parts))*TermBytes }

// Next returns the result of the next cell, which has its whole group, or NaN if there is none.
func (f *Figures) Next(c *Cell) float64 {
	if !c.InSteps() {
		return c.figure()
	}
	first, end := f.panes.first[f.done], f.panes.end[f.done]
	f.done++
	f.add(c, f.panes.Spans[len(f.parts):end])
	if c.meansOverTime() {
		sum, length := new(big.Rat).Set(f.parts[end-1].sum), f.parts[end-1].length
		if first > 0 {
			sum, length = sum.Sub(sum, f.parts[first-1].sum), length-f.parts[first-1].length
		}
		return c.overTime(sum, length)
	}
	if !slices.ContainsFunc(f.parts[first:end], func(p pane) bool { return len(p.levels) > 0 }) {
		return math.NaN()
	}
	var reducer model.Reducer
	reducer.Reset(c.Then, c.Window.Length())
	for i := first; i < end; i++ {
		for _, l := range f.parts[i].levels {
			reducer.Add(model.Figures{Observed: l.value, Lower: math.NaN(), Upper: math.NaN()}, false, l.length)
		}
	}
	return reducer.Figures().Observed
}

// add combines a cell's levels at each instant of some panes, which make up its span.
func (f *Figures) add(c *Cell, spans []model.Span) {
	steps := c.steps()
	for _, span := range spans {
		p, weighed := pane{}, Cell{}
		steps.each(span.Intersect(model.Span{From: c.Start, To: model.Forever}), func(t *term, lasts int64) {
			if t.count == 0 && c.Across != model.AcrossSum {
				return
			}
			if p.length += lasts; c.picks() {
				t.sum.Add(t.extreme)
			}
			if c.meansOverTime() {
				weighed.term(weight(lasts, c.divisor(t.count))).sum.AddParts(t.sum.Parts())
			} else {
				p.add(c.Then, timedLevel{t.sum.Over(c.divisor(t.count)), lasts})
			}
		})
		if c.meansOverTime() {
			if p.sum = weighed.weighed(); len(f.parts) > 0 {
				before := &f.parts[len(f.parts)-1]
				p.sum, p.length = p.sum.Add(p.sum, before.sum), p.length+before.length
			}
		}
		f.parts, f.levels = append(f.parts, p), f.levels+len(p.levels)
	}
}

func (p *pane) add(then model.Then, l timedLevel) {
	if len(p.levels) == 0 {
		p.levels = append(p.levels, l)
		return
	}
	switch last := &p.levels[len(p.levels)-1]; {
	case then == model.ThenMin:
		last.value = min(last.value, l.value)
	case then == model.ThenMax:
		last.value = max(last.value, l.value)
	case last.value == l.value:
		last.length += l.length
	default:
		p.levels = append(p.levels, l)
	}
}
