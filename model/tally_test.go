package model_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

func TestPackedTalliesKeepEveryBit(t *testing.T) {
	figures := []float64{0, 1, 65535, 65536, 0.5, -1, math.Copysign(0, -1), math.Inf(1), math.Inf(-1), 1<<24 + 1, 0.1, math.MaxFloat64, math.Pi}
	counts := []int64{0, 1, 65535, 65536, 1<<24 + 1, 1<<53 - 1}
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 3))
		count := func() int64 { return counts[rng.IntN(1+int(seed)%len(counts))] }
		figure := func(sources int32) exact.Sum {
			return exact.Of(figures[rng.IntN(1+int(seed)%len(figures))]).Times(int64(sources))
		}
		tally := func() (t model.Tally) {
			c := model.Cell{Stored: count(), Missing: count(), Complete: rng.Int32N(257), Means: model.Means{Rounded: rng.IntN(2) == 0}}
			if c.Missing > 0 {
				c.InTail, c.Seen, c.Certain, c.Optional = count(), rng.Int32N(257), rng.Int32N(257), rng.Int32N(2)
			}
			c.Negative = model.Size(seed % 2047)
			for k := range t {
				c.Inexact = c.Complete>>k&1 != 0
				c.Exact, c.Observed, c.Lower, c.Upper = figure(c.Complete), figure(c.Seen), figure(c.Certain), figure(c.Certain)
				c.Least, c.Greatest = figure(c.Optional), figure(c.Optional)
				t[k] = c
			}
			return t
		}
		var packed model.Tallies
		var want [model.MaxTallies]model.Tally
		for range 3 {
			first := rng.IntN(len(want))
			some := want[first : first+rng.IntN(len(want)-first)+1]
			for i := range some {
				some[i] = tally()
			}
			packed = packed.With(first, some)
		}
		for _, across := range facttest.Acrosses {
			first := rng.IntN(len(want))
			got := make([]model.Cell, len(want)-first)
			packed.Cells(got, first, across)
			for i := range got {
				if got, want := got[i].Append(nil), new(want[first+i].Cell(across)).Append(nil); !slices.Equal(got, want) {
					t.Fatalf("seed %d, %v: cell %d is %x, want %x", seed, across, first+i, got, want)
				}
			}
		}
	}
}
