package bounds

import "math"

// line is that of least squares through some samples.
type line struct {
	// slope is per second, and may have lost so much. That is not finite if a sum has overflowed.
	slope, lost float64
	// The line passes through the mean value at the mean time, which lies so many milliseconds after the middle.
	middle         int64
	meanTime, mean float64
	// spread is the sum of the squares of the times about their mean, in seconds.
	spread float64
}

// fit needs two samples or more.
func fit(times []int64, values []float64) line {
	n, length := float64(len(times)), times[len(times)-1]-times[0]
	middle, base := times[0]+length/2, values[0] // about which the sums are small
	var sumY, sumXY, sumXX float64
	var offsets int64
	var furthest uint64
	for i, v := range values[:len(times)] {
		x, y := float64(times[i]-middle), v-base
		offsets, sumY, sumXY, sumXX = offsets+times[i]-middle, sumY+y, sumXY+float64(x*y), sumXX+float64(x*x)
		furthest = max(furthest, math.Float64bits(y)<<1)
	}
	sumX := float64(offsets)
	squares := float64(n*sumXX) - float64(sumX*sumX)
	l := line{middle: middle, meanTime: sumX / n, mean: base + sumY/n, spread: squares / (n * 1e6)}
	if furthest != 0 {
		size := math.Abs(base) + math.Float64frombits(furthest>>1)
		l.slope = (float64(n*sumXY) - float64(sumX*sumY)) * 1000 / squares
		l.lost = 8*(size*fewRoundings+math.SmallestNonzeroFloat64)*(n-1)/seconds(length) + math.Abs(l.slope)*fewRoundings + math.SmallestNonzeroFloat64
	}
	return l
}

func (l line) point() Point { return Exactly(l.slope).losing(l.lost, l.lost) }
