package vector

import (
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// The figures of a lane that has readings both stored and missing.
const (
	Observed = iota
	Lower
	Upper
)

// triple has those figures, and fills a vector.
type triple = [4]float64

// Bounding is how a lane's bounds follow from its value and its limits.
type Bounding uint8

const (
	// OfMean adds each missing reading at a limit, and divides.
	OfMean Bounding = iota
	// OfSum adds as many missing readings at a limit as widen the bounds.
	OfSum
	// OfPick takes the value or a limit.
	OfPick
)

// Holed digests the figures of lanes that have readings both stored and missing. Such lanes are scattered, so it takes them
// one at a time, with a lane's three figures in one vector. It reuses its memory.
type Holed struct {
	room [Lanes]triple
	// Limits has each lane's, as its Lower and Upper.
	Limits [Lanes]triple

	// Unless they are picked, values and limits are whole numbers of units, of which Power make 1. Nothing but a division may round.
	Values, Counts *[Lanes]float64
	Power          float64
	// A lane would have Slots readings, less one for each set of Outside that has it. One of those that it lacks may not
	// exist for each set of Doubtful.
	Slots             float64
	Outside, Doubtful [2]uint64
	// AtLimit has, for OfPick, the lanes whose lower bound is their limit, and those whose upper bound is.
	AtLimit [2]uint64

	// The rest are results. All counts the missing readings too.
	Stored, All     float64
	Least, Greatest triple
	n               int
	// The sum of a figure is high + low, if it suits [fixed] and nothing is left. Fractions is 0 if each term is whole.
	high, low       triple
	left, fractions [4]uint64
}

// Take digests one or more lanes.
func (h *Holed) Take(lanes uint64, by Bounding) {
	if h.n = bits.OnesCount64(lanes); accelerated {
		holedKernel(h, lanes, by)
		return
	}
	h.Stored, h.All = 0, 0
	for i := 0; lanes != 0; i, lanes = i+1, lanes&(lanes-1) {
		h.room[i] = h.figures(bits.TrailingZeros64(lanes), by)
	}
	for which := range Upper + 1 {
		var room [Lanes]float64
		h.Least[which], h.Greatest[which] = Extremes(h.terms(&room, which))
		h.left[which], h.fractions[which] = 1, 1
	}
}

func (h *Holed) figures(lane int, by Bounding) triple {
	among := func(sets [2]uint64) float64 { return float64(sets[0]>>lane&1 + sets[1]>>lane&1) }
	v, count, all, low, high := h.Values[lane], h.Counts[lane], h.Slots-among(h.Outside), h.Limits[lane][Lower], h.Limits[lane][Upper]
	h.Stored, h.All = h.Stored+count, h.All+all
	choose := func(first bool, a, b float64) float64 {
		if first {
			return a
		}
		return b
	}
	switch most := all - count; by {
	case OfMean:
		return triple{v / (count * h.Power), (v + most*low) / (all * h.Power), (v + most*high) / (all * h.Power)}
	case OfSum:
		fewest := max(most-among(h.Doubtful), 0)
		return triple{v, v + choose(low < 0, most, fewest)*low, v + choose(high > 0, most, fewest)*high}
	default:
		return triple{v, choose(h.AtLimit[0]>>lane&1 != 0, low, v), choose(h.AtLimit[1]>>lane&1 != 0, high, v)}
	}
}

func (h *Holed) terms(room *[Lanes]float64, which int) []float64 {
	for i := range room[:h.n] {
		room[i] = h.room[i][which]
	}
	return room[:h.n]
}

// total returns the binary sum of a figure, if that needs no look at its terms.
func (h *Holed) total(which int) (_ exact.Sum, ok bool) {
	switch least, greatest := h.Least[which], h.Greatest[which]; {
	case least < -math.MaxFloat64:
		return exact.Binary(least), true
	case greatest > math.MaxFloat64:
		return exact.Binary(greatest), true
	case h.left[which]<<1 != 0:
		return exact.Sum{}, false
	default:
		return fixed(h.high[which], h.low[which], fixedExponent(least, greatest))
	}
}

// Binary returns the sum of a figure, each term as [exact.Binary] counts it.
func (h *Holed) Binary(which int) exact.Sum {
	if sum, ok := h.total(which); ok {
		return sum
	}
	return TotalBinary(h.terms(new([Lanes]float64), which))
}

// Readings returns the sum of a figure whose terms are readings or limits.
func (h *Holed) Readings(which int) exact.Sum {
	if sum, ok := h.total(which); ok && (h.fractions[which]<<1 == 0 || sum.IsInf()) {
		return sum
	}
	return exact.Total(h.terms(new([Lanes]float64), which))
}

// Units returns the sum of a figure whose terms are whole numbers of units, up to 2⁵³ or infinite.
func (h *Holed) Units(which, places int) exact.Sum {
	if h.left[which]<<1 == 0 && fixedExponent(h.Least[which], h.Greatest[which]) <= coarsestFixed {
		return exact.Decimal(int64(h.high[which]), places)
	}
	return TotalUnits(h.terms(new([Lanes]float64), which), places)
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
