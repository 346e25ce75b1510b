package vector

//go:noescape
func addPackedKernel(dst *int64, packed *byte, u *unpacker, width, blocks int, least, factor int64)

//go:noescape
func wideAddPackedKernel(dst *int64, packed *byte, u *wideUnpacker, width, blocks int, least, factor int64)
