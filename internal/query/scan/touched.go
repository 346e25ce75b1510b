package scan

import "github.com/lacuna-archive/lacuna/model"

// touched is the buckets that one source's holes touch.
type touched struct{ model.Sieve }

// spread shares out a source's holes among the buckets of a grid, but for those that it leaves to
// silences. It returns their counts for the whole grid.
func (t *touched) spread(g *model.Grid, s *source, row uint8, silent *silences) model.Counts {
	t.Reset(g.Buckets)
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
			fewest, most := h.Hide(length, model.SlotsOf(w.Intersect(h.Span()), s.Period))
			b.AtLeast, b.Doubtful, b.LastFrom = b.AtLeast+fewest, b.Doubtful+most-fewest, max(b.LastFrom, h.From)
			if h.IsTail() {
				b.InTail += most
			}
		}
	}
	return total
}
