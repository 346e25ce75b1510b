package numzip

import "golang.org/x/sys/cpu"

var accelerated = cpu.X86.HasAVX2 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT

// boundsKernel lists where phrases begin and end, from one place to about another, and returns how many places that makes.
// It reads from 4 bytes before the first to 60 after the last, and may write 8 more places than it lists.
//
//go:noescape
func boundsKernel(bounds *uint32, text *byte, from, to int) (n int)

// phrasesKernel codes the numerals from a place on and the phrase after them, and so on, while the numerals are few and the phrase
// has been seen. It returns how many phrases it has taken, and where it has stopped. It looks at one more place than those have.
//
//go:noescape
func phrasesKernel(s *stream, out, text *byte, at int, bounds *uint32, phrases int, seen *[1 << phraseBits]uint32) (taken, end int)

// numeralsKernel codes 32 numerals at a time, from at to at most last, until they repeat. It reads 8 bytes before them.
//
//go:noescape
func numeralsKernel(s *stream, out, text *byte, at, last int) (end int)
