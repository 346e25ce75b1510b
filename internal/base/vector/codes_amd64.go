package vector

//go:noescape
func wholeKernel(figures *float64, n int, power, base, noise float64) (union uint64, whole bool)

//go:noescape
func codesKernel(codes *byte, figures *float64, n int, power, base float64, shift, width int)

//go:noescape
func belowKernel(set *uint64, values *int32, n int, limit int32)

//go:noescape
func beyondKernel(dst, values *float64, n int, bound, sign float64) (kept int)

// outerKernel keeps the lesser or the greater of each pair. Src moves on by stride bytes for every four.
//
//go:noescape
func outerKernel(dst, src *float64, n, stride int, least bool)
