package vector

import (
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// The figures of a [Bucket]: three of the lanes that have readings both stored and missing, and one of the complete lanes.
const (
	Observed = iota
	Lower
	Upper
	Complete
)

// quad has something for each figure, and fills a vector.
type quad = [4]float64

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

// BucketPages is the most pages in a [Bucket].
const BucketPages = 4

// BucketPage has a bit for each lane of a page in each of its sets.
type BucketPage struct {
	// Complete and Holed have the lanes to add, all of which have readings.
	Complete, Holed uint64
	// A lane would have a reading for each slot, less one for each set of Outside that has it. One of those that it lacks may not
	// exist for each set of Doubtful.
	Outside, Doubtful [2]uint64
	// AtLimit has, for OfPick, the lanes whose lower bound is their limit, and those whose upper bound is.
	AtLimit [2]uint64
}

// Bucket adds up the figures of some lanes in a bucket, without rounding. Lanes with missing readings are scattered, so it takes those
// one at a time, with a lane's three figures in one vector. It reuses its memory.
type Bucket struct {
	room [BucketPages * Lanes]quad
	// Limits has each lane's, as its Lower and Upper.
	Limits [BucketPages * Lanes]quad
	spare  [BucketPages * Lanes]float64
	by     Bounding
	places int
	power  float64

	// Values and Counts reach to the end of the last page that is taken.
	Values, Counts []float64
	Slots          float64
	Pages          [BucketPages]BucketPage

	// The rest are results. Readings has those that each figure rests on, so for a bound also the missing ones.
	Readings, Least, Greatest quad
	// Rounded tells that the mean of some complete lane is.
	Rounded bool
	holed   int // lanes

	// Adding coarse to a term leaves its first digits in the bits, and adding fine to the rest leaves the next. High and low
	// are the sums of those. A figure is unfit if some term reaches the most, or has further digits. The next bucket is then cut to suit it.
	// Picked terms are first multiplied by the powers of so many places.
	coarse, fine, most, powers quad
	scales                     [4]int // shifts for means, and otherwise places
	high, low                  [4]int64
	unfit                      uint8
	// isCut tells that the kernel took the last lanes, and so that the scales matter.
	isCut bool
}

// Absence is what a lane with readings lacks, where the slots do not tell.
type Absence struct {
	Lane int32
	// AtLimit tells, for OfPick, whether the lower bound is the lane's limit, and whether the upper bound is.
	AtLimit [2]bool
	// From Fewest to Most readings are absent.
	Fewest, Most float64
}

// Begin prepares for some buckets. Unless they are picked, values and limits are whole numbers of units of some decimal place, and
// nothing but a division may round.
func (h *Bucket) Begin(by Bounding, places int) {
	if by != h.by || by == OfSum || h.power == 0 {
		h.by = by
		for which := range h.scales {
			h.setScale(which, places)
		}
	}
	h.places, h.power = places, exact.Power(places)
}

func (h *Bucket) setScale(which, scale int) {
	unit, power := 1.0, 1.0 // of high
	switch h.by {
	case OfMean:
		unit = math.Ldexp(exact.FinestDigit, exact.LowDigits+scale)
	case OfPick:
		power = exact.Power(scale)
	}
	h.scales[which], h.powers[which], h.most[which] = scale, power, unit*(1<<(exact.LowDigits-1))/power
	h.coarse[which], h.fine[which] = unit*(3<<exact.LowDigits), unit*3
}

// suit sets the scale of a figure for some terms, unless none would do.
func (h *Bucket) suit(which int, terms []float64) {
	scale := 0
	for _, term := range terms {
		var own int
		var ok bool
		switch h.by {
		case OfMean:
			_, own = math.Frexp(term / exact.FinestDigit / (1 << (2*exact.LowDigits - 3)))
			ok = own <= exact.MostDigitsShift
		case OfPick:
			own, ok = exact.Places(term)
		}
		if !ok {
			return
		}
		scale = max(scale, own)
	}
	h.setScale(which, scale)
}

// Take adds up the lanes of the pages from one to before another. It tells whether it has the sum of the complete ones, and whether
// it has their other results.
func (h *Bucket) Take(first, end int) (hasSum, hasRest bool) {
	if !accelerated {
		h.takeEach(first, end)
		return false, false
	}
	_, _, _ = h.Pages[first:end][0], h.Values[end*Lanes-1], h.Counts[end*Lanes-1]
	bucketKernel(h, first, end)
	h.isCut = true
	return h.unfit>>Complete == 0, true
}

func (h *Bucket) takeEach(first, end int) {
	h.Clear()
	for page := first; page < end; page++ {
		for lanes := h.Pages[page].Holed; lanes != 0; lanes &= lanes - 1 {
			h.TakeLane(new(h.absence(page*Lanes + bits.TrailingZeros64(lanes))))
		}
	}
}

// Clear prepares for [Bucket.TakeLane], in place of [Bucket.Take].
func (h *Bucket) Clear() {
	h.Readings, h.unfit, h.holed, h.isCut = quad{}, math.MaxUint8, 0, false
	for which := range Complete {
		h.Least[which], h.Greatest[which] = math.Inf(1), math.Inf(-1)
	}
}

// absence returns what the slots say of a lane.
func (h *Bucket) absence(i int) Absence {
	p, lane := &h.Pages[i/Lanes], i%Lanes
	among := func(sets [2]uint64) float64 { return float64(sets[0]>>lane&1 + sets[1]>>lane&1) }
	most := h.Slots - among(p.Outside) - h.Counts[i]
	return Absence{int32(i), [2]bool{p.AtLimit[0]>>lane&1 != 0, p.AtLimit[1]>>lane&1 != 0}, max(most-among(p.Doubtful), 0), most}
}

// TakeLane adds a lane with readings both stored and missing to the results.
func (h *Bucket) TakeLane(a *Absence) {
	v, count, low, high := h.Values[a.Lane], h.Counts[a.Lane], h.Limits[a.Lane][Lower], h.Limits[a.Lane][Upper]
	all, figures := count+a.Most, &h.room[h.holed]
	h.Readings[Observed] += count
	h.Readings[Lower] += all
	h.Readings[Upper] += all
	choose := func(first bool, a, b float64) float64 {
		if first {
			return a
		}
		return b
	}
	switch h.by {
	case OfMean:
		figures[Observed], figures[Lower], figures[Upper] = v/(count*h.power), (v+a.Most*low)/(all*h.power), (v+a.Most*high)/(all*h.power)
	case OfSum:
		figures[Observed], figures[Lower], figures[Upper] = v, v+choose(low < 0, a.Most, a.Fewest)*low, v+choose(high > 0, a.Most, a.Fewest)*high
	default:
		figures[Observed], figures[Lower], figures[Upper] = v, choose(a.AtLimit[0], low, v), choose(a.AtLimit[1], high, v)
	}
	for which, figure := range figures[:Complete] {
		h.Least[which], h.Greatest[which] = min(figure, h.Least[which]), max(figure, h.Greatest[which])
	}
	h.holed++
}

func (h *Bucket) terms(which int) []float64 {
	terms := h.spare[:h.holed]
	for i := range terms {
		terms[i] = h.room[i][which]
	}
	return terms
}

// AddTo adds a figure to a sum. Each mean counts as [exact.Binary] has it, and each other term as [exact.Of] has.
func (h *Bucket) AddTo(sum *exact.Sum, which int) {
	which &= 3
	switch {
	case h.unfit>>which&1 != 0:
		*sum = sum.Add(h.unfitTotal(which))
	case h.by == OfMean:
		sum.AddDigits(h.high[which], h.low[which], h.scales[which])
	default:
		sum.AddDecimal(h.high[which], h.scales[which])
	}
}

func (h *Bucket) unfitTotal(which int) exact.Sum {
	if h.Least[which] < -math.MaxFloat64 {
		return exact.Binary(h.Least[which])
	} else if h.Greatest[which] > math.MaxFloat64 {
		return exact.Binary(h.Greatest[which])
	}
	terms := h.terms(which)
	if h.isCut {
		h.suit(which, terms)
	}
	switch h.by {
	case OfMean:
		return TotalBinary(terms)
	case OfSum:
		return TotalUnits(terms, h.places)
	}
	return exact.Total(terms)
}

// Suit follows a failure for the complete lanes, with the digest of some.
func (h *Bucket) Suit(d *Digest) {
	if accelerated {
		h.suit(Complete, append(append(h.spare[:0], h.Least[Complete], h.Greatest[Complete]), d.room[d.from:d.to]...))
	}
}
