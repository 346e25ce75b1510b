package bounds

import (
	"math"
	"slices"
)

// Bars is the first half of a top-k, for one group. It drops the complete points that k others certainly pass, which changes no other's rank.
type Bars struct {
	k int
	// sign is -1 if the least are wanted, and otherwise 1. The figures below are multiplied by it.
	sign float64
	// best has, for each step, the k best values that are certainly reached, the worst first. bar has just that one.
	best, bar []float64
}

// NewBars returns bars that every point passes.
func NewBars(k int, least bool, steps int) *Bars {
	b := &Bars{k: k, sign: 1, best: slices.Repeat([]float64{-inf}, k*steps), bar: slices.Repeat([]float64{-inf}, steps)}
	if least {
		b.sign = -1
	}
	return b
}

// ends returns the worst and the best that the usual points of a column may be.
func (b *Bars) ends(c *Column) (worst, best []float64) {
	f := c.figures(0, len(b.bar))
	if b.sign < 0 {
		return f.Most, f.Least
	}
	return f.Least, f.Most
}

func (b *Bars) span(p *Point) (worst, best float64) {
	least, most := p.widestBounds()
	return min(b.sign*least, b.sign*most), max(b.sign*least, b.sign*most)
}

// Raise lets a series raise the bars.
func (b *Bars) Raise(c *Column) {
	worst, _ := b.ends(c)
	for step, bar := range b.bar {
		if oneIf(b.sign*worst[step] > bar)&oneIf(c.IsUsual(step)) != 0 {
			b.insert(step, b.sign*worst[step])
		}
	}
	for step, p := range c.EachOdd {
		reached, _ := b.span(p)
		if p.isCertainNumber() && reached > b.bar[step] {
			b.insert(step, reached)
		}
	}
}

func (b *Bars) insert(step int, reached float64) {
	own, i := b.best[step*b.k:][:b.k], 0
	for ; i+1 < len(own) && own[i+1] < reached; i++ {
		own[i] = own[i+1]
	}
	own[i] = reached
	b.bar[step] = own[0]
}

// Drop drops the points of a series that lie below the bars.
func (b *Bars) Drop(c *Column) {
	_, best := b.ends(c)
	for step, bar := range b.bar {
		word := math.Float64bits(c.values[step])
		drops := -(oneIf(b.sign*best[step] < bar) & oneIf(c.IsUsual(step)))
		c.values[step] = math.Float64frombits(word ^ (word^absentBits)&drops)
	}
	for step, p := range c.EachOdd {
		_, best := b.span(p)
		if p.Missing == 0 && best < b.bar[step] {
			c.Drop(step)
		}
	}
}
