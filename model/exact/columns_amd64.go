package exact

import "golang.org/x/sys/cpu"

var hasWideVectors = cpu.X86.HasAVX512DQ && cpu.X86.HasBMI2

//go:noescape
func operationKernel(call *operands) (rounded bool)

//go:noescape
func orderKernel(call *operands)

// sumsKernel adds the parts of n readings to four planes, eight at a time. It stops after any eight of which it has left some,
// since they are tiny or large.
//
//go:noescape
func sumsKernel(planes *int64, stride int, readings, where *float64, n int) (taken int, left byte)
