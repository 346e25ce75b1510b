package model

// CommonMultiple returns the least of two periods, or MaxTime if that is less.
func CommonMultiple(a, b int64) int64 {
	return min(a/CommonDivisor(a, b), MaxTime/b) * b
}

// CommonDivisor returns the longest period that divides two others.
func CommonDivisor(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
