package vector

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

var accelerated = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT && cpu.X86.HasBMI2 && cpu.X86.HasFMA

// In each kernel, n is a positive multiple of Block.

//go:noescape
func addKernel(dst, a, b *float64, n int)

//go:noescape
func divideKernel(dst, v *float64, n int, d float64)

//go:noescape
func raiseKernel(dst *float64, n int, v float64)

// Here n is any number from Block on.
//
//go:noescape
func extremesKernel(v *float64, n int) (least, greatest float64)

//go:noescape
func splitKernel(v *float64, n int, pivot float64) (count int, below, above float64)

//go:noescape
func addCodesKernel(dst *float64, codes *byte, n, width int, base, unit, divisor float64)

// Here n is any positive number of bytes.
//
//go:noescape
func sumCodesKernel(codes *byte, n, width int) uint64

//go:noescape
func prefetchKernel(p unsafe.Pointer, bytes int)

//go:noescape
func digestKernel(d *Digest, figures, counts *[64]float64, lanes uint64, power float64)

//go:noescape
func cutKernel(v *float64, n int, coarse, fine float64) (high, low float64, left uint64)

//go:noescape
func shortKernel(counts *[64]float64, total float64, lanes uint64) (one, two, three, some uint64)

//go:noescape
func prefetchEachKernel(at **byte, n, behind int)
