package exact

import "golang.org/x/sys/cpu"

var accelerated = cpu.X86.HasAVX2

// partsKernel adds up the parts of n readings, where n is from 1 to [partsTogether]. It fails if one is tiny
// or large.
//
//go:noescape
func partsKernel(sum *parts, values *float64, n int) (ok bool)
