package model

import "iter"

// LevelSource is what a level question needs to know of a source, besides its facts.
//
// A source's level throughout a slot is its last reading in the window of one hold that ends with
// that slot. Where the window has no reading, the source is off.
type LevelSource struct {
	Period int64
	// Hold is a whole number of periods. With 0, none was declared: a reading then stands for its
	// own slot, and the source's pauses are not trusted.
	Hold int64
	// Life is from the source's start to its end. A hold runs past the end, but not past Until, where
	// the stream begins in a later term.
	Life  Span
	Until int64
	// Blind tells that a reading of an earlier term, which this source cannot see, may still have been
	// held at its start.
	Blind bool
	// Limits are those that still hold.
	Limits Limits
}

// Reach returns how long a reading can stand after the end of its own slot.
func (s *LevelSource) Reach() int64 { return max(s.Hold-s.Period, 0) }

// Window returns the time whose holes count in a bucket: the source's part of the bucket, and as
// much before it as a reading can reach.
func (s *LevelSource) Window(bucket Span) Span {
	w := bucket.Intersect(Span{s.Life.From, s.Until})
	if w.Empty() {
		return Span{}
	}
	return Span{max(w.From-s.Reach(), 0), w.To}
}

// Unseen returns the time before a Blind source's start that counts as a tail, which is never listed.
func (s *LevelSource) Unseen() Hole {
	if !s.Blind {
		return Hole{}
	}
	return Hole{From: max(s.Life.From-s.Reach(), 0), To: s.Life.From}
}

// Full tells whether the hole is a gap with a reading in each of its slots.
func (h *Hole) Full(period int64) bool { return h.Count > 0 && h.Count*period == h.To-h.From }

// Stretch is some whole slots in which a source has a level, or may have one.
type Stretch struct {
	Span
	// Values, if any, has a stored reading for each slot. The other fields are then zero.
	Values []float64
	// Held tells that a stored reading stands for these slots, unless a later one was taken. Value is it.
	Value float64
	Held  bool
	// Doubtful tells that the level may be that of an absent reading, so anything within the limits.
	// Certain tells that the source surely has a level.
	Doubtful, Certain bool
}

// Bounds returns what the source adds to the bounds of a sum in a Doubtful stretch.
func (st *Stretch) Bounds(l Limits) (lower, upper float64) {

	if st.Certain {
		return l.Min, l.Max
	}
	return min(0, l.Min), max(0, l.Max)
}

// Stretches appends, in time order, the stretches of a source within a window of whole slots. Runs
// and holes are in time order, and have all that touches the window. Of what lies within reach before
// it, they have the last reading and the holes after that. Both are as the amendments give them.
func (s *LevelSource) Stretches(dst []Stretch, runs []Fact, holes []Hole, a *Amendments, window Span) []Stretch {
	w := s.newSweep(dst, a, window)
	for i := range runs {
		run := &runs[i]
		holes = w.holesBefore(holes, run.Time)
		for from, values := range run.InSlots(s.Period) {
			w.readings(from, values)
		}
	}
	return w.finish(holes)
}

// InSlots yields the values of a run, as many at a time as lie in consecutive slots, and when those begin.
func (f *Fact) InSlots(period int64) iter.Seq2[int64, []float64] {
	return func(yield func(from int64, values []float64) bool) {
		for first, n := 0, f.Len(); first < n; {
			from, end := Floor(f.At(first), period), n
			if f.Last() >= from+int64(n-first)*period { // some slot is skipped
				for end = first + 1; f.At(end) < from+int64(end-first+1)*period; {
					end++
				}
			}
			if !yield(from, f.Values[first:end]) {
				return
			}
			first = end
		}
	}
}

// sweep goes through a source's readings and holes in time order. Each leaves its mark on the slots
// that follow, up to some time.
type sweep struct {
	*LevelSource
	amendments *Amendments
	window     Span
	out        []Stretch
	at         int64 // all before is in out

	value                   float64 // of the last stored reading
	held, doubtful, certain int64   // the times until which those hold
}

func (s *LevelSource) newSweep(dst []Stretch, a *Amendments, window Span) sweep {
	w := sweep{LevelSource: s, amendments: a, out: dst, window: window.Intersect(Span{s.Life.From, s.Until})}
	w.at = w.window.From
	if s.Hold == 0 {
		w.doubtful = s.Life.To
	} else if s.Blind {
		w.doubtful = s.Life.From + s.Reach()
	}
	return w
}

// holesBefore passes the holes that begin before a time, and returns the others.
func (w *sweep) holesBefore(holes []Hole, time int64) []Hole {
	for ; len(holes) > 0 && holes[0].From < time; holes = holes[1:] {
		w.hole(&holes[0])
	}
	return holes
}

func (w *sweep) finish(holes []Hole) []Stretch {
	w.holesBefore(holes, Forever)
	w.advance(w.window.To)
	return w.out
}

// readings passes stored readings in consecutive slots.
func (w *sweep) readings(from int64, values []float64) {
	w.advance(from)
	to := from + int64(len(values))*w.Period
	if in := w.window.Intersect(Span{from, to}); !in.Empty() {
		shown := values
		if in != (Span{from, to}) {
			shown = values[(in.From-from)/w.Period : (in.To-from)/w.Period]
		}
		w.out, w.at = append(w.out, Stretch{Span: in, Values: shown}), in.To
	}
	w.hold(values[len(values)-1], to)
}

// hold lets a stored reading stand beyond the end of its slot.
func (w *sweep) hold(value float64, slotEnd int64) {
	w.value, w.held = value, slotEnd+w.Reach()
	if w.Hold != 0 {
		w.doubtful = 0
	}
}

func (w *sweep) hole(h *Hole) {
	w.advance(h.From)
	if w.Hold != 0 { // else every slot without a reading is doubtful anyway
		w.doubtful = min(h.To, w.window.To) + w.Reach()
	}
	// A window surely has one of a gap's readings if it has more of the gap's slots than are empty.
	switch hold, empty := w.Period+w.Reach(), h.To-h.From-h.Count*w.Period; {
	case h.IsTail() || empty >= hold:
	case len(w.amendments.RetractedIn(h.Span())) == 0:
		w.makeCertain(Span{h.From + empty, h.To + w.Reach() - empty})
	default:
		for _, span := range w.amendments.surelyHeld(*h, w.Period, hold) {
			w.makeCertain(span)
		}
	}
}

func (w *sweep) makeCertain(s Span) {
	w.advance(s.From)
	w.certain = s.To
}

// advance passes slots without a stored reading.
func (w *sweep) advance(to int64) {
	for to = min(to, w.window.To); w.at < to; {
		end := to
		for _, until := range [...]int64{w.held, w.doubtful, w.certain} {
			if until > w.at {
				end = min(end, until)
			}
		}
		st := Stretch{Span: Span{w.at, end}, Held: w.held > w.at, Doubtful: w.doubtful > w.at}
		if st.Certain = st.Held || w.certain > w.at; st.Held {
			st.Value = w.value
		}
		if w.at = end; st.Held || st.Doubtful {
			w.out = append(w.out, st)
		}
	}
}
