package model

// HoleList has holes in the form that is quickest to add up.
type HoleList struct {
	// Trains has most full gaps that lie wholly in the window. They share the timeline's memory.
	Trains []Train
	// Others has the other holes, as [Timeline.Holes] gives them.
	Others []Hole
	// Pausing has the stretches between holes that may have a pause.
	Pausing []Span
}

// Reset empties the list.
func (l *HoleList) Reset() { l.Trains, l.Others, l.Pausing = l.Trains[:0], l.Others[:0], l.Pausing[:0] }

// List appends the holes that touch a window, and sets c to its census. What that leaves uncounted reaches from the
// window's ends to slot boundaries.
func (t *Timeline) List(l *HoleList, c *Census, period int64, life, window Span) {
	*c = Census{}
	window = window.Intersect(life)
	if window.Empty() {
		return
	}
	t.mustHave(window)
	var w listing // filled field by field: copying a literal stalls on its fresh stores
	w.HoleList, w.window, w.period, w.doubtedTo = l, window, period, t.doubtedTo
	from := min(Ceil(window.From, period), window.To)
	inner := Span{from, max(Floor(window.To, period), from)}
	w.inner, w.counted = inner, inner
	others := len(l.Others)
	w.forest(t.closed)
	w.reach(t.epoch1-1, t.from, t.from-t.before*period, false)
	l.Others = t.withTail(l.Others, others, life, window)

	c.InGaps, c.AtLeast, c.Gaps = w.hidden, w.hidden, w.gaps
	for i := range l.Others[others:] {
		c.addHole(&l.Others[others+i], period, window)
	}
	if window.From < t.doubtedTo {
		c.Uncounted[0] = window
		return
	}
	c.Stored, c.Uncounted[0], c.Uncounted[1] = w.stored/period, Span{window.From, w.counted.From}, Span{w.counted.To, window.To}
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

func (w *listing) forest(f forest) {
	for i := f.at(w.window.From); i < len(f) && w.at < w.window.To; i++ {
		switch n := &f[i]; {
		case n.to <= w.window.From:
			w.at, w.drift = n.to, n.drift
		case n.Gaps != nil:
			w.train(n)
		case n.children != nil:
			w.forest(n.children)
		default:
			w.packed(n.packed)
		}
	}
}

func (w *listing) train(n *holeTree) {
	if n.from > w.window.From {
		w.reach(n.epoch, n.from, n.drift, false)
	}
	w.at, w.drift = n.to, n.drift
	first, i, j, end := n.touching(w.window, w.period)
	if i < j {
		w.Trains = append(w.Trains, n.cut(i, j))
	}
	hidden := n.hidden(i, j)
	w.gaps, w.hidden = w.gaps+int64(j-i), w.hidden+hidden
	w.stored += w.inner.Intersect(Span{n.from, n.to}).Length() - hidden*w.period
	if first < i {
		w.cutGap(n.gap(first, w.period))
	}
	if j < end {
		w.cutGap(n.gap(j, w.period))
	}
}

func (w *listing) cutGap(h Hole) {
	w.Others, w.stored = append(w.Others, h), w.stored-h.Span().Intersect(w.inner).Length()
}

func (w *listing) packed(b []byte) {
	var h Hole
	if rest := skipHoles(b, w.period, w.window.From, new(holeSums), &h); len(rest) < len(b) {
		b, w.at, w.drift = rest, h.To, h.driftAtTo(w.period)
	}
	for len(b) > 0 && w.at < w.window.To {
		b = h.unpackNext(b, w.period)
		w.reach(h.Epoch, h.From, h.driftAtFrom(w.period), h.To == w.doubtedTo)
		if h.From < min(h.To, w.window.To) {
			w.Others = append(w.Others, h)
		}
		w.at, w.drift = h.To, h.driftAtTo(w.period)
	}
}

// reach counts the readings between the last hole and the next, given its beginning.
func (w *listing) reach(epoch, from, drift int64, doubted bool) {
	between := Span{w.at, from}
	if between.Intersect(w.window).Empty() {
		return
	}
	readings := from - drift
	if w.at > epoch {
		readings -= w.at - w.drift
	}
	if readings != between.Length() || doubted {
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
