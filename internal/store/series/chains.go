package series

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Level has, for each slot of a span, the sum and the number of the samples that stand in it.
type Level struct{ Sum, Count vector.Sums }

// chainer cuts the scrapes of one target into chains, and adds its lanes to levels.
type chainer struct {
	slots  []int     // of each scrape, counted from a level's first
	chains []Stretch // of the scrapes
	bridge int       // the longest step in any
	spread []float64
}

// usualStep returns about how many slots lie from one of some scrapes to the next.
func usualStep(times []int64, period int64) int {
	var room [9]int64
	steps := room[:min(len(room), len(times)-1)]
	for i := range steps {
		at := i * (len(times) - 1) / len(steps)
		steps[i] = times[at+1] - times[at]
	}
	slices.Sort(steps)
	return int(max((room[(len(steps)-1)/2]+period/2)/period, 1))
}

// cut ends a chain before each step of more than so many slots. Levels begin at a slot boundary.
func (c *chainer) cut(times []int64, period, begin int64, longest int) {
	c.slots, c.chains, c.bridge = buffers.Sized(c.slots, len(times)), c.chains[:0], 0
	slot, from := int((model.Floor(times[0], period)-begin)/period), 0
	c.slots[0] = slot
	for i, even, step := 1, int64(0), 0; i < len(times); i++ {
		if gone := times[i] - times[i-1]; gone != even { // or else it takes as many slots as the step before
			step, even = int(times[i]/period-times[i-1]/period), 0
			if gone%period == 0 {
				even = gone
			}
		}
		if step > longest {
			c.chains, from = append(c.chains, Stretch{from, i}), i
		} else {
			c.bridge = max(c.bridge, step)
		}
		slot += step
		c.slots[i] = slot
	}
	c.chains = append(c.chains, Stretch{from, len(times)})
}

// slotsOf returns those in which some scrapes of a chain stand.
func (c *chainer) slotsOf(scrapes, chain Stretch) Stretch {
	if scrapes.To == chain.To {
		return Stretch{c.slots[scrapes.From], c.slots[scrapes.To-1] + 1}
	}
	return Stretch{c.slots[scrapes.From], c.slots[scrapes.To]}
}

// add adds a lane whose values are finite, and may be just one for all its samples. It tells end of each that is in
// the last scrape of a chain.
func (c *chainer) add(to *Level, present []Stretch, values []float64, end func(chain int, value float64)) {
	chain, fixed := 0, len(values) == 1
	for _, rest := range present {
		for rest.Len() > 0 {
			for c.chains[chain].To <= rest.From {
				chain++
			}
			scrapes, own := rest.Intersect(c.chains[chain]), values
			if !fixed {
				own, values = values[:scrapes.Len()], values[scrapes.Len():]
			}
			c.addStanding(to, scrapes.From, own, c.slotsOf(scrapes, c.chains[chain]))
			if scrapes.To == c.chains[chain].To {
				end(chain, own[len(own)-1])
			}
			rest.From = scrapes.To
		}
	}
}

// addStanding adds the samples of consecutive scrapes, which together stand in some slots.
func (c *chainer) addStanding(to *Level, first int, values []float64, slots Stretch) {
	shown := slots.Intersect(Stretch{0, len(to.Sum.Units)})
	if shown.Len() <= 0 {
		return
	}
	to.Count.RaiseUnits(shown.From, shown.To, 1, 0)
	if len(values) == 1 {
		to.Sum.Raise(shown.From, shown.To, values[0])
		return
	}
	if len(values) < slots.Len() {
		c.spread = buffers.Sized(c.spread, slots.Len())
		for i, end := len(values)-1, slots.Len(); i >= 0; i-- {
			for from := c.slots[first+i] - slots.From; end > from; end-- {
				c.spread[end-1] = values[i]
			}
		}
		values = c.spread
	}
	to.Sum.AddEach(shown.From, values[shown.From-slots.From:shown.To-slots.From])
}
