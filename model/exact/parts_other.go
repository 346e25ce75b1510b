//go:build !amd64

package exact

var accelerated = false

func partsKernel(*parts, *float64, int) bool { panic("no kernel") }
