package vector

// gapsKernel has no branch, since nothing predicts where the gaps end.
//
//go:noescape
func gapsKernel(dst *[GapsAtOnce]Span, packed *byte, words int, end, limit int32) (n int, length int32)

// binsKernel sets a term for each of n spans, and zeros up to a multiple of eight. A span that lies in no one bin has a
// term of 0, and a bit in the result. The bins of its ends are each end times scale, plus first or last.
//
//go:noescape
func binsKernel(terms *[64]term, spans *Span, n int, scale, first, last float64) (left uint64)
