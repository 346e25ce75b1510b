//go:build !amd64

package vector

func bitsKernel(*int64, int, *byte, int, uint, uint, int64) { panic("no kernel") }
func accumulateKernel(*int64, int, int64, bool)             { panic("no kernel") }
func unscaleKernel(*float64, *int64, int, float64, float64) { panic("no kernel") }
