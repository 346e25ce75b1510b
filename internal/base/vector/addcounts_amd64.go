package vector

//go:noescape
func addCountsKernel(dst *int32, counts *uint16, n int)
