package vector

//go:noescape
func siftKernel(dst, pieces, passed *uint32, blocks int, ranks *[4]uint64)
