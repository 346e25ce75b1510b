package model

import (
	"cmp"
	"slices"
)

// Timeline is all that is known of one source's history, apart from the readings themselves: its
// holes, in time order. Whatever lies between two holes is stored readings and pauses, so neither
// costs anything here. Each epoch has exactly one tail, which may be empty. The same facts give the
// same holes in any order of arrival.
//
// The zero Timeline knows nothing. A copy is a snapshot: later changes do not show in it.
type Timeline struct {
	period int64
	closed forest // every hole but the last
	// The last hole, an endless tail. The epoch is held plus one, so that zero means none.
	epoch1, from, before int64
	ending               Ending
	// doubtedTo is the end of a gap that is shown as a tail; see [Timeline.DoubtedBefore].
	doubtedTo int64
	// It may lack holes in the first and the last so many milliseconds of all time; see [Timeline.Limit].
	lacksBefore, lacksLast int64
}

// NewTimeline returns the timeline of stretches that do not conflict or overlap, which it sorts.
func NewTimeline(period int64, ending Ending, known []Known) (Timeline, error) {
	t := Timeline{period: period, ending: ending}
	sortKnown(known)
	holes := make([]Hole, 1, len(known)+2)
	holes[0] = t.Tail()
	for _, k := range known {
		last := len(holes) - 1
		if k.Count == 0 && k.To < holes[last].From {
			continue // a mark among readings
		}
		var err error
		if holes, err = holes[last].split(holes[:last], k, period); err != nil {
			return Timeline{}, err
		}
	}
	t.replace(t.Tail(), holes)
	return t, nil
}

func sortKnown(known []Known) {
	slices.SortFunc(known, func(a, b Known) int {
		if a.From != b.From {
			return cmp.Compare(a.From, b.From)
		}
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.To, b.To))
	})
}

// Period returns the source's period, or 0 if the timeline knows nothing.
func (t *Timeline) Period() int64 { return t.period }

// Tail returns the last hole, whatever the source's start and end.
func (t *Timeline) Tail() Hole {
	return Hole{Epoch: t.epoch1 - 1, From: t.from, To: Forever, Before: t.before}
}

// Ending returns the End fact that counts.
func (t *Timeline) Ending() Ending { return t.ending }

// End returns the time from which the source takes nothing, or Forever.
func (t *Timeline) End() int64 { return t.ending.End() }

// Add takes in a fact that conflicts with no earlier one. It calls added for each part of the fact
// that is new, with the span in which readings or counts have changed.
func (t *Timeline) Add(f *Fact, added func(part Fact, changed Span)) {
	t.period = f.Period
	switch f.Kind {
	case End:
		if f.Ending().Supersedes(t.ending) {
			t.ending = f.Ending()
			added(*f, Span{})
		}
	case Mark:
		if h, inside := t.locateMark(f); inside {
			t.fill(h, f, added)
		}
	case Run:
		if changed, ok := t.Continue(f); ok {
			added(*f, changed)
			return
		}
		for i := 0; i < f.Len(); {
			h, j, inside := t.locate(f, i)
			if inside {
				part := f.Slice(i, j)
				t.fill(h, &part, added)
			}
			i = j
		}
	}
}

// ContinuedBy tells whether a fact is the usual one: a run that takes up where the last anchor
// leaves off, of a source that has no end. It is news, and in conflict with nothing.
func (t *Timeline) ContinuedBy(f *Fact) bool {
	return f.Kind == Run && f.Epoch+1 == t.epoch1 && f.Seq-1 == t.before && f.Time >= t.from && t.End() == Forever
}

// Continue is Add for a fact by which the timeline is continued, and does nothing with any other.
// Such a fact only moves the tail, so it needs no look at the other holes.
func (t *Timeline) Continue(f *Fact) (changed Span, ok bool) {
	if !t.ContinuedBy(f) {
		return Span{}, false
	}
	changed = Span{t.from, t.from + f.Period}
	if last := f.Last(); last >= changed.To {
		changed.To = Floor(last, f.Period) + f.Period
	}
	t.from, t.before = changed.To, t.before+int64(f.Len())
	return changed, true
}

// fill takes in a fact that lies in a hole.
func (t *Timeline) fill(h Hole, f *Fact, added func(Fact, Span)) {
	var room [leafHoles + 2]Hole
	holes := t.beside(room[:0], h)
	if holes, filled := fill(holes, slices.Index(holes, h), f, added); filled {
		t.replace(h, holes)
	}
}

