package vector

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
)

// Summit follows the greatest or the least value of a window that moves forward. The window has two parts. The older has
// the peak from each of its values to its end, and the newer only its own. When the older is used up, the newer takes its place.
type Summit struct {
	// The peaks are kept times sign.
	sign, newer   float64
	values, older []float64
	middle, ahead int // where the newer part begins and ends
}

// Begin prepares for some values, of which none is NaN or −0.
func (p *Summit) Begin(values []float64, least bool) {
	*p = Summit{sign: 1, values: values, older: buffers.Sized(p.older, len(values))}
	if least {
		p.sign = -1
	}
}

// Of returns the peak of the values from one up to another, of which there is at least one. Neither end may move back.
func (p *Summit) Of(first, end int) float64 {
	if first >= p.middle {
		top, older := math.Inf(-1), p.older[first:end]
		for i, own := len(older)-1, p.values[first:end]; i >= 0; i-- {
			top = greater(top, own[i]*p.sign)
			older[i] = top
		}
		p.middle, p.ahead, p.newer = end, end, math.Inf(-1)
	}
	newer := p.newer
	for _, v := range p.values[p.ahead:end] {
		newer = greater(newer, v*p.sign)
	}
	p.newer, p.ahead = newer, end
	return greater(p.older[first], newer) * p.sign
}

// greater is quicker than max, which must allow for NaN and −0.
func greater(a, b float64) float64 {
	word, other := math.Float64bits(a), math.Float64bits(b)
	if b > a {
		word = other
	}
	return math.Float64frombits(word)
}
