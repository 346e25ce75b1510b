package scan

import "github.com/lacuna-archive/lacuna/model"

// touched is the buckets that one source's holes touch. Its user zeroes each as it takes it.
type touched struct {
	buckets []int32
	hidden  []hidden // by bucket
}

// hidden is what holes may hide in one bucket, and where the last of them begins.
type hidden struct{ atLeast, missing, inTail, lastFrom int64 }

// spread shares out the holes that touch a grid among its buckets. It returns their counts for the
// whole grid.
func (t *touched) spread(g *Grid, holes []model.Hole, period int64) (total model.Counts) {
	if len(t.hidden) < g.Buckets {
		t.buckets, t.hidden = make([]int32, 0, g.Buckets+1), make([]hidden, g.Buckets)
	}
	buckets, n := t.buckets[:cap(t.buckets)], 0
	var inside, gaps int64
	from, to, step, tiles := g.From, g.To, g.Step, g.tiles()
	perStep := 1 / float64(step)
	for j := range holes {
		h := &holes[j]
		// Nearly every hole is a short gap within one bucket, which a multiplication finds.
		i := int64(float64(max(h.From-from, 0)+1) * perStep)
		if begin := from + i*step; h.Count > 0 && h.From >= begin && h.To <= min(begin+step, to) && tiles {
			b := &t.hidden[i]
			buckets[n] = int32(i)
			n += int(uint64(b.missing-1) >> 63) // if it is the bucket's first, without a branch
			b.atLeast, b.missing, b.lastFrom = b.atLeast+h.Count, b.missing+h.Count, h.From
			inside, gaps = inside+h.Count, gaps+1
			continue
		}
		total.Add(h.Counts(period, g.Span))
		for i := g.firstAfter(h.From); i < g.Buckets && g.bucket(i).From < h.To; i++ {
			b, c := &t.hidden[i], h.Counts(period, g.bucket(i))
			if b.missing == 0 {
				buckets[n], n = int32(i), n+1
			}
			*b = hidden{b.atLeast + c.AtLeast, b.missing + c.Missing(), b.inTail + c.InTail, h.From}
		}
	}
	t.buckets = buckets[:n]
	total.Add(model.Counts{InGaps: inside, AtLeast: inside, Gaps: gaps})
	return total
}
