// Package facttest makes random histories for tests, and is the slow twin of model.Timeline.
package facttest

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Values returns a maker of values of a random kind: regular, stepping, noisy, huge or arbitrary.
func Values(rng *rand.Rand) func() float64 {
	level, kind := float64(rng.IntN(50)), rng.IntN(8)
	return func() float64 {
		switch {
		case kind == 1 && rng.IntN(40) == 0, kind == 2 && rng.IntN(5) == 0:
			level += float64(rng.IntN(7) - 3)
		case kind == 3:
			return float64(rng.IntN(2000)-500) / 100
		case kind == 4 && rng.IntN(3) == 0:
			level = 4096 * float64(rng.Int64N(1<<30))
		case kind == 5 && rng.IntN(2) == 0:
			level = rng.NormFloat64()
		case kind == 6:
			return float64(rng.Int64N(1<<53) - 1<<52)
		case kind == 7 && rng.IntN(300) == 0:
			return [...]float64{math.Copysign(0, -1), 5e-324, 1e300, 0.001}[rng.IntN(4)]
		}
		return level
	}
}

// History returns true facts of one source over some slots from start, in time order: runs that
// hold every reading once, and some marks. Calm is about the number of slots between its events.
func History(rng *rand.Rand, id model.SourceID, period, start int64, slots, calm int) (facts []model.Fact) {
	value, jitter := Values(rng), rng.IntN(3) == 0
	epoch, taken, phase := start, int64(0), rng.Int64N(period)
	for at, end := start, start+int64(slots)*period; at < end; {
		n := min(int64(1+rng.IntN(calm)), (end-at)/period)
		f := model.Fact{Source: id, Period: period, Step: period, Epoch: epoch, Seq: taken + 1, Time: at + phase}
		switch event := rng.IntN(12); {
		case event == 0 && at > epoch:
			epoch, taken = at, 0
		case event <= 2:
			f.Kind, f.Seq, f.Time = model.Mark, taken, at
			facts = append(facts, f)
		case event == 3:
			at += n * period
		default:
			stride := int64(1 + rng.IntN(6)/5)
			f.Step *= stride
			for i := int64(0); i < n; i += stride {
				f.Values = append(f.Values, value())
				if jitter {
					f.Times = append(f.Times, at+i*period+rng.Int64N(period))
					f.Time = f.Times[0]
				}
			}
			facts, taken, at = append(facts, f), taken+int64(f.Len()), at+n*period
		}
	}
	return facts
}

// Scatter returns the facts in random order, with some left out and parts of others repeated.
func Scatter(rng *rand.Rand, facts []model.Fact) (out []model.Fact) {
	for _, f := range facts {
		if rng.IntN(4) > 0 {
			out = append(out, f)
		}
		if f.Kind == model.Run && rng.IntN(3) == 0 {
			i := rng.IntN(f.Len())
			out = append(out, f.Slice(i, i+1+rng.IntN(f.Len()-i)))
		}
	}
	rng.Shuffle(len(out), func(i, j int) { out[i], out[j] = out[j], out[i] })
	return out
}

// Reading is one reading, with its value as bits so that it compares exactly.
type Reading struct {
	Epoch, Seq, Time int64
	Bits             uint64
}

// Readings returns the distinct readings of some facts that lie in a span, in time order.
func Readings(facts []model.Fact, span model.Span) (out []Reading) {
	// Readings that are nearly in order sort several times as fast.
	byTime := func(a, b model.Fact) int { return cmp.Compare(a.Time, b.Time) }
	for _, f := range slices.SortedFunc(slices.Values(facts), byTime) {
		for i, v := range f.Values {
			if t := f.At(i); span.From <= t && t < span.To {
				out = append(out, Reading{f.Epoch, f.Seq + int64(i), t, math.Float64bits(v)})
			}
		}
	}
	slices.SortFunc(out, func(a, b Reading) int {
		if a.Time != b.Time {
			return cmp.Compare(a.Time, b.Time)
		}
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Bits, b.Bits))
	})
	return slices.Compact(out)
}

// Holes works out the holes of one source straight from the definition, by listing every anchor.
// It returns false if no source could have produced all the facts.
func Holes(facts []model.Fact, period int64, life model.Span) (holes []model.Hole, possible bool) {
	type anchor struct{ epoch, at, count int64 }
	anchors := []anchor{{life.From, life.From, 0}}
	for _, f := range facts {
		anchors = append(anchors, anchor{f.Epoch, f.Epoch, 0})
		if f.Kind == model.Mark {
			anchors = append(anchors, anchor{f.Epoch, f.Time, f.Seq})
		}
	}
	readings := Readings(facts, model.Always)
	anchors = slices.Grow(anchors, 2*len(readings)+1)
	stored := make(map[int64]bool, len(readings))
	for _, r := range readings {
		slot := model.Floor(r.Time, period)
		if stored[slot] {
			return nil, false
		}
		stored[slot] = true
		anchors = append(anchors, anchor{r.Epoch, slot, r.Seq - 1}, anchor{r.Epoch, slot + period, r.Seq})
	}
	slices.SortFunc(anchors, func(a, b anchor) int {
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.at, b.at), cmp.Compare(a.count, b.count))
	})
	anchors = append(anchors, anchor{life.To, life.To, 0})
	for i, b := range anchors[1:] {
		a := anchors[i]
		h := model.Hole{Epoch: a.epoch, From: a.at, To: b.at, Before: a.count}
		if a.epoch == b.epoch {
			h.Count = b.count - a.count
		}
		if h.To < h.From || h.Count < 0 || h.Count > (h.To-h.From)/period {
			return nil, false
		}
		if h.To > h.From && !stored[h.From] && (a.epoch != b.epoch || h.Count > 0) {
			holes = append(holes, h)
		}
	}
	return holes, true
}

// MostlyRegular is History for a source that takes a reading in nearly every slot, in short runs.
func MostlyRegular(rng *rand.Rand, id model.SourceID, period, start int64, slots int) (facts []model.Fact) {
	value, jitter := Values(rng), rng.IntN(5) == 0
	epoch, taken, phase := start, int64(0), rng.Int64N(period)
	for at, end := start, start+int64(slots)*period; at < end; {
		n := min(1+rng.Int64N(1<<rng.IntN(6)), (end-at)/period)
		switch rng.IntN(150) {
		case 0:
			epoch, taken = at, 0
		case 1:
			at += n * period
			continue
		}
		f := model.Fact{Source: id, Period: period, Step: period, Epoch: epoch, Seq: taken + 1, Time: at + phase}
		for i := range n {
			if f.Values = append(f.Values, value()); jitter {
				f.Times = append(f.Times, at+i*period+rng.Int64N(period))
				f.Time = f.Times[0]
			}
		}
		facts, taken, at = append(facts, f), taken+n, at+n*period
	}
	return facts
}
