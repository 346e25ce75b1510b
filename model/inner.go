package model

// The facts of some days have a timeline of their own. Its first holes and its last depend on the facts of other days. Those
// between them, its inner holes, do not: they are holes of the whole timeline too, and lie within those days. So a
// history can be kept in pieces, and a timeline can leave out the inner holes of any piece until they are needed.

// InnerHoles returns those among all the holes of a timeline, as [Timeline.Stretch] gives them, and how many come before.
func InnerHoles(holes []Hole) (inner []Hole, leading int) {
	if len(holes) == 1 {
		return nil, 0
	}
	leading = 1
	if h := holes[1]; !h.IsTail() && h.Epoch == holes[0].To && h.From == h.Epoch {
		leading++
	}
	return holes[leading : len(holes)-1], leading
}

// JoinHoles turns the holes of some facts into those of later facts too, given theirs. Both may lack inner holes, of which
// the later ones begin no earlier than lackedFrom. It fails if the facts conflict, or are not in that order.
func JoinHoles(holes, later []Hole, lackedFrom, period int64) (_ []Hole, ok bool) {
	_, leading := InnerHoles(later)
	if leading == 0 {
		return holes, true
	}
	holes, tail := holes[:len(holes)-1], holes[len(holes)-1]
	before := later[leading-1]
	if tail.From > min(later[leading].From, lackedFrom) || !before.IsTail() && tail.From > before.To {
		return nil, false
	}
	first := Known{Epoch: later[0].To, From: before.To, To: before.To, Before: before.Count}
	holes, err := tail.split(holes, first, period)
	if err != nil {
		return nil, false
	}
	return append(holes[:len(holes)-1], later[leading:]...), true
}

// Limit says that the timeline may lack holes that do not touch a span. To ask it about those is a bug, which stops the program.
func (t *Timeline) Limit(whole Span) { t.lacksBefore, t.lacksLast = whole.From, Forever-whole.To }

// Whole returns that span.
func (t *Timeline) Whole() Span { return Span{t.lacksBefore, Forever - t.lacksLast} }

// mustHave takes a window that is not empty.
func (t *Timeline) mustHave(window Span) {
	if max(window.From, 0) < t.lacksBefore || window.To > Forever-t.lacksLast {
		panic("a bug in lacuna has asked for holes that were not loaded; please report it")
	}
}
