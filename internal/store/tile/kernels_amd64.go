package tile

import (
	"golang.org/x/sys/cpu"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

var accelerated = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT

// wide tells that the kernels in AVX-512 may run.
var wide = vector.Wide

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

//go:noescape
func advanceKernel(t *tally, m *move) (changes int, present, late uint64)

//go:noescape
func emitWideKernel(values, counts *float64, f *figures, lanes uint64, stat int)

//go:noescape
func emitLastKernel(values, counts *float64, times *int64, f *figures, lanes uint64)

//go:noescape
func packKernel(dst, src *row, lanes uint64)

func packBitsKernel(src, lanes uint64) uint64
