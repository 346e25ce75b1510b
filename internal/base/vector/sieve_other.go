//go:build !amd64

package vector

func siftKernel(*uint32, *uint32, *uint32, int, *[4]uint64) { panic("no kernel") }
