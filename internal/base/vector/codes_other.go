//go:build !amd64

package vector

func wholeKernel(*float64, int, float64, float64, float64) (uint64, bool) { panic("no kernel") }
func codesKernel(*byte, *float64, int, float64, float64, int, int)        { panic("no kernel") }
func belowKernel(*uint64, *int32, int, int32)                             { panic("no kernel") }
func beyondKernel(_, _ *float64, _ int, _, _ float64) int                 { panic("no kernel") }
func outerKernel(_, _ *float64, _, _ int, _ bool)                         { panic("no kernel") }
