package model

// CommonMultiple returns the least of two periods, or MaxTime if that is less.
func CommonMultiple(a, b int64) int64 {
	divisor, rest := a, b
	for rest != 0 {
		divisor, rest = rest, divisor%rest
	}
	return min(a/divisor, MaxTime/b) * b
}
