package render

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestGapsOfAnySizeAreSpelledAsByTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	edges := []int64{0, 9, 9999, 1e4, 1e8 - 1, 1e8, 1e12 - 1, 1e12, 1e13 - 1, 1e13, -1, math.MinInt64, math.MaxInt64}
	number := func(usual int64) int64 {
		if random.IntN(6) == 0 {
			return edges[random.IntN(len(edges))]
		}
		return usual
	}
	var s gapSpeller
	for range 2000 {
		r := wire.Report{Gaps: make([]wire.Gap, random.IntN(5))}
		for i := range r.Gaps {
			r.Gaps[i] = wire.Gap{
				Epoch: number(1.79e12), First: number(random.Int64N(1e8) >> random.IntN(27)), Last: number(random.Int64N(1e6)),
				From: number(1e12 + random.Int64N(9e12)), To: number(1.8e12),
			}
		}
		gaps, err := json.Marshal(r.Gaps)
		got, want := string(s.appendHoles(nil, &r)), `,"gaps":`+string(gaps)+`,"tails":[]`
		if err != nil || got != want {
			t.Fatalf("got %s, not %s (%v)", got, want, err)
		}
	}
}
