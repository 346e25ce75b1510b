package vector

//go:noescape
func unpackKernel(dst *int32, src *byte, u *unpacker, width, n int)

//go:noescape
func transposeKernel(rows *Row, columns *int32, stride, n, lanes int)

//go:noescape
func differencesKernel(changes *int32, masks *uint64, rows *Row, n int, always uint64) int

// widenKernel turns so many bytes of nibbles into their changes, and may go on to a multiple of 16.
//
//go:noescape
func widenKernel(dst, nibbles *byte, steps *[16]int8, n int)

// spreadKernel gives each set bit of so many bytes the next change, and the others 0. It may go on to a multiple of 8.
//
//go:noescape
func spreadKernel(dst, changes, masks *byte, n int)

//go:noescape
func heightsKernel(dst, before *Row, changes *byte, patches *int32, stride, rows, lanes int)
