package exact

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestAQuotientIsRoundedOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		d := 1 + random.Int64N(math.MaxInt64)>>random.IntN(63)
		tie := (1<<53 + 2*random.Int64N(1<<52) + 1) * min(d, 500)
		n := []int64{int64(random.Uint64()) >> random.IntN(64), math.MinInt64, tie, tie + 1, -tie + 1}[random.IntN(5)]
		want, _ := big.NewRat(n, d).Float64()
		got := NearestRatio(n, d)
		if math.Float64bits(got) != math.Float64bits(want) {
			t.Fatalf("%d / %d is %v, not %v", n, d, got, want)
		}
	}
}
