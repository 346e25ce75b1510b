package codec

import "golang.org/x/sys/cpu"

// folds tells whether the processor multiplies 64 bytes at once without carries. A scan checks a million small records
// a second, and package crc32 has no such kernel for this polynomial.
var folds = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasSSE42

//go:noescape
func checksumKernel(b *byte, n int) uint32
