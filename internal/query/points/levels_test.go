package points

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFollowingEvenInstantsFindsTheLastTimeAtEach(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		times := []int64{0}
		for range random.IntN(60) {
			times = append(times, times[len(times)-1]+1+random.Int64N(3)*random.Int64N(20))
		}
		indexes, step, end, age := make([]int32, 1+random.IntN(40)), random.Int64N(50), random.Int64N(900), random.Int64N(60)
		added := followEvenly(indexes, times, 0, step, end, age)
		for i := 1; i < len(indexes) && i <= added+1; i++ {
			instant := int64(i) * step
			after, _ := slices.BinarySearch(times, instant+1)
			goesOn := instant < end && instant-times[after-1] <= age
			if goesOn != (i <= added) || goesOn && int(indexes[i]) != after-1 {
				t.Fatalf("at steps of %d in %v, before %d and within %d, it finds %v", step, times, end, age, indexes[:added+1])
			}
		}
	}
}

func TestAWidthRisesAtOnceAndFallsSlowly(t *testing.T) {
	var widths Widths
	width := widths.Of(&Question{})
	if _, isKnown := width.Known(); isKnown {
		t.Fatal("a width is known before it was learned")
	}
	for _, c := range [][3]int{{3, 2, 2}, {800, 1, 800}, {0, 5, 700}, {0, 0, 700}} {
		width.learn(c[0], c[1])
		if got, _ := widths.Of(&Question{}).Known(); got != c[2] {
			t.Errorf("after %d series of %d targets it is %d, want %d", c[0], c[1], got, c[2])
		}
	}
}
