package vector

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
)

func TestTotalsOfBinaryFiguresEqualTheirTwin(t *testing.T) {
	defer func(was bool) { accelerated = was }(accelerated)
	rng, kernels := rand.New(rand.NewPCG(1, 2)), accelerated
	for round := range 2000 {
		accelerated = kernels && round%2 == 0
		figures, want := exacttest.Kinds[rng.IntN(len(exacttest.Kinds))].Some(rng, rng.IntN(150)), new(big.Rat)
		got := TotalBinary(figures)
		left := got
		for _, f := range figures {
			want.Add(want, new(big.Rat).SetFloat64(f))
			left = left.Add(exact.Binary(-f))
		}
		if got.Float() != exacttest.Over(want, 1) || left.Sign() != 0 {
			t.Fatalf("got %v for %v", got.Float(), figures)
		}
	}
}

// Each column takes readings of two kinds in every way, so that its units change their place, fill up and spill.
func TestAColumnOfSumsEqualsItsTwin(t *testing.T) {
	const size = 20
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 3))
		kinds := [2]int{rng.IntN(len(exacttest.Kinds)), rng.IntN(len(exacttest.Kinds))}
		var columns [2]Sums
		var want [2][size]exact.Sum
		for k := range columns {
			columns[k].Reset(make([]float64, size))
		}
		for range 200 {
			k, from := rng.IntN(2), rng.IntN(size)
			to := from + 1 + rng.IntN(size-from)
			s, values := &columns[k], exacttest.Kinds[kinds[rng.IntN(20)/19]].Some(rng, size)
			var term func(i int) exact.Sum
			switch rng.IntN(5) {
			case 0:
				s.AddEach(from, values[from:to])
				term = func(i int) exact.Sum { return exact.Of(values[i]) }
			case 1:
				s.Raise(from, to, values[0])
				term = func(int) exact.Sum { return exact.Of(values[0]) }
			case 2:
				values = values[from:]
				s.AddAll(from, values)
				to, term = from+1, func(int) exact.Sum { return exact.Total(values) }
			case 3:
				s.AddSums(from, &columns[1-k], 0, to-from)
				term = func(i int) exact.Sum { return want[1-k][i-from] }
			default:
				s.RaiseBy(from, to, &columns[1-k], 0)
				term = func(int) exact.Sum { return want[1-k][0] }
			}
			for i := from; i < to; i++ {
				want[k][i] = want[k][i].Add(term(i))
			}
			for i, f := range s.Floats(make([]float64, size)) {
				_, side := want[k][i].Figure(1)
				if s.At(i).Add(want[k][i].Neg()).Sign() != 0 || f != want[k][i].Float() || s.Rounds(i, i+1) != (side != 0) {
					t.Fatalf("seed %d: sum %d is %v, want %v", seed, i, f, want[k][i].Float())
				}
			}
		}
	}
}

func BenchmarkTotalBinary(b *testing.B) {
	means := exacttest.Kinds[2].Some(rand.New(rand.NewPCG(1, 2)), cutTogether)
	for b.Loop() {
		TotalBinary(means)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(means)), "ns/term")
}

// A look at the whole column would find the last sum, which is planted beyond the reach, and move all to the rest.
func TestALargeRaiseLooksOnlyAtItsOwnSums(t *testing.T) {
	var s Sums
	s.Reset(make([]float64, 101))
	s.Units[100] = maxUnits
	for round := range 3 {
		for i := range 100 {
			if s.Raise(i, i+1, maxTerm-1); s.At(i).Float() != float64(round+1)*(maxTerm-1) || !s.Plain() {
				t.Fatalf("round %d: sum %d is %v, and plain is %t", round, i, s.At(i).Float(), s.Plain())
			}
		}
	}
}
