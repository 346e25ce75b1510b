package model

// NoEpoch is the epoch of the tail before a timeline's first known epoch. A timeline does not know
// its source's start, which names that epoch.
const NoEpoch = -1

// Hole is a gap or a tail: the slots between two neighbouring anchors, with no stored reading.
type Hole struct {
	Epoch    int64
	From, To int64 // slot boundaries; To is Forever in an endless tail
	Before   int64 // readings that the epoch took before From
	Count    int64 // a gap hides readings Before+1 to Before+Count; 0 in a tail
}

// IsTail tells whether the number of readings in the hole is unknown.
func (h Hole) IsTail() bool { return h.Count == 0 }

// startAt makes the hole as a source that starts at some time knows it. Only a source's first hole can
// begin earlier: it has no epoch, or is a gap from the beginning of an epoch in an earlier term. The
// source cannot tell how many of those readings that term took, so from its start on it is a tail.
func (h *Hole) startAt(start int64) {
	if h.From < start || h.Epoch == NoEpoch {
		*h = Hole{Epoch: start, From: start, To: h.To}
	}
}

// Span returns the hole's range.
func (h Hole) Span() Span { return Span{h.From, h.To} }

// Counts returns what the hole may hide in a window, which must end before Forever.
func (h Hole) Counts(period int64, window Span) (c Counts) {
	c.addHole(&h, period, window)
	return c
}

// addHole adds that.
func (c *Counts) addHole(h *Hole, period int64, window Span) {
	all := Span{h.From, h.To}
	switch w := window.Intersect(all); {
	case w.Empty():
	case h.Count == 0:
		c.InTail, c.Tails = c.InTail+SlotsOf(w, period).Touch, c.Tails+1
	case w == all:
		c.InGaps, c.AtLeast, c.Gaps = c.InGaps+h.Count, c.AtLeast+h.Count, c.Gaps+1
	default:
		atLeast, missing := h.Hide(all.Length()/period, SlotsOf(w, period))
		c.InGaps, c.AtLeast, c.Gaps = c.InGaps+missing, c.AtLeast+atLeast, c.Gaps+1
	}
}

// Slots says how many slots overlap a window, and how many lie wholly in it.
type Slots struct{ Touch, Inside int64 }

// SlotsOf returns the slots of a window that is not empty.
func SlotsOf(w Span, period int64) Slots {
	first, last := w.From/period, (w.To-1)/period
	touch := last - first + 1
	if first*period < w.From {
		first++
	}
	if (last+1)*period > w.To {
		last--
	}
	return Slots{Touch: touch, Inside: max(0, last-first+1)}
}

// Hide returns the fewest and the most readings that a hole with a length in slots may hide in some of them.
func (h *Hole) Hide(length int64, s Slots) (fewest, most int64) {
	if h.Count == 0 {
		return 0, s.Touch
	}
	return max(0, h.Count-(length-s.Inside)), min(h.Count, s.Touch)
}

// Counts says what holes may hide in a window.
type Counts struct {
	InGaps      int64 // the most that known gaps can hide
	InTail      int64 // the most that unknown tails can hide
	AtLeast     int64 // how many are certainly absent
	Gaps, Tails int64 // the holes that touch the window
}

// Missing returns the most readings that can be absent. 0 means complete.
func (c Counts) Missing() int64 { return c.InGaps + c.InTail }

// Add adds the counts of other holes.
func (c *Counts) Add(o Counts) {
	c.InGaps += o.InGaps
	c.InTail += o.InTail
	c.AtLeast += o.AtLeast
	c.Gaps += o.Gaps
	c.Tails += o.Tails
}

// split appends what is left of the hole once k, which lies in it, is known.
func (h Hole) split(left []Hole, k Known, period int64) ([]Hole, error) {
	if k.Epoch != h.Epoch {
		if !h.IsTail() || k.Epoch < h.From || k.Epoch < h.Epoch {
			return nil, overlap(k.Epoch, k.From)
		}
		left = append(left, Hole{Epoch: h.Epoch, From: h.From, To: k.Epoch, Before: h.Before})
		h = Hole{Epoch: k.Epoch, From: k.Epoch, To: h.To}
	}
	left, err := appendGap(left, Hole{h.Epoch, h.From, k.From, h.Before, k.Before - h.Before}, period)
	if err != nil {
		return nil, err
	}
	rest := Hole{Epoch: h.Epoch, From: k.To, To: h.To, Before: k.Before + k.Count}
	if h.IsTail() {
		return append(left, rest), nil
	}
	rest.Count = h.Before + h.Count - rest.Before
	return appendGap(left, rest, period)
}

// appendGap appends the stretch between two anchors of one epoch, unless it is a pause.
func appendGap(holes []Hole, g Hole, period int64) ([]Hole, error) {
	switch {
	case g.Count == 0:
		return holes, nil
	case g.Count < 0:
		return nil, conflictf("the numbers would run backwards, from %d readings taken before %d to %d before %d",
			g.Before, g.From, g.Before+g.Count, g.To)
	case g.Count > (g.To-g.From)/period:
		return nil, tooMany(g.Count, g.From, g.To, period)
	}
	return append(holes, g), nil
}
