package digits

import "golang.org/x/sys/cpu"

var accelerated = cpu.X86.HasAVX2 && cpu.X86.HasBMI2 && cpu.X86.HasFMA

// The kernels spell numbers four at a time, each with a comma, until fewer are left or a four has one that they do not take.
// They touch at most [Room] bytes from the beginning of each number.

// intsKernel takes those from 0 to below 10⁸.
//
//go:noescape
func intsKernel(text *byte, numbers *int64, n int) (bytes, taken int)

// figuresKernel takes 0, and those from 0.5 to below 2²⁶.
//
//go:noescape
func figuresKernel(text *byte, figures *float64, n int) (bytes, taken int)
