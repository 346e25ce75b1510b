package bounds

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/query/gist"
)

// line is that of least squares through some samples.
type line struct {
	// slope is per second, and may have lost so much. That is not finite if a sum has overflowed.
	slope, lost float64
	// The line passes through the mean value at the mean time, which lies so many milliseconds after the first.
	meanTime, mean float64
	// spread is the sum of the squares of the times about their mean, in seconds.
	spread float64
}

// fit needs two samples or more.
func fit(d *gist.Gist) line {
	n := float64(d.Count)
	squares := float64(n*d.XX) - float64(d.X*d.X)
	l := line{meanTime: d.X / n, mean: d.First + d.Y/n, spread: squares / (n * 1e6)}
	if d.Least != d.Greatest || d.Y != 0 {
		size := math.Abs(d.First) + max(d.Greatest-d.First, d.First-d.Least)
		l.slope = (float64(n*d.XY) - float64(d.X*d.Y)) * 1000 / squares
		l.lost = 8*(float64(size*fewRoundings)+tiniestNormal)*(n-1)/seconds(d.LastAt-d.FirstAt) + float64(math.Abs(l.slope)*fewRoundings)
		// That covers even times. For any others: each sum is off by under n + 4 roundings of its terms' sizes, and each value by one.
		sums := float64(1000*(d.Greatest-d.Least)*d.X) + float64(math.Abs(l.slope)*d.XX)
		l.lost = max(l.lost, (float64(3*(n+4)*sums)+float64(2000*size*math.Sqrt(squares)))*0x1p-53*n/squares)
	}
	return l
}

const tiniestNormal = 0x1p-1022

func (l line) point() Point { return Exactly(l.slope).losing(l.lost, l.lost) }

// since returns how many seconds after the mean time a sample lies, given its milliseconds after the first.
func (l line) since(ms int64) float64 { return (float64(ms) - l.meanTime) / 1000 }
