package web

import (
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestABucketThatIsStillFillingSetsTheScaleOnlyIfItMust(t *testing.T) {
	for lower, want := range map[float64]float64{2: 10, 20: 640} {
		b := band{chartRequest: &chartRequest{Series: wire.Series{
			Observed: wire.Floats{8, 10, lower}, Lower: wire.Floats{8, 10, lower}, Upper: wire.Floats{8, 10, 640}, InTail: []int64{0, 0, 9},
		}}}
		if lo, hi := b.extent(); lo != 8 || hi != want {
			t.Errorf("with a last band from %v to 640, the scale is %v to %v, want 8 to %v", lower, lo, hi, want)
		}
	}
}
