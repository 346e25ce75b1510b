package digits

import "golang.org/x/sys/cpu"

// hasWide tells whether the kernels in AVX-512 may be used. They spell eight numbers at their full widths, with the byte 0 for
// each digit that is not wanted, and then squeeze those bytes out. journal/wide-questions-again.md has what that gains.
var hasWide = accelerated && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512CD && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2

// The kernels for lists spell numbers, each with a comma, until an eight has one that they do not take.
// They touch at most [wideRoom] bytes beyond the text.

// wideIntsKernel takes those from 0 to below 10⁷.
//
//go:noescape
func wideIntsKernel(text *byte, numbers *int64, n int) (bytes, taken int)

// wideFiguresKernel takes 0, those from 0.5 to below 2⁵³, +Inf and NaN.
//
//go:noescape
func wideFiguresKernel(text *byte, figures *float64, n int) (bytes, taken int)

// figureOrder has the places of the bytes of two figures, in two vectors. The first has 16 digits of each figure. The second has
// 8 more, then a point for either place between those groups, a comma and zeros.
//
//nolint:unused // wideFiguresKernel reads it
var figureOrder = func() (order [64]byte) {
	const third, firstPoint, secondPoint, comma, zero = 64, 72, 73, 74, 75
	one := [32]byte{
		0, 1, 2, 3, 4, 5, 6, 7, firstPoint, 8, 9, 10, 11, 12, 13, 14, 15, secondPoint,
		third, third + 1, third + 2, third + 3, third + 4, third + 5, third + 6, third + 7, comma, zero, zero, zero, zero, zero,
	}
	for i, place := range one {
		order[i], order[len(one)+i] = place, place+16
	}
	return order
}()

// rowsKernel is [Form.AppendRows]. Here n is not 0.
//
//go:noescape
func rowsKernel(text *byte, form *Form, openings *string, rows *Row, n int) (bytes, taken int)
