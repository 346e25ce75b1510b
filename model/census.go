package model

// holeSums adds up whole holes.
type holeSums struct {
	inGaps, inTail int64
	ended          int64 // the readings that epochs took before their tails
	gaps, tails    int32 // an empty tail does not count
}

func (h *Hole) sums(period int64) holeSums {
	switch {
	case h.Count > 0:
		return holeSums{inGaps: h.Count, gaps: 1}
	case h.To > h.From:
		return holeSums{inTail: (h.To - h.From) / period, ended: h.Before, tails: 1}
	}
	return holeSums{ended: h.Before}
}

func (s *holeSums) add(o holeSums) {
	s.inGaps, s.inTail, s.ended = s.inGaps+o.inGaps, s.inTail+o.inTail, s.ended+o.ended
	s.gaps, s.tails = s.gaps+o.gaps, s.tails+o.tails
}

func (s *holeSums) subtract(o holeSums) {
	s.add(holeSums{-o.inGaps, -o.inTail, -o.ended, -o.gaps, -o.tails})
}

// position is where a time lies among a timeline's holes.
type position struct {
	// passed adds up the holes that end no later than the time, less all but the endless tail. Only
	// differences matter, and recent times then need no look at older holes.
	passed holeSums
	// last is the last of those holes, and next the one after it.
	last, next Hole
}

// seek sets a zero position to that of a time.
func (t *Timeline) seek(p *position, time int64) {
	var n *holeTree
	var later forest
	for f := t.closed; len(f) > 0; f = n.children {
		i := f.at(time)
		for j := len(f) - 1; j > i; j-- {
			later = f[j:]
			p.passed.subtract(f[j].holeSums)
		}
		n = &f[i]
	}
	switch {
	case n != nil && n.seek(p, time, t.period):
	case later != nil:
		p.next = later.after(-1, t.period)
	default:
		p.next = t.Tail()
	}
}

// seek goes on in a leaf, and tells whether that has the next hole.
func (n *holeTree) seek(p *position, time, period int64) bool {
	if n.Gaps == nil {
		p.passed.subtract(n.holeSums)
		rest := skipHoles(n.packed, period, time, &p.passed, &p.last)
		if len(rest) > 0 {
			p.next = p.last
			p.next.unpackNext(rest, period)
		}
		return len(rest) > 0
	}
	i := n.passed(time, period)
	p.passed.subtract(holeSums{inGaps: n.hidden(i, len(n.Gaps)), gaps: int32(len(n.Gaps) - i)})
	if i > 0 {
		p.last = n.gap(i-1, period)
	}
	if i < len(n.Gaps) {
		p.next = n.gap(i, period)
	}
	return i < len(n.Gaps)
}

func (s *holeSums) counts() Counts {
	return Counts{InGaps: s.inGaps, AtLeast: s.inGaps, InTail: s.inTail, Gaps: int64(s.gaps), Tails: int64(s.tails)}
}

// between returns what the holes may hide in a window, given the positions of its two ends.
func between(from, to *position, period int64, life, window Span) Counts {
	whole, c := to.passed, to.next.Counts(period, window)
	whole.subtract(from.passed)
	if cut := &from.next; cut.From < window.From && cut.To <= window.To {
		whole.subtract(cut.sums(period))
		c.Add(cut.Counts(period, window))
	}
	c.Add(whole.counts())
	if first := from.next; first.From < life.From && !first.IsTail() {
		gap := first.Counts(period, window)
		c.Add(Counts{InGaps: -gap.InGaps, AtLeast: -gap.AtLeast, Gaps: -gap.Gaps})
		first.startAt(life.From)
		c.addHole(&first, period, window)
	}
	return c
}

// Counts returns what the holes may hide in a window, at a cost that hardly grows with their number.
func (t *Timeline) Counts(period int64, life, window Span) (c Counts) {
	t.AddCounts(&c, period, life, window)
	return c
}

