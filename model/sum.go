package model

import (
	"math"
	"math/big"
)

// Sum adds finite values without rounding, so in any order alike. Its zero value is 0.
type Sum struct {
	// Each list adds up to its share of the sum, and no two of its parts have a binary digit in the same place.
	// The large ones are kept times [Shrink].
	small, large []float64
}

// Add adds a finite value.
func (s *Sum) Add(v float64) {
	if math.Abs(v) < huge {
		s.small = addPart(s.small, v)
	} else {
		s.large = addPart(s.large, v*Shrink)
	}
}

// TwoSum returns a + b, and what rounding took from it.
func TwoSum(a, b float64) (sum, lost float64) {
	sum = a + b
	ofB := sum - a
	return sum, (a - (sum - ofB)) + (b - ofB)
}

// addPart keeps what each addition rounds away as a part of its own.
func addPart(parts []float64, v float64) []float64 {
	kept := parts[:0]
	for _, part := range parts {
		sum, lost := TwoSum(v, part)
		if lost != 0 {
			kept = append(kept, lost)
		}
		v = sum
	}
	if v == 0 {
		return kept
	}
	return append(kept, v)
}

// Parts returns values that add up to the sum, once the large ones are divided by [Shrink].
func (s *Sum) Parts() (small, large []float64) { return s.small, s.large }

// AddParts adds what [Sum.Parts] returned of another sum.
func (s *Sum) AddParts(small, large []float64) {
	for _, v := range small {
		s.small = addPart(s.small, v)
	}
	for _, v := range large {
		s.large = addPart(s.large, v)
	}
}

// AddTimes adds another sum n times, where n is below 2⁵³.
func (s *Sum) AddTimes(other *Sum, n int64) {
	add := func(parts, others []float64) []float64 {
		for _, v := range others {
			product := float64(v * float64(n)) // rounded here, and not fused with an addition
			parts = addPart(addPart(parts, product), math.FMA(v, float64(n), -product))
		}
		return parts
	}
	s.small, s.large = add(s.small, other.small), add(s.large, other.large)
}

// Subtract takes another sum away.
func (s *Sum) Subtract(other *Sum) {
	for _, v := range other.small {
		s.small = addPart(s.small, -v)
	}
	for _, v := range other.large {
		s.large = addPart(s.large, -v)
	}
}

// Rat returns the sum.
func (s *Sum) Rat() *big.Rat {
	sum, part := new(big.Rat), new(big.Rat)
	for _, v := range s.large {
		sum.Add(sum, part.SetFloat64(v))
	}
	if len(s.large) > 0 {
		sum.Quo(sum, part.SetFloat64(Shrink))
	}
	for _, v := range s.small {
		sum.Add(sum, part.SetFloat64(v))
	}
	return sum
}

// Over returns the float64 that is nearest to the sum divided by n.
func (s *Sum) Over(n int64) (f float64) {
	if parts := len(s.small); len(s.large) == 0 && (parts < 2 || parts == 2 && n == 1) { // one operation rounds
		for _, v := range s.small {
			f += v
		}
		return f / float64(n)
	}
	sum := s.Rat()
	f, _ = sum.Quo(sum, big.NewRat(n, 1)).Float64()
	return f
}

// Shrunk returns the float64 that is nearest to the sum times [Shrink].
func (s *Sum) Shrunk() float64 {
	sum := s.Rat()
	f, _ := sum.Mul(sum, new(big.Rat).SetFloat64(Shrink)).Float64()
	return f
}

// Near returns the sum to within its last digit, and quickly.
func (s *Sum) Near() (f float64) {
	if len(s.large) > 0 {
		return s.Over(1)
	}
	for _, v := range s.small {
		f += v
	}
	return f
}