// fill returns some holes as a fact that lies in hole i leaves them, and tells whether they changed.
func fill(holes []Hole, i int, f *Fact, added func(Fact, Span)) ([]Hole, bool) {
	var room [3]Hole
	h, k := holes[i], f.Known()
	left, err := h.split(room[:0], k, f.Period)
	if err != nil || len(left) == 1 && left[0] == h {
		return holes, false
	}
	changed := h.Span()
	if h.IsTail() {
		changed = Span{max(h.From, k.Epoch), max(k.To, k.Epoch+1)}
	}
	added(*f, changed)
	return slices.Replace(holes, i, i+1, left...), true
}

// beside appends the holes that are kept together with h: those of its leaf, or the last hole alone.
func (t *Timeline) beside(dst []Hole, h Hole) []Hole {
	if h.To == Forever {
		return append(dst, h)
	}
	return t.closed.beside(dst, h, t.period)
}

// replace puts other holes in place of all that are kept together with h.
func (t *Timeline) replace(h Hole, with []Hole) {
	if h.To != Forever {
		t.closed = t.closed.replace(h, with, t.period)
		return
	}
	last := len(with) - 1
	t.epoch1, t.from, t.before = with[last].Epoch+1, with[last].From, with[last].Before
	if last > 0 {
		t.closed = t.closed.replace(h, with[:last], t.period)
	}
}

// After returns the first hole that ends after a time.
func (t *Timeline) After(time int64) Hole {
	if len(t.closed) == 0 || time >= t.closed.end() {
		return t.Tail()
	}
	return t.closed.after(time, t.period)
}

// locate returns the readings from i to j-1 of a run that lie all inside h, or all before it.
func (t *Timeline) locate(f *Fact, i int) (h Hole, j int, inside bool) {
	at := f.At(i)
	h = t.After(at)
	if at < h.From {
		return h, f.Before(h.From), false
	}
	return h, f.Before(h.To), true
}

// locateMark returns the hole in which a mark lies, edges included, or else the next hole. Where
// holes meet at the mark, it picks the one that the mark's epoch can belong to.
func (t *Timeline) locateMark(f *Fact) (h Hole, inside bool) {
	h = t.After(f.Time)
	if h.Epoch != f.Epoch && (h.From > f.Time || h.Epoch > f.Epoch) {
		h = t.After(f.Time - 1)
	}
	return h, h.From <= f.Time
}

// Holes appends the holes that touch a window, whole and in time order. Life is the source's start
// and end, to which tails are cut.
func (t *Timeline) Holes(dst []Hole, life, window Span) []Hole {
	window = window.Intersect(life)
	if window.Empty() {
		return dst
	}
	t.mustHave(window)
	return t.withTail(t.closed.collect(dst, window, t.period), len(dst), life, window)
}

// withTail adds the endless tail to the other holes that touch a window, which are those from some
// index on, and cuts the tails to the source's life.
func (t *Timeline) withTail(dst []Hole, first int, life, window Span) []Hole {
	if t.from < window.To {
		dst = append(dst, Hole{})
		h := &dst[len(dst)-1]
		h.Epoch, h.From, h.To, h.Before = t.epoch1-1, t.from, Forever, t.before
	}
	if len(dst) > first {
		dst[first].startAt(life.From)
		last := &dst[len(dst)-1]
		last.To = min(last.To, life.To)
	}
	return dst
}

// Stretch appends every hole that ends after from and begins no later than to, as the timeline
// holds it: empty tails too, and nothing cut. Replicas compare these.
func (t *Timeline) Stretch(dst []Hole, from, to int64) []Hole {
	dst = t.closed.stretch(dst, from, to, t.period)
	if t.from <= to {
		dst = append(dst, t.Tail())
	}
	return dst
}

// Digest returns a checksum of the holes that end after from and no later than to.
func (t *Timeline) Digest(from, to int64) uint64 {
	sum := t.closed.digestTo(to, t.period) - t.closed.digestTo(min(from, to), t.period)
	if to == Forever {
		sum += t.Tail().Digest()
	}
	return sum
}

// Needs tells whether a mark that was added still bounds a hole. Any other says nothing more.
func (t *Timeline) Needs(mark *Fact) bool {
	return t.After(mark.Time-1).From <= mark.Time
}
