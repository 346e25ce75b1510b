//go:build !amd64

package vector

func spansKernel(*float64, int, *Span, int, *[32]float64) int { panic("no kernel") }
