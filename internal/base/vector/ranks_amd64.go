package vector

// heightCountsKernel takes an even number of rows. It counts three lanes at a time, since a lane mostly adds to the same
// count again, and that waits for the last. It loads their heights first: on some systems a load waits until each earlier
// store has its address.
//
//go:noescape
func heightCountsKernel(c *HeightCounts, rows *NarrowRow, n int, lanes uint64)

// These two work on levels times the sign.

//go:noescape
func leastPeakKernel(levels *float64, n, lanes int, sign float64) float64

// rankKernel takes the levels beyond a floor, and overwrites a [Block] after them.
//
//go:noescape
func rankKernel(beyond *float64, n int, l *Lasting, time int64, floor, first, last, sign float64) float64
