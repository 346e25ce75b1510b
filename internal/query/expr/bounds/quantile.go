package bounds

import "math"

// quantilePlace finds a share's quantile among sorted values. It remembers the last, since the next mostly has the same count
// and often the same neighbours.
type quantilePlace struct {
	share float64
	count int
	// The true rank lies between lower and upper. The second counts from the greatest value.
	lower, upper exactRank
	// neighbours are the values that result was made from.
	neighbours [6]float64
	result     Point
}

// exactRank is a place between the value at an index and the next, which has some weight. The first has the rest.
type exactRank struct {
	index        int
	weight, rest Point
}

// rankBelow returns the rank of a share from 0 to 1 among n values, rounded down.
func rankBelow(share float64, n int) exactRank {
	rank := times(Exactly(share), Exactly(float64(n-1))).widest().Lower
	below := math.Floor(rank)
	weight := Exactly(minus(Exactly(rank), Exactly(below)).widest().Lower)
	return exactRank{int(below), weight, minus(Exactly(1), weight)}
}

// next returns the index of the second value, which is the first if it has no weight.
func (r *exactRank) next() int {
	if r.weight.Lower == 0 {
		return r.index
	}
	return r.index + 1
}

// below returns what lies at the rank between two values, rounded down.
func (r *exactRank) below(least, next float64) float64 {
	if least == next || least == -inf {
		return least
	}
	return max(least, plus(times(Exactly(least), r.rest), times(Exactly(next), r.weight)).widest().Lower)
}

// in is [Quantile] of exact values, which are sorted around the share's rank. The share is from 0 to 1.
func (q *quantilePlace) in(sorted []float64, share float64) Point {
	last := len(sorted) - 1
	if share != q.share || len(sorted) != q.count {
		*q = quantilePlace{share: share, count: len(sorted)}
		q.lower, q.upper = rankBelow(share, q.count), rankBelow(minus(Exactly(1), Exactly(share)).widest().Lower, q.count)
	}
	plain := int(float64(share * float64(last)))
	around := [...]float64{
		sorted[q.lower.index], sorted[q.lower.next()], sorted[last-q.upper.index], sorted[last-q.upper.next()], sorted[plain], sorted[min(plain+1, last)],
	}
	if around != q.neighbours || q.result.Presence == Absent {
		wide := Point{Lower: q.lower.below(around[0], around[1]), Upper: -q.upper.below(-around[2], -around[3])}
		q.neighbours, q.result = around, Exactly(quantileOf(share, q.count, func(i int) float64 { return sorted[i] })).confinedTo(wide)
	}
	return q.result
}
