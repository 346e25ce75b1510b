package level

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// A source is added slot by slot if the span has at most so many slots, and so many for each of the
// source's steps. A vector adds to hundreds of slots in the time that merging one step takes.
const maxSlots, slotsPerStep = 1 << 18, 256

// builder combines sources and curves into the curve of one span. Its zero value is ready for reset.
type builder struct {
	model.Span
	across model.Across
	even   []*curve // one for each period
	// uneven is merged in pairs of like size, so that no step is copied more than log n times.
	uneven []*curve
	// borrowed is the bytes of a curve that is on the account already.
	borrowed int64
}

func (b *builder) reset(across model.Across, span model.Span) {
	b.Span, b.across, b.even, b.uneven, b.borrowed = span, across, b.even[:0], b.uneven[:0], 0
}

// slots returns the curve that has a step for each slot of a period.
func (b *builder) slots(period int64) *curve {
	i := slices.IndexFunc(b.even, func(c *curve) bool { return c.period == period })
	if i < 0 {
		i, b.even = len(b.even), append(b.even, newCurve(b.across, b.Span, period))
	}
	return b.even[i]
}

// addSource adds the stretches of a source, which overlap the span. Slotted tells that the builder
// will have a step for each of its slots anyway.
func (b *builder) addSource(s *Source, stretches []model.Stretch, slotted bool) {
	if len(stretches) == 0 {
		return
	}
	steps := 0
	for i := range stretches {
		steps += max(len(stretches[i].Values), 1)
	}
	if slots := b.Length() / s.Period; slotted || slots <= min(maxSlots, int64(steps)*slotsPerStep) {
		c := b.slots(s.Period)
		for k := range stretches {
			st := &stretches[k]
			i, j := c.stepsOf(st.Intersect(b.Span))
			c.put(i, j, st, st.Values, s.Limits)
		}
		return
	}
	b.push(b.ownCurve(s, stretches))
}

// ownCurve returns the curve of one source.
func (b *builder) ownCurve(s *Source, stretches []model.Stretch) *curve {
	c := newCurve(b.across, b.Span, 0)
	cut := func(t int64) {
		if t > c.starts[len(c.starts)-1] && t < b.To {
			c.starts = append(c.starts, t)
		}
	}
	for k := range stretches {
		st := &stretches[k]
		for i := range max(len(st.Values), 1) {
			cut(st.From + int64(i)*s.Period)
		}
		cut(st.To)
	}
	c.steps = len(c.starts)
	for k, i := 0, 0; k < len(stretches); k++ {
		st := &stretches[k]
		for c.starts[i] < st.From {
			i++
		}
		c.put(i, i+max(len(st.Values), 1), st, st.Values, s.Limits)
	}
	return c
}

// add adds a curve whose span contains the builder's.
func (b *builder) add(o *curve) {
	if o.period > 0 {
		b.slots(o.period).absorb(o)
		return
	}
	c := newCurve(b.across, b.Span, 0)
	c.absorb(o)
	b.push(c)
}

func (b *builder) push(c *curve) {
	for n := len(b.uneven); n > 0 && b.uneven[n-1].steps <= 2*c.steps; n-- {
		c.absorb(b.uneven[n-1])
		b.uneven[n-1].release()
		b.uneven = b.uneven[:n-1]
	}
	b.uneven = append(b.uneven, c)
}

// finish returns the curve, which the caller releases.
func (b *builder) finish() *curve {
	all := append(b.uneven, b.even...)
	if b.uneven, b.even = all[:0], b.even[:0]; len(all) == 0 {
		return newCurve(b.across, b.Span, 0)
	}
	c := all[len(all)-1]
	for _, o := range slices.Backward(all[:len(all)-1]) {
		c.absorb(o)
		o.release()
	}
	return c
}
