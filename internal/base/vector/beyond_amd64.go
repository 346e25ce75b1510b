package vector

//go:noescape
func beyondCountsKernel(c *BeyondCounts, rows *NarrowRow, n int, lanes uint64)

//go:noescape
func beyondLanesKernel(r, bounds *Row, sign int32) (lanes uint64)

//go:noescape
func addLanesKernel(dst, r *Row, lanes uint64)
