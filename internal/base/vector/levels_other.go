//go:build !amd64

package vector

func runsKernel(*int32, *byte, int, int, *int32, int, int32, *byte)    { panic("no kernel") }
func drainKernel(_, _ *float64, _ *int32, _ int, _ float64)            { panic("no kernel") }
func drainStepsKernel(_, _ *float64, _ *int32, _ int, _ float64) int32 { panic("no kernel") }
func narrowClimbKernel(_, _, _ *int32, _ int, _ int32) int32           { panic("no kernel") }
func peakKernel(*int32, int, bool) int32                               { panic("no kernel") }
func stepsKernel(*int32, *uint32, *uint32, int, int, uint32, *int32)   { panic("no kernel") }
