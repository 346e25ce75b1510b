package vector

import (
	"math"
	"math/bits"
)

// Combiner says how figures become one.
type Combiner uint8

// The combiners.
const (
	Sum Combiner = iota
	Least
	Greatest
)

// Neutral returns the result for no figure.
func (by Combiner) Neutral() float64 { return neutrals[by] }

var neutrals = [...]float64{0, math.Inf(1), math.Inf(-1)}

// Join returns one figure for two.
func (by Combiner) Join(a, b float64) float64 {
	switch {
	case by == Sum:
		return a + b
	case by == Least && b < a, by == Greatest && b > a:
		return b
	}
	return a
}

// Each joins each of dst with its counterpart.
func (by Combiner) Each(dst, src []float64) {
	if by == Sum {
		Add(dst, dst, src)
		return
	}
	src = src[:len(dst)]
	i := blocks(len(dst))
	if i > 0 {
		outerKernel(&dst[0], &src[0], i, 4*8, by == Least)
	}
	for ; i < len(dst); i++ {
		dst[i] = by.Join(dst[i], src[i])
	}
}

// All joins each of dst with v.
func (by Combiner) All(dst []float64, v float64) {
	if by == Sum {
		Raise(dst, v)
		return
	}
	i := blocks(len(dst))
	if i > 0 {
		outerKernel(&dst[0], &[]float64{v, v, v, v}[0], i, 0, by == Least)
	}
	for ; i < len(dst); i++ {
		dst[i] = by.Join(dst[i], v)
	}
}

// fewLanes is the most that are quicker one by one.
const fewLanes = 4

// Combine joins the figures of those of some lanes whose count is not 0, each divided by its count if
// mean is set. It also returns the sum of their counts, and how many they are.
func Combine(by Combiner, figures, counts *[64]float64, lanes uint64, mean bool) (figure, count float64, n int) {
	if accelerated && bits.OnesCount64(lanes) > fewLanes {
		return combineKernel(figures, counts, lanes, int(by), mean)
	}
	// The kernel has four running results, which the order of a sum depends on.
	quarters := [4]float64{neutrals[by], neutrals[by], neutrals[by], neutrals[by]}
	for ; lanes != 0; lanes &= lanes - 1 {
		i := bits.TrailingZeros64(lanes) % 64
		if v := figures[i]; counts[i] != 0 {
			if mean {
				v /= counts[i]
			}
			quarters[i%4], count, n = by.Join(quarters[i%4], v), count+counts[i], n+1
		}
	}
	return by.Join(by.Join(quarters[0], quarters[2]), by.Join(quarters[1], quarters[3])), count, n
}

// keepLanes has, for each mask of four lanes, all ones in those that are set.
//
//nolint:unused // the assembly reads it
var keepLanes = func() (table [16][4]int64) {
	for m := range table {
		for i := range 4 {
			table[m][i] = -int64(m >> i & 1)
		}
	}
	return table
}()

// Gather returns the figures of some lanes side by side, in room, and the sum of their counts. Unless power is 0,
// each is divided by its count times that.
func Gather(room, figures, counts *[64]float64, lanes uint64, power float64) (gathered []float64, count float64) {
	n := 0
	for ; lanes != 0; lanes, n = lanes&(lanes-1), n+1 {
		i := bits.TrailingZeros64(lanes) % 64
		if room[n%64], count = figures[i], count+counts[i]; power != 0 {
			room[n%64] /= counts[i] * power
		}
	}
	return room[:n], count
}
