package model

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Stretches of any length arrive in any order, and split the tails wherever they fall.
func TestTailsCountedByIntervalNeverGrow(t *testing.T) {
	const slots = 60
	rng := rand.New(rand.NewPCG(1, 4))
	for range 200 {
		a := Amendments{Interval: 10 * (1 + rng.Int64N(9)), Retracted: []Span{{200, 230}}}
		window := Span{rng.Int64N(300), 301 + rng.Int64N(300)}
		var line Timeline
		before := int64(Forever)
		for _, slot := range rng.Perm(slots) {
			at := int64(slot) * 10
			line.Add(&Fact{Period: 10, Epoch: at, Seq: 1, Time: at, Step: 10, Values: []float64{1}}, func(Fact, Span) {})
			holes := slices.DeleteFunc(a.Holes(nil, &line, 10, Always, window), func(h Hole) bool { return h.Span().Empty() })
			missing := a.Counts(holes, 10, window).Missing()
			if missing > before || (missing == 0) != (len(holes) == 0) {
				t.Fatalf("%+v in %v: missing went from %d to %d, with the holes %v", a, window, before, missing, holes)
			}
			before = missing
		}
	}
}

func TestUnionJoinsTheNearestSpans(t *testing.T) {
	got := Union([]Span{{50, 60}, {0, 10}, {5, 20}, {62, 70}, {20, 21}, {100, 101}, {72, 73}}, 3)
	if want := []Span{{0, 21}, {50, 73}, {100, 101}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
