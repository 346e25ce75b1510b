package vector

import "unsafe"

// In each kernel, n is a positive multiple of block.

// scaleKernel returns how many it has set. It may stop early, and leaves integers from 2^51 on to the portable loop.
//
//go:noescape
func scaleKernel(dst *int64, v *float64, n int, power float64) int

//go:noescape
func boundsKernel(v *int64, n int) (least, greatest int64)

//go:noescape
func changesKernel(v *int64, n int, before int64) uint64

//go:noescape
func repeatKernel(dst, numbers unsafe.Pointer, n int, changed uint64)

//go:noescape
func narrowKernel(dst *int32, v *int64, n int, factor, base int32) int32

//go:noescape
func packKernel(dst *byte, v *int32, n, width int, bias int32)

//go:noescape
func widerKernel(v *int32, n int, most int32) int
