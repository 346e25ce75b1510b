package vector

// In each kernel, n is any positive number.

//go:noescape
func bitsKernel(dst *int64, n int, b *byte, size int, at, width uint, least int64)

//go:noescape
func accumulateKernel(v *int64, n int, start int64, zigzag bool)

//go:noescape
func unscaleKernel(dst *float64, v *int64, n int, factor, power float64)
