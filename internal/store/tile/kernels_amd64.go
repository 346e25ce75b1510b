package tile

import (
	"golang.org/x/sys/cpu"
)

var accelerated = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT && cpu.X86.HasBMI2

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
func emitKernel(values, counts *float64, times *int64, f *figures, lanes uint64, stat int)

//go:noescape
func differingKernel(a, b *row) uint64

//go:noescape
func packKernel(dst, src *row, lanes uint64)

func packBitsKernel(src, lanes uint64) uint64

//go:noescape
func nonzeroKernel(r *row) uint64

//go:noescape
func onesKernel(masks *byte, n int) int

// widenWordsKernel is widen for numbers of 4, 8 or 16 bits, to words. It may write on to a multiple of 32.
//
//go:noescape
func widenWordsKernel(dst *int16, src *byte, n, width int)

// wordRowsKernel passes the rest of the row in hand, and decodes from 1 to wordRows more, of which it passes all but
// the last. Passing adds to the counts, and to the sums or the keys. Tag is that of the row in hand, for Last.
//
//go:noescape
func wordRowsKernel(t *tally, masks *byte, stride int, changes *int16, n, stat, bits int, tag int32) (used int)

// wordRowsBackKernel takes from 1 to wordRows rows out of the sums and the counts, from the one in hand back. It undoes
// the changes of each, but of no more than some, given the mask of the one in hand and the end of its changes.
//
//go:noescape
func wordRowsBackKernel(t *tally, masks *byte, stride int, changes *int16, n, undo int) (used int)
