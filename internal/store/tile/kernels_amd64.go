package tile

import (
	"golang.org/x/sys/cpu"
)

var accelerated = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT

//go:noescape
func widenKernel(dst *int32, src *byte, n, width int, bias int32)

//go:noescape
func expandKernel(rows *row, masks *byte, stride int, changes *int32, n int)

//go:noescape
func sumRowsKernel(sums *int32, present *uint64, rows *row, n int, keep *row)
