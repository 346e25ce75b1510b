package vector

//go:noescape
func wholeKernel(figures *float64, n int, power, base, noise float64) (union uint64, whole bool)

//go:noescape
func codesKernel(codes *byte, figures *float64, n int, power, base float64, shift, width int)

//go:noescape
func belowKernel(set *uint64, values *int32, n int, limit int32)
