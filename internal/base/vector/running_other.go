//go:build !amd64

package vector

func addUpKernel(*int64, int) int64                     { panic("no kernel") }
func addMultiplesKernel(*float64, *int64, int, float64) { panic("no kernel") }

func addDigitsKernel(_, _ *float64, _ int, _, _ float64) (int, float64) { panic("no kernel") }
