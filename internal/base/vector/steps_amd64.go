package vector

//go:noescape
func keepKernel(dst, v, where *float64, n int, less bool)

//go:noescape
func countNumbersKernel(counts *int32, v *float64, n int)

//go:noescape
func firstUnusualKernel(v *float64, n int) int
