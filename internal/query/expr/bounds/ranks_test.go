package bounds

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// wholeSortQuantile is the least quantile of one value of each point, by sorting them all for each number of possible ones.
func quantileOfPoints(share Point, points []Point) Point {
	return quantileBeside(share, points, &noUsualPoints)
}

func wholeSortQuantile(share float64, points []Point, value func(Point) float64, of func(float64, int, func(int) float64) float64) float64 {
	var certain, possible []float64
	for _, p := range points {
		if p.Presence == Certain {
			certain = append(certain, value(p))
		} else {
			possible = append(possible, value(p))
		}
	}
	slices.Sort(possible)
	least := inf
	for j := max(0, 1-len(certain)); j <= len(possible); j++ {
		all := slices.Sorted(slices.Values(slices.Concat(certain, possible[:j])))
		least = min(least, of(share, len(all), func(i int) float64 { return all[i] }))
	}
	return least
}

func TestAQuantileOfManyIsThatOfAWholeSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		share := Exactly([]float64{0, 1, 0.5, 0.95, random.Float64()}[random.IntN(5)])
		points, kinds, per := make([]Point, 1+random.IntN(400)), 1+random.IntN(300), Exactly([]float64{1, 10, 3, 7e15}[random.IntN(4)])
		doubts, missing := random.IntN(3)*random.IntN(8), int64(0)
		for i := range points {
			points[i] = over(Exactly(float64(1+random.IntN(kinds))), per)
			if random.IntN(4) == 0 { // which may lose more than lies between two values
				points[i] = minus(plus(points[i], Exactly(1)), Exactly(1))
			}
			if random.IntN(len(points)) < doubts {
				points[i] = points[i].within(points[i].Lower-float64(random.IntN(kinds)), points[i].Upper+float64(random.IntN(kinds)), false)
				points[i].Presence = Possible + Presence(random.IntN(2))
			}
			points[i].Missing = random.Int64N(30) / 29
			missing += points[i].Missing
		}
		got := quantileOfPoints(share, points)
		least := wholeSortQuantile(share.Lower, points, func(p Point) float64 { return p.widest().Lower }, quantileBelow)
		most := -wholeSortQuantile(minus(Exactly(1), share).widest().Lower, points, func(p Point) float64 { return -p.widest().Upper }, quantileBelow)
		value := wholeSortQuantile(share.Lower, points, func(p Point) float64 { return p.Lower }, quantileOf)
		if wide := got.widest(); wide.Lower != least || wide.Upper != most || got.Missing != missing || !areClose(got.Lower, value) {
			t.Fatalf("the quantile %v of %v is %v, want %v within %v and %v", share.Lower, points, got, value, least, most)
		}
	}
}

// areClose tells whether two figures differ by no more than their last digits.
func areClose(a, b float64) bool { return max(a-b, b-a) <= 4*fewRoundings*max(a, -a, 1) }