// AddCounts is Counts in place. A copy would stall on the fresh stores.
func (t *Timeline) AddCounts(c *Counts, period int64, life, window Span) {
	var w counting
	w.period, w.start, w.window, w.Counts = period, life.From, window.Intersect(life), c
	if w.window.Empty() {
		return
	}
	t.mustHave(w.window)
	w.forest(t.closed)
	if t.from < w.window.To {
		w.hole(t.Tail())
	}
	c.InGaps, c.AtLeast, c.InTail = c.InGaps+w.whole.inGaps, c.AtLeast+w.whole.inGaps, c.InTail+w.whole.inTail
	c.Gaps, c.Tails = c.Gaps+int64(w.whole.gaps), c.Tails+int64(w.whole.tails)
}

// counting adds up the holes in a window of a source's life.
type counting struct {
	period, start int64
	window        Span
	whole         holeSums
	*Counts       // of the others
}

func (w *counting) hole(h Hole) {
	h.startAt(w.start)
	w.addHole(&h, w.period, w.window)
}

func (w *counting) forest(f forest) {
	f = f.endingAfter(w.window.From)
	for k := 0; k < len(f) && f[k].from < w.window.To; k++ {
		switch n := &f[k]; {
		case n.from >= w.window.From && n.to <= w.window.To:
			w.whole.add(n.holeSums)
		case n.children != nil:
			w.forest(n.children)
		case n.Gaps == nil:
			w.packed(n.packed)
		default:
			w.train(n)
		}
	}
}

func (w *counting) train(n *holeTree) {
	first, i, j, end := n.touching(w.window, w.period)
	w.whole.inGaps, w.whole.gaps = w.whole.inGaps+n.hidden(i, j), w.whole.gaps+int32(j-i)
	if first < i {
		w.hole(n.gap(first, w.period))
	}
	if j < end {
		w.hole(n.gap(j, w.period))
	}
}

func (w *counting) packed(b []byte) {
	var h Hole
	for b = skipHoles(b, w.period, w.window.From, new(holeSums), &h); len(b) > 0 && h.To < w.window.To; {
		b = h.unpackNext(b, w.period)
		w.hole(h)
		b = skipHoles(b, w.period, w.window.To, &w.whole, &h)
	}
}

// Census is what a timeline alone can tell of a window.
type Census struct {
	Counts
	// Stored is the number of stored readings, apart from those in Uncounted.
	Stored int64
	// Uncounted is empty, unless an end of the window lies inside a slot, or between two holes that
	// have both readings and pauses between them, or before a gap that is doubted. Only the readings themselves can then tell.
	Uncounted [2]Span
}

// Census sets c to the census of a window. Readings are numbered, so those between two holes can be
// counted without a look at them.
func (t *Timeline) Census(c *Census, period int64, life, window Span) {
	*c = Census{}
	w := window.Intersect(life)
	if w.Empty() {
		return
	}
	t.mustHave(w)
	var from, to position
	t.seek(&from, w.From)
	t.seek(&to, w.To)
	c.Counts = between(&from, &to, period, life, w)
	first, firstKnown := from.storedBefore(w.From, period)
	end, endKnown := to.storedBefore(w.To, period)
	if w.From%period != 0 || w.To%period != 0 || w.From < t.doubtedTo || (!firstKnown || !endKnown) && from.next.From > w.To {
		c.Uncounted[0] = window
		return
	}
	if !firstKnown {
		c.Uncounted[0] = Span{w.From, from.next.From}
		first, _ = from.storedBefore(from.next.From, period)
	}
	if !endKnown {
		c.Uncounted[1] = Span{to.last.To, w.To}
		end, _ = to.storedBefore(to.last.To, period)
	}
	c.Stored = end - first
}

// storedBefore returns the number of stored readings before a slot boundary at the position, less a
// constant, and whether the numbering tells it.
func (p *position) storedBefore(time, period int64) (n int64, known bool) {
	var begun int64 // the readings that the next hole's epoch took before the last hole ended
	if p.last.Epoch == p.next.Epoch {
		begun = p.last.Before + p.last.Count
	}
	switch n = p.passed.ended - p.passed.inGaps; {
	case time >= p.next.From:
		return n + p.next.Before, true
	case time == p.last.To || begun == p.next.Before:
		return n + begun, true
	}
	return n + begun + (time-p.last.To)/period, (p.next.Before-begun)*period == p.next.From-p.last.To
}
