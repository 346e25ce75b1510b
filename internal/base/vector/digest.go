package vector

import (
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// Digest is what one pass finds out about the figures of some lanes. It reuses its memory.
type Digest struct {
	room [Lanes]float64 // has them in their lanes, and 0 in the others from one block to another
	// Count is the sum of their counts.
	Count, Least, Greatest float64
	// Inexact tells that some quotient is rounded or, without a division, that some figure is not whole.
	Inexact bool

	sum      float64 // rounded, in any order
	from, to int
}

// Take digests one or more lanes. Unless power is 0, each figure is divided by its count times that.
func (d *Digest) Take(figures, counts *[Lanes]float64, lanes uint64, power float64) {
	d.from, d.to = bits.TrailingZeros64(lanes), bits.Len64(lanes)
	if accelerated && d.to-d.from > fewLanes {
		d.from, d.to = d.from&^(Block-1), padded(d.to)
		digestKernel(d, figures, counts, lanes, power)
		return
	}
	clear(d.room[d.from:d.to])
	d.Count, d.Least, d.Greatest, d.Inexact, d.sum = 0, math.Inf(1), math.Inf(-1), false, 0
	for ; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) % Lanes
		figure, rest := figures[lane], figures[lane]-math.Trunc(figures[lane])
		if divisor := counts[lane] * power; power != 0 {
			figure /= divisor
			rest = math.FMA(figure, divisor, -figures[lane])
		}
		d.room[lane], d.Count, d.sum, d.Inexact = figure, d.Count+counts[lane], d.sum+figure, d.Inexact || rest != 0
		d.Least, d.Greatest = Least.Join(d.Least, figure), Greatest.Join(d.Greatest, figure)
	}
}

// Figure returns that of one of the lanes.
func (d *Digest) Figure(lane int) float64 { return d.room[lane] }

// small tells whether whole figures have added up without rounding.
func (d *Digest) small() bool { return d.Least > -(1<<53)/Lanes && d.Greatest < (1<<53)/Lanes }

// Units returns the sum of figures that are whole numbers of units, up to 2⁵³ or infinite.
func (d *Digest) Units(places int) exact.Sum {
	if d.small() {
		return exact.Decimal(int64(d.sum), places)
	}
	return TotalUnits(d.room[d.from:d.to], places)
}

// Readings returns the sum of figures that are readings or limits, and were not divided.
func (d *Digest) Readings() exact.Sum {
	switch {
	case !d.Inexact && d.small():
		return exact.Decimal(int64(d.sum), 0)
	case d.Least < -math.MaxFloat64:
		return exact.Binary(d.Least)
	case d.Greatest > math.MaxFloat64:
		return exact.Binary(d.Greatest)
	}
	return exact.Total(d.room[d.from:d.to])
}

// Binary returns the sum of the figures, each as [exact.Binary] counts it.
func (d *Digest) Binary() exact.Sum {
	exponent := fixedExponent(d.Least, d.Greatest)
	high, low, whole := cutAt(d.room[d.from:d.to], exponent)
	if sum, ok := fixed(high, low, exponent); ok && whole {
		return sum
	}
	return TotalBinary(d.room[d.from:d.to])
}

// Between these exponents of a float64, the parts that [cutAt] adds up are those of [exact.Fixed].
const (
	coarsestFixed = 1023 + 52 - cutRoom
	finestFixed   = coarsestFixed - exact.MostShift
)

// fixedExponent returns the exponent at which to cut figures with some extremes.
func fixedExponent(least, greatest float64) uint64 {
	return max(largestExponent(least, greatest), finestFixed)
}

// fixed returns the sum of what [cutAt] gives. It fails if the exponent is too large.
func fixed(high, low float64, exponent uint64) (_ exact.Sum, ok bool) {
	if exponent > coarsestFixed {
		return exact.Sum{}, false
	}
	shift := coarsestFixed - exponent
	scale := math.Float64frombits((1023 + shift) << 52)
	return exact.Fixed(int64(high*scale), int64(low*scale*(1<<exact.FixedBits)), int(shift)), true
}
