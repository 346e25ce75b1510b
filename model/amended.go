package model

import (
	"cmp"
	"slices"
	"sort"
)

// Amendments are what is declared of a source, beside its facts, that changes what its holes hide. They
// serve data that came without numbers, whose producer must guess where readings were due. Unlike a
// period or a mark, they can follow what it learns later. See journal/unnumbered-data.md.
type Amendments struct {
	// Interval, unless zero, is a whole number of periods. It cuts time as the period does, and the tails
	// together hide at most one reading in each piece.
	Interval int64
	// Retracted are whole slots, in order and apart, whose facts turned out to be false. They count as tails.
	Retracted []Span
}

// Holes returns the holes that count in a window: those that a timeline lists, which it appends to dst,
// and a tail with NoEpoch for each other part of the window that is retracted.
func (a *Amendments) Holes(dst []Hole, t *Timeline, period int64, life, window Span) []Hole {
	first := len(dst)
	dst = t.Holes(dst, life, window)
	if len(a.Retracted) == 0 {
		return dst
	}
	return append(dst[:first], a.Retract(dst[first:], period, window.Intersect(life))...)
}

// Retract is Holes for holes that are listed already, and a window within the source's life.
func (a *Amendments) Retract(listed []Hole, period int64, window Span) []Hole {
	holes := slices.Clip(listed)
	add := func(from, to int64) {
		if from < to {
			holes = append(holes, Hole{Epoch: NoEpoch, From: from, To: to})
		}
	}
	for _, span := range a.RetractedIn(window) {
		span = span.Intersect(window).Whole(period)
		for _, h := range touching(listed, span) {
			add(span.From, h.From)
			span.From = h.To
		}
		add(span.From, span.To)
	}
	if len(holes) > len(listed) {
		slices.SortFunc(holes, func(a, b Hole) int { return cmp.Compare(a.From, b.From) })
	}
	return holes
}

// RetractedIn returns the retracted spans that touch a window.
func (a *Amendments) RetractedIn(window Span) []Span {
	return overlapping(a.Retracted, window, func(s Span) Span { return s })
}

func touching(holes []Hole, window Span) []Hole { return overlapping(holes, window, Hole.Span) }

// overlapping returns the items that touch a window, among some that are in order and apart.
func overlapping[T any](items []T, window Span, span func(T) Span) []T {
	if window.Empty() {
		return nil
	}
	items = items[sort.Search(len(items), func(i int) bool { return span(items[i]).To > window.From }):]
	return items[:sort.Search(len(items), func(i int) bool { return span(items[i]).From >= window.To })]
}

// Standing returns the readings of some runs that are not retracted.
func (a *Amendments) Standing(runs []Fact) []Fact {
	if len(a.Retracted) == 0 {
		return runs
	}
	var kept []Fact
	keep := func(run *Fact, from, to int64) {
		if part, ok := run.Within(Span{from, to}); ok {
			kept = append(kept, part)
		}
	}
	for i := range runs {
		run, from := &runs[i], runs[i].Time
		for _, span := range a.RetractedIn(Span{run.Time, run.Last() + 1}) {
			keep(run, from, span.From)
			from = span.To
		}
		keep(run, from, Forever)
	}
	return kept
}

// Counts returns what some holes, as Holes gives them, may hide in a window. An interval that two tails
// touch counts once. Otherwise `missing` would grow when a late reading splits a tail.
func (a *Amendments) Counts(holes []Hole, period int64, window Span) (total Counts) {
	var counted int64 // up to here
	for _, h := range touching(holes, window) {
		c := h.Counts(period, window)
		if c.InTail > 0 && a.Interval != 0 {
			due := h.Span().Intersect(window).Whole(a.Interval)
			c.InTail, counted = (due.To-max(due.From, counted))/a.Interval, due.To
		}
		total.Add(c)
	}
	return total
}

// EachTouched visits, in order, the buckets that some holes touch or lie within reach before. It gives
// the last of those holes too.
func (g *Grid) EachTouched(holes []Hole, reach int64, visit func(bucket int, last *Hole)) {
	next := 0
	for i := range holes {
		from, to := g.Overlapping(Span{holes[i].From, min(holes[i].To, g.To) + reach})
		for next = max(next, from); next < to && (i+1 == len(holes) || holes[i+1].From >= g.Bucket(next).To); next++ {
			visit(next, &holes[i])
		}
	}
}
