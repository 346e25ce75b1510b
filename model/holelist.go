package model

import (
	"encoding/binary"
)

// HoleList has holes in the form that is quickest to add up.
type HoleList struct {
	// Full has the full gaps that lie wholly in the window. They are counted in slots, and not in milliseconds.
	Full []Span
	// Others has the other holes, as [Timeline.Holes] gives them.
	Others []Hole
	// Pausing has the stretches between holes that may have a pause.
	Pausing []Span
	// Bins, unless it is nil, takes most full gaps in place of Full.
	Bins Bins
}

// Bins adds up plain gaps straight from their packed form. Each call goes through those that some bytes begin with.
type Bins interface {
	// Add takes those that follow a slot and end by a later one. It returns their number, their length, and where the last ends.
	Add(packed []byte, end, limit int64) (n int, hidden, passed int64)
	// Skip passes those that end within so many slots. It returns their number, and after how many slots the last ends.
	Skip(packed []byte, room int64) (n int, slots int64)
}

// Reset empties the list.
func (l *HoleList) Reset() { l.Full, l.Others, l.Pausing = l.Full[:0], l.Others[:0], l.Pausing[:0] }

// List appends the holes that touch a window, and sets c to its census. What that leaves uncounted reaches from the
// window's ends to slot boundaries.
func (t *Timeline) List(l *HoleList, c *Census, period int64, life, window Span) {
	*c = Census{}
	window = window.Intersect(life)
	if window.Empty() {
		return
	}
	w := listing{HoleList: l, window: window, period: period, doubtedTo: t.doubtedTo}
	w.inner.From = min(Ceil(window.From, period), window.To)
	w.inner.To = max(Floor(window.To, period), w.inner.From)
	w.counted = w.inner
	others := len(l.Others)
	if t.closed != nil {
		w.tree(t.closed)
	}
	w.reach(new(t.Tail()))
	l.Others = t.withTail(l.Others, others, life, window)

	c.InGaps, c.AtLeast, c.Gaps = w.hidden, w.hidden, w.gaps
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
	period, doubtedTo int64
	// Inner is the window's whole slots, and counted those of them whose readings follow from their numbers.
	window, inner, counted Span
	at, drift              int64 // the end of the last hole, and the drift there
	stored                 int64 // readings, times the period
	gaps, hidden           int64 // those that are not among the Others, and their slots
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
			b = w.skip(&h, b)
		} else {
			w.reach(&h)
			b = w.holes(&h, b)
		}
		w.at, w.drift = h.To, h.driftAtTo(w.period)
	}
}

// skip passes holes that are packed after h, and end before the window. It sets h to the last of them, and returns the rest.
func (w *listing) skip(h *Hole, b []byte) (rest []byte) {
	if w.Bins == nil {
		return skipHoles(b, w.period, w.window.From, new(holeSums), h)
	}
	n, slots := w.Bins.Skip(b, (w.window.From-h.To)/w.period)
	if n > 0 {
		h.pass(slots, lengthOfLast(b[:4*n]), w.period)
	}
	return b[4*n:]
}

// reach counts the readings between the last hole and the next.
func (w *listing) reach(next *Hole) {
	between := Span{w.at, next.From}
	if between.Intersect(w.window).Empty() {
		return
	}
	readings := next.Before * w.period
	if w.at > next.Epoch {
		readings -= w.at - w.drift
	}
	if readings != between.Length() || next.To == w.doubtedTo {
		w.Pausing = append(w.Pausing, between.Intersect(w.window).Whole(w.period))
	}
	switch in := between.Intersect(w.inner); {
	case in.Empty():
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
		w.Full, w.gaps, w.hidden = append(w.Full, Span{end - h.Count, end}), w.gaps+1, w.hidden+h.Count
	} else if h.From < min(h.To, w.window.To) {
		w.Others = append(w.Others, *h)
	}
	n, hidden, passed := w.plainGaps(b, end)
	if n > 0 {
		h.pass(passed-end, lengthOfLast(b[:4*n]), w.period)
		w.gaps, w.hidden, w.stored = w.gaps+int64(n), w.hidden+hidden, w.stored+(passed-end-hidden)*w.period
	}
	return b[4*n:]
}

// plainGaps lists those that follow a slot, and lie in the window. It returns their number, their length, and where the last ends.
func (w *listing) plainGaps(b []byte, end int64) (n int, hidden, passed int64) {
	full, limit := w.Full, w.inner.To/w.period
	if w.Bins != nil && end < limit {
		return w.Bins.Add(b, end, limit)
	}
	for ; 4*n+4 <= len(b); n++ {
		word := int64(binary.LittleEndian.Uint32(b[4*n : 4*n+4]))
		from, length := end+word>>lengthBits, word&(1<<lengthBits-1)
		if word == 0 || from+length > limit {
			break
		}
		full, hidden, end = append(full, Span{from, from + length}), hidden+length, from+length
	}
	w.Full = full
	return n, hidden, end
}
