package scan

import "github.com/lacuna-archive/lacuna/model"

// touched is the buckets that one source's holes touch. Its user zeroes each as it takes it.
type touched struct {
	buckets []int32
	hidden  []hidden // by bucket
	known   []knownSlots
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

// hidden is what holes may hide in one bucket, and where the last of them begins.
type hidden struct{ atLeast, missing, inTail, lastFrom int64 }

// spread shares out the holes that touch a grid among its buckets. It returns their counts for the
// whole grid.
func (t *touched) spread(g *Grid, holes []model.Hole, period int64) (total model.Counts) {
	if len(t.hidden) < g.Buckets {
		t.buckets, t.hidden, t.known = make([]int32, 0, g.Buckets+1), make([]hidden, g.Buckets), make([]knownSlots, g.Buckets)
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
		length := (h.To - h.From) / period
		for i := g.firstAfter(h.From); i < g.Buckets; i++ {
			b, w := &t.hidden[i], g.bucket(i)
			if w.From >= h.To {
				break
			}
			if b.missing == 0 {
				buckets[n], n = int32(i), n+1
			}
			fewest, most := h.Hide(length, t.slotsOf(i, w.Intersect(model.Span{From: h.From, To: h.To}), period))
			b.atLeast, b.missing, b.lastFrom = b.atLeast+fewest, b.missing+most, h.From
			if h.Count == 0 {
				b.inTail += most
			}
		}
	}
	t.buckets = buckets[:n]
	total.Add(model.Counts{InGaps: inside, AtLeast: inside, Gaps: gaps})
	return total
}
