package model

// PauseDoubter finds the slots in which a source would count as off, but would not under the longer hold that its
// producer may have meant. They have no stored reading, and count as retracted ones do. They lie in no hole.
type PauseDoubter struct {
	// Period, Hold and Former are whole numbers of periods.
	Period, Hold, Former int64
	// Spans has what was found, in order and apart.
	Spans []Span
	// open is in doubt, up to the next reading or hole.
	open Span
}

// Begin starts at a slot boundary before which nothing is known.
func (d *PauseDoubter) Begin(at int64) { d.open = Span{at, at + d.Former - d.Period} }

// Add passes the next runs, and the holes that begin before a time. Both are in order. It returns the other holes.
func (d *PauseDoubter) Add(runs []Fact, holes []Hole, before int64) []Hole {
	for i := range runs {
		for j := range runs[i].Len() {
			slot := Floor(runs[i].At(j), d.Period)
			holes = d.passHoles(holes, slot)
			d.Readings(Span{slot, slot + d.Period})
		}
	}
	return d.passHoles(holes, before)
}

// Readings passes slots that each have a reading.
func (d *PauseDoubter) Readings(slots Span) {
	d.End(slots.From)
	last := slots.To - d.Period
	d.open = Span{last + d.Hold, last + d.Former}
}

func (d *PauseDoubter) passHoles(holes []Hole, before int64) []Hole {
	for ; len(holes) > 0 && holes[0].From < before; holes = holes[1:] {
		h := &holes[0]
		if d.End(h.From); h.To != Forever {
			d.Begin(h.To)
		}
	}
	return holes
}

// End says that nothing else lies before a time.
func (d *PauseDoubter) End(at int64) {
	d.add(Span{d.open.From, min(d.open.To, at)})
	d.open = Span{}
}

func (d *PauseDoubter) add(s Span) {
	switch last := len(d.Spans) - 1; {
	case s.Empty():
	case last >= 0 && d.Spans[last].To >= s.From:
		d.Spans[last].To = max(d.Spans[last].To, s.To)
	default:
		d.Spans = append(d.Spans, s)
	}
}
