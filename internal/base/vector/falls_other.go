//go:build !amd64

package vector

func fallsKernel(*float64, int) (float64, bool) { panic("no kernel") }
func trendKernel(*Trend, *Row, int, int)        { panic("no kernel") }
