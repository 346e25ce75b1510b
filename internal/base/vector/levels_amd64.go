package vector

//go:noescape
func runsKernel(dst *int32, codes *byte, n, width int, bases *int32, runs int, each int32, ahead *byte)

//go:noescape
func drainKernel(dst, onto *float64, v *int32, n int, factor float64)

//go:noescape
func drainStepsKernel(dst, onto *float64, steps *int32, n int, factor float64) (sum int32)

//go:noescape
func narrowClimbKernel(dst, onto, steps *int32, n int, mark int32) (sum int32)

// peakKernel takes any n from a block up.
//
//go:noescape
func peakKernel(levels *int32, n int, least bool) (peak int32)

//go:noescape
func stepsKernel(steps *int32, pieces, ends *uint32, runs, slots int, kinds uint32, weights *int32)
