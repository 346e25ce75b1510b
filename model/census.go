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
	n := t.closed
	if n == nil {
		p.next = t.Tail()
		return
	}
	var later *holeTree
	for n.children != nil {
		i := n.childAt(time)
		for j := len(n.children) - 1; j > i; j-- {
			later = &n.children[j]
			p.passed.subtract(later.holeSums)
		}
		n = &n.children[i]
	}
	p.passed.subtract(n.holeSums)
	switch rest := skipHoles(n.packed, t.period, time, &p.passed, &p.last); {
	case len(rest) > 0:
		p.next = p.last
		p.next.unpackNext(rest, t.period)
	case later != nil:
		for later.children != nil {
			later = &later.children[0]
		}
		p.next.unpackNext(later.packed, t.period)
	default:
		p.next = t.Tail()
	}
}

// between returns what the holes may hide in a window, given the positions of its two ends.
func between(from, to *position, period int64, life, window Span) Counts {
	whole, c := to.passed, to.next.Counts(period, window)
	whole.subtract(from.passed)
	if cut := &from.next; cut.From < window.From && cut.To <= window.To {
		whole.subtract(cut.sums(period))
		c.Add(cut.Counts(period, window))
	}
	c.Add(Counts{InGaps: whole.inGaps, AtLeast: whole.inGaps, InTail: whole.inTail, Gaps: int64(whole.gaps), Tails: int64(whole.tails)})
	if first := &from.next; first.From < life.From && !first.IsTail() {
		gap := first.Counts(period, window)
		c.Add(Counts{InGaps: -gap.InGaps, AtLeast: -gap.AtLeast, Gaps: -gap.Gaps})
		c.Add(first.inLife(life.From).Counts(period, window))
	}
	return c
}

// Counts returns what the holes may hide in a window, at a cost that does not grow with their number.
func (t *Timeline) Counts(period int64, life, window Span) Counts {
	if window = window.Intersect(life); window.Empty() {
		return Counts{}
	}
	var from, to position
	t.seekNext(&from, window.From)
	if from.next.To > window.To { // as for most short windows
		return between(&from, &from, period, life, window)
	}
	t.seekNext(&to, window.To)
	return between(&from, &to, period, life, window)
}

// seekNext is seek for a caller that needs no last hole. Most windows end after it, and then no leaf is read.
func (t *Timeline) seekNext(p *position, time int64) {
	if t.closed != nil && t.closed.to <= time {
		p.next = t.Tail()
	} else {
		t.seek(p, time)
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
