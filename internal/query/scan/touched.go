package scan

import "github.com/lacuna-archive/lacuna/model"

// touched is the buckets that one source's holes touch.
type touched struct {
	model.Sieve
	known []knownSlots // by bucket
}

// knownSlots remembers a bucket's slots. When a site is cut off, a long hole covers the same
// buckets in source after source.
type knownSlots struct {
	window model.Span
	period int64
	slots  model.Slots
}

func (t *touched) slotsOf(i int, window model.Span, period int64) model.Slots {
	k := &t.known[i]
	if k.window != window || k.period != period {
		k.window, k.period, k.slots = window, period, model.SlotsOf(window, period)
	}
	return k.slots
}

// spread shares out a source's holes among the buckets of a grid, but for those that it leaves to
// silences. It returns their counts for the whole grid.
func (t *touched) spread(g *model.Grid, s *source, row uint8, silent *silences) model.Counts {
	if t.Reset(g.Buckets); len(t.known) < g.Buckets {
		t.known = make([]knownSlots, g.Buckets)
	}
	if g.Partitions() {
		s.timeline.Sift(&t.Sieve, s.life(), g.Span, g.Step)
	} else {
		t.Others = s.timeline.Holes(t.Others, s.life(), g.Span)
	}
	total := t.Counted
	for j := range t.Others {
		h := &t.Others[j]
		total.Add(h.Counts(s.Period, g.Span))
		length := (h.To - h.From) / s.Period
		from, to := silent.note(g, s, row, h)
		for i := g.FirstAfter(h.From); i < g.Buckets; i++ {
			if from <= i && i < to {
				i = to - 1
				continue
			}
			b, w := &t.Hidden[i], g.Bucket(i)
			if w.From >= h.To {
				break
			}
			if b.AtLeast+b.Doubtful == 0 {
				t.Touched = append(t.Touched, int32(i))
			}
			fewest, most := h.Hide(length, t.slotsOf(i, w.Intersect(h.Span()), s.Period))
			b.AtLeast, b.Doubtful, b.LastFrom = b.AtLeast+fewest, b.Doubtful+most-fewest, max(b.LastFrom, h.From)
			if h.IsTail() {
				b.InTail += most
			}
		}
	}
	return total
}
