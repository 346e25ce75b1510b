package model_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

// In a regular slot, there is no stored reading exactly if a gap has one for it.
func TestRegularSlotsAreStoredOrInAFullGap(t *testing.T) {
	const period, start = 10, 1000
	regular, all := 0, 0
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 7))
		slots := []int{12, 200, 6000}[min(seed%40/20+seed%40/38, 2)]
		facts := facttest.History(rng, 1, period, start, slots, 4)
		if seed%2 == 0 {
			facts = facttest.MostlyRegular(rng, 1, period, start, slots)
		}
		var kept keptRuns
		for _, f := range facttest.Scatter(rng, facts) {
			kept.add(f)
		}
		life := model.Span{From: start + period*rng.Int64N(2)*rng.Int64N(9), To: model.Forever}
		full := map[int64]bool{}
		for _, r := range facttest.Readings(kept.runs, life) {
			full[r.Time/period] = true
		}
		for _, h := range kept.Holes(nil, life, model.Always) {
			for at := h.From; h.Full(period) && at < h.To; at += period {
				full[at/period] = true
			}
		}
		for range 5 {
			from := start/period - 5 + rng.Int64N(int64(slots))
			to := from + 1 + rng.Int64N(int64(slots))
			spans := kept.Irregular(nil, life, model.Span{From: from * period, To: to * period})
			if !slices.IsSortedFunc(spans, func(a, b model.Span) int { return cmp.Compare(a.From, b.From) }) {
				t.Fatalf("seed %d: %v are out of order", seed, spans)
			}
			for slot := from; slot < to; slot++ {
				for len(spans) > 0 && spans[0].To <= slot*period {
					spans = spans[1:]
				}
				covered := len(spans) > 0 && spans[0].From <= slot*period
				if !covered && !full[slot] {
					t.Fatalf("seed %d: slot %d passes for regular", seed, slot)
				}
				if seed%2 == 0 && full[slot] {
					if all++; !covered {
						regular++
					}
				}
			}
		}
	}
	if regular < all*8/10 {
		t.Errorf("only %d of %d slots are found to be regular", regular, all)
	}
}
