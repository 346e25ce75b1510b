package codec

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

// folds tells whether the processor multiplies 64 bytes at once without carries. A scan checks a million small records
// a second, and package crc32 has no such kernel for this polynomial.
var folds = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasSSE42

// folded is the bytes that checksumKernel takes at a time.
//
//nolint:unused // the assembly reads it
const folded = 128

//go:noescape
func checksumKernel(b *byte, n int) uint32

// interleaves tells whether the processor can check three thirds of a record side by side. Package crc32 does so only for
// multiples of 504 bytes, and then waits for each word of the rest.
var interleaves = cpu.X86.HasPCLMULQDQ && cpu.X86.HasSSE42

// longestThird is the most words in a third.
//
//nolint:unused // the assembly reads it
const longestThird = 128

// wordsOn has, at i, what moves a remainder i + 1 words on.
//
//nolint:unused // the assembly reads it
var wordsOn = func() (table [2 * longestThird]uint32) {
	table[0] = 1
	for i := range table[1:] {
		table[i+1] = ^crc32.Update(^table[i], castagnoli, make([]byte, 8))
	}
	return table
}()

// beforeZeros has, at i, the remainder that i zero bytes turn into all ones.
//
//nolint:unused // the assembly reads it
var beforeZeros = func() (table [folded]uint32) {
	remainder := ^uint32(0)
	for i := range table {
		table[i] = remainder
		for range 8 {
			top := remainder >> 31
			remainder = (remainder^top*crc32.Castagnoli)<<1 | top
		}
	}
	return table
}()

//go:noescape
func thirdsKernel(b *byte, n int) uint32
