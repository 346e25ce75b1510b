package model

import (
	"encoding/binary"
	"slices"
)

// HoleList has holes in the form that is quickest to add up.
type HoleList struct {
	// Full has the full gaps that lie wholly in the window. They are counted in slots, and not in milliseconds.
	Full []Span
	// Others has the other holes, as [Timeline.Holes] gives them.
	Others []Hole
}

// Reset empties the list.
func (l *HoleList) Reset() { l.Full, l.Others = l.Full[:0], l.Others[:0] }

// List appends the holes that touch a window, and sets c to its census. What that leaves uncounted reaches from the
// window's ends to slot boundaries.
func (t *Timeline) List(l *HoleList, c *Census, period int64, life, window Span) {
	*c = Census{}
	window = window.Intersect(life)
	if window.Empty() {
		return
	}
	w := listing{HoleList: l, window: window, period: period}
	w.inner.From = min(Ceil(window.From, period), window.To)
	w.inner.To = max(Floor(window.To, period), w.inner.From)
	w.counted = w.inner
	full, others := len(l.Full), len(l.Others)
	if t.closed != nil {
		w.tree(t.closed)
	}
	w.reach(new(t.Tail()))
	l.Others = t.withTail(l.Others, others, life, window)

	c.InGaps, c.AtLeast, c.Gaps = w.hidden, w.hidden, int64(len(l.Full)-full)
	for i := range l.Others[others:] {
		c.Add(l.Others[others+i].Counts(period, window))
	}
	if window.From < t.doubtedTo {
		c.Uncounted[0] = window
		return
	}
	c.Stored, c.Uncounted = w.stored/period, [2]Span{{window.From, w.counted.From}, {w.counted.To, window.To}}
}

// listing goes through a timeline's holes, and the stretches between them.
type listing struct {
	*HoleList
	period int64
	// Inner is the window's whole slots, and counted those of them whose readings follow from their numbers.
	window, inner, counted Span
	at, drift              int64 // the end of the last hole, and the drift there
	stored                 int64 // readings, times the period
	hidden                 int64 // in Full
}

func (w *listing) tree(n *holeTree) {
	switch {
	case n.to <= w.window.From:
		w.at, w.drift = n.to, n.drift
	case n.children == nil:
		w.leaf(n.packed)
	default:
		for i := n.childAt(w.window.From); i < len(n.children) && w.at < w.window.To; i++ {
			w.tree(&n.children[i])
		}
	}
}

func (w *listing) leaf(b []byte) {
	var h Hole
	for len(b) >= 4 && w.at < w.window.To {
		b = h.unpackNext(b, w.period)
		if h.To <= w.window.From {
			b = skipHoles(b, w.period, w.window.From, new(holeSums), &h)
		} else {
			w.reach(&h)
			b = w.holes(&h, b)
		}
		w.at, w.drift = h.To, h.driftAtTo(w.period)
	}
}

// reach counts the readings between the last hole and the next.
func (w *listing) reach(next *Hole) {
	between := Span{w.at, next.From}
	in := between.Intersect(w.inner)
	if in.Empty() {
		return
	}
	readings := next.Before * w.period
	if w.at > next.Epoch {
		readings -= w.at - w.drift
	}
	switch {
	case readings == between.Length():
		w.stored += in.Length()
	case readings == 0 || in == between:
		w.stored += readings
	case between.From < in.From:
		w.counted.From = in.To
	default:
		w.counted.To = in.From
	}
}

// holes lists a hole, and the plain gaps that are packed after it within the window. It sets h to the last of
// them, and returns the rest.
func (w *listing) holes(h *Hole, b []byte) (rest []byte) {
	end := h.To / w.period
	if h.From >= w.inner.From && h.To <= w.inner.To && h.Full(w.period) {
		w.Full, w.hidden = append(w.Full, Span{end - h.Count, end}), w.hidden+h.Count
	} else if h.From < min(h.To, w.window.To) {
		w.Others = append(w.Others, *h)
	}
	w.Full = slices.Grow(w.Full, len(b)/4)
	room := w.Full[len(w.Full):][:len(b)/4]
	n, hidden := unpackGaps(room, b, end, w.inner.To/w.period)
	if n > 0 {
		last := room[n-1]
		h.Before, h.Count = h.Before+h.Count+last.From-end, last.Length()
		h.From, h.To = last.From*w.period, last.To*w.period
		w.Full, w.hidden = w.Full[:len(w.Full)+n], w.hidden+hidden
		w.stored += (last.To - end - hidden) * w.period
	}
	return b[4*n:]
}

// unpackGaps gives the slots of the plain gaps that follow one slot, and end by another. It returns their number and length.
func unpackGaps(room []Span, b []byte, end, limit int64) (n int, hidden int64) {
	for i := range room {
		word := int64(binary.LittleEndian.Uint32(b[4*i : 4*i+4]))
		length := word & (1<<lengthBits - 1)
		end += word>>lengthBits + length
		if word == 0 || end > limit {
			return i, hidden
		}
		room[i], hidden = Span{end - length, end}, hidden+length
	}
	return len(room), hidden
}
