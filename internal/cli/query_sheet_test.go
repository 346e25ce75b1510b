package cli

import (
	"math/big"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestBoundsInHoursStillHoldTheTruth(t *testing.T) {
	for seconds := -50.0; seconds < 50; seconds++ {
		shared := []float64{seconds}
		s := inHours(&client.Answer{Then: "integral", Series: []client.Series{{Observed: shared, Lower: shared, Upper: shared, Missing: []int64{1}}}}).Series[0]
		truth := big.NewRat(int64(seconds), 3600)
		if new(big.Rat).SetFloat64(s.Lower[0]).Cmp(truth) > 0 || new(big.Rat).SetFloat64(s.Upper[0]).Cmp(truth) < 0 || s.Observed[0] != seconds/3600 {
			t.Errorf("%v seconds became %v hours, between %v and %v", seconds, s.Observed, s.Lower, s.Upper)
		}
	}
}
