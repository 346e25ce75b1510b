//go:build !amd64

package vector

func keepKernel(*float64, *float64, *float64, int, bool) { panic("no kernel") }
func countNumbersKernel(*int32, *float64, int)           { panic("no kernel") }
func firstUnusualKernel(*float64, int) int               { panic("no kernel") }
