//go:build !amd64

package vector

func addCountsKernel(*int32, *uint16, int) { panic("no kernel") }
