package vector

// Both work on levels times the sign.

//go:noescape
func leastPeakKernel(levels *float64, n, lanes int, sign float64) float64

// rankKernel takes the levels beyond a floor, and overwrites a [Block] after them.
//
//go:noescape
func rankKernel(beyond *float64, n int, l *Lasting, time int64, floor, first, last, sign float64) float64
