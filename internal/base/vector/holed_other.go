//go:build !amd64

package vector

func holedKernel(*Holed, uint64, Bounding) { panic("no kernel") }
