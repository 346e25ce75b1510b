package model

// CutAt returns the timeline as it is seen by a source that ends at a slot boundary, although it has facts beyond.
// A gap over the end becomes a tail, since its readings may lie on either side. beyond is the number of stored
// readings from the end to the next hole.
func (t *Timeline) CutAt(end, beyond int64) Timeline {
	next := t.After(end)
	holes := t.closed.stretch(nil, -1, end, t.period)
	for len(holes) > 0 && holes[len(holes)-1].To > end {
		holes = holes[:len(holes)-1]
	}
	holes = append(holes, Hole{Epoch: next.Epoch, From: min(next.From, end), To: Forever, Before: next.Before - beyond})
	cut := Timeline{period: t.period, ending: t.ending, lacksBefore: t.lacksBefore, lacksLast: t.lacksLast}
	cut.replace(cut.Tail(), holes)
	return cut
}

// KnownAround returns the stretch without a hole that begins no later than a time. It ends by then if a hole has the time.
func (t *Timeline) KnownAround(at int64) Span {
	known := Span{To: t.After(at).From}
	for _, h := range t.closed.stretch(nil, -1, at, t.period) {
		if h.To <= at {
			known.From = h.To
		}
	}
	return known
}
