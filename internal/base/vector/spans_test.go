package vector

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestRaisingSpansIsRaisingEach(t *testing.T) {
	const size = 200
	rng := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var got, want Sums
		got.Reset(make([]float64, size))
		want.Reset(make([]float64, size))
		for range 3 {
			v, spans := []float64{64, -0.25, math.Pi, 1 << 50, math.Inf(1)}[rng.IntN(5)], make([]Span, rng.IntN(20))
			for i := range spans {
				from := rng.IntN(size)
				to := min(from+rng.IntN(1<<rng.IntN(7)), size)
				spans[i] = Span{int32(from), int32(to)}
				want.Raise(from, to, v)
			}
			got.RaiseSpans(spans, len(spans), v)
		}
		for i := range size {
			if g, w := got.At(i), want.At(i); g.Less(w) || w.Less(g) {
				t.Fatalf("sum %d is %v, want %v", i, g.Float(), w.Float())
			}
		}
	}
}
