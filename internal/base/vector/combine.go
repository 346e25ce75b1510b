package vector

import (
	"math"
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

// Of returns the extreme of some figures, for Least and Greatest.
func (by Combiner) Of(figures []float64) float64 {
	least, greatest := Extremes(figures)
	if by == Least {
		return least
	}
	return greatest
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
