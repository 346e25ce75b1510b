package tile

import "golang.org/x/sys/cpu"

var accelerated = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT

//go:noescape
func widenKernel(dst *int32, src *byte, n, width int, bias int32)

//go:noescape
func expandKernel(rows *row, masks *byte, stride int, changes *int32, n int)

//go:noescape
func passKernel(t *tally, rows *row, n int, phases *row, offset int32)

//go:noescape
func raiseKeysKernel(keys, rows *row, n int, sign, tag, step int32)

//go:noescape
func sumRowsKernel(sums *int32, present *uint64, rows *row, n int, keep *row)

//go:noescape
func emitKernel(values, counts *float64, figures, n *row, base *[Lanes]float64, lanes uint64, factor, power float64, stat int)

//go:noescape
func differingKernel(a, b *row) uint64
