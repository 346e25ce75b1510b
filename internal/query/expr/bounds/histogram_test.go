package bounds

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAUsualHistogramLiesAroundItsTwinAndWithinAnyEarlierAnswer(t *testing.T) {
	random, usual := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		share, per := Exactly([]float64{0.5, 0.99, 0.02, random.Float64()}[random.IntN(4)]), Exactly(float64(1+random.IntN(300)))
		buckets, edge, count := make([]Bucket, 2+random.IntN(8)), float64(random.IntN(3)-1)*float64(random.IntN(30)), 0
		for i := range buckets {
			edge, count = edge+float64(random.IntN(40))/10, count+random.IntN(1<<random.IntN(16))-random.IntN(20)/19
			buckets[i] = Bucket{edge, over(Exactly(float64(count)), per)}
		}
		buckets[len(buckets)-1].Edge = inf
		got, isUsual := usualQuantile(&share, buckets)
		if !isUsual {
			continue
		}
		usual++
		twin := anyQuantile(share, slices.Clone(buckets), nil)
		if !isWithin(twin, got) || got.Outer() != Exactly(got.Lower) {
			t.Fatalf("the quantile %v of %v is %v, and its twin's %v", share.Lower, buckets, got, twin)
		}
		doubted := &buckets[random.IntN(len(buckets))].Count
		*doubted = doubted.widest().within(doubted.widest().Lower, doubted.widest().Upper+1e-9, false)
		if earlier := HistogramQuantile(share, slices.Clone(buckets), nil); !isWithin(got, earlier) {
			t.Fatalf("the quantile %v of %v was %v, and is %v", share.Lower, buckets, earlier, got)
		}
	}
	if usual < 2000 {
		t.Errorf("only %d histograms are usual", usual)
	}
}
