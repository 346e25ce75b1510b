package model_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestPackedTalliesKeepEveryBit(t *testing.T) {
	figures := []float64{0, 1, 65535, 65536, 0.5, -1, math.Copysign(0, -1), math.Inf(1), math.Inf(-1), 1<<24 + 1, 0.1, math.MaxFloat64, math.NaN()}
	counts := []int64{0, 1, 65535, 65536, 1<<24 + 1, 1<<53 - 1}
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 3))
		figure := func() float64 { return figures[rng.IntN(1+int(seed)%len(figures))] }
		count := func() int64 { return counts[rng.IntN(1+int(seed)%len(counts))] }
		cell := func() *model.Cell {
			return &model.Cell{
				Stored: count(), Missing: count(), InTail: count(),
				Complete: rng.Int32N(257), Seen: rng.Int32N(257), Certain: rng.Int32N(257), Optional: rng.Int32N(2),
				Exact: figure(), Observed: figure(), Lower: figure(), Upper: figure(), Least: figure(), Greatest: figure(),
			}
		}
		var packed model.Tallies
		var want [model.MaxTallies]model.Tally
		for range 3 {
			first := rng.IntN(len(want))
			some := want[first : first+rng.IntN(len(want)-first)+1]
			for i := range some {
				some[i] = model.NewTally(cell(), cell(), cell())
			}
			packed = packed.With(first, some)
		}
		for _, across := range facttest.Acrosses {
			first := rng.IntN(len(want))
			got := make([]model.Cell, len(want)-first)
			packed.Cells(got, first, across)
			for i := range got {
				if got, want := fmt.Sprint(got[i]), fmt.Sprint(want[first+i].Cell(across)); got != want {
					t.Fatalf("seed %d, %v: cell %d is %s, want %s", seed, across, first+i, got, want)
				}
			}
		}
	}
}
