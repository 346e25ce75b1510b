package level

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

// The reducer keeps every level, and is itself checked against all possible histories.
func TestAPercentileThatLeavesSlotsOutIsTheReducers(t *testing.T) {
	const period = 1000
	shapes := []func(rng *rand.Rand, slot int) float64{
		func(rng *rand.Rand, _ int) float64 { return float64(rng.IntN(5)) },
		func(rng *rand.Rand, _ int) float64 { return rng.NormFloat64() },
		func(_ *rand.Rand, slot int) float64 { return float64(slot) },
		func(_ *rand.Rand, slot int) float64 { return float64(-slot / 50) },
		func(rng *rand.Rand, _ int) float64 { return math.Ldexp(rng.NormFloat64(), rng.IntN(2000)-1000) },
		func(rng *rand.Rand, _ int) float64 { return []float64{7, 7, 7, math.Inf(1)}[rng.IntN(4)] },
	}
	pruned := 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 1))
		p, slots, shape := []int64{1, 5, 20, 50, 80, 95, 99}[rng.IntN(7)], rng.IntN(3000), shapes[rng.IntN(len(shapes))]
		var reducer model.Reducer
		reducer.Reset(model.ThenLast + model.Then(p))
		var others []timed
		length := int64(slots) * period
		for range rng.IntN(8) {
			o := timed{shape(rng, rng.IntN(3000)), 1 + rng.Int64N(period<<rng.IntN(11)), rng.IntN(2) == 0}
			reducer.Add(model.Figures{Lower: o.value, Upper: o.value}, o.open, o.length)
			others, length = addTimed(others, o), length+o.length
		}
		var l levels
		l.reset(p, length)
		for slot := 0; slot < slots; {
			values := make([]float64, min(rng.IntN(400), slots-slot))
			for i := range values {
				values[i], slot = shape(rng, slot), slot+1
				reducer.Add(model.Figures{Lower: values[i], Upper: values[i]}, false, period)
			}
			l.add(values, period)
		}
		got := model.Figures{Lower: l.percentile(others, false), Upper: l.percentile(others, true)}
		want := reducer.Figures()
		if want.Observed = 0; got != want && length > 0 {
			t.Fatalf("seed %d, p%d: got %v, want %v", seed, p, got, want)
		}
		if l.dropped > 0 {
			pruned++
		}
	}
	if pruned < 100 {
		t.Errorf("slots were left out only %d times", pruned)
	}
}

func TestSlotsThatAreCountedByLevelGiveTheSamePercentile(t *testing.T) {
	const period, days, levelsEach, slotsEach = 1000, 30, 40, 5
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 2))
		p, spread := 1+rng.Int64N(99), 1+rng.IntN(1<<rng.IntN(13))
		var listed, mixed levels
		listed.reset(p, days*levelsEach*slotsEach*period)
		mixed.reset(p, listed.length)
		mixed.takeHints(1, period)
		for range days {
			level, counted := float64(rng.IntN(spread)-spread/2), rng.IntN(3) > 0
			for range levelsEach {
				level += float64(1 + rng.IntN(2))
				values := slices.Repeat([]float64{level}, 1+rng.IntN(slotsEach))
				listed.add(values, period)
				if counted {
					mixed.addEqual(level, int64(len(values)))
				} else {
					mixed.add(values, period)
				}
			}
		}
		if got, want := mixed.percentile(nil, false), listed.percentile(nil, false); got != want {
			t.Fatalf("seed %d, p%d: got %v, want %v", seed, p, got, want)
		}
	}
}

// A bucket may begin a moment before midnight, where no whole slot has told the period yet.
func TestNoSlotsNeedNoPeriod(t *testing.T) {
	var l levels
	l.reset(95, 100)
	l.add(nil, 0)
	l.add([]float64{3, 7, 5}, 30)
	if got := l.percentile([]timed{{value: 1, length: 10}}, false); got != 7 {
		t.Errorf("got %v, want 7", got)
	}
}
