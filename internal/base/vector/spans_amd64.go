package vector

// spansKernel raises some spans, up to the first that is empty or ends near the end of dst. Most are short. Adding 16
// numbers at a time, of which some are zeros, spares a branch that nothing predicts. Masked has the number 16 times, and then zeros.
//
//go:noescape
func spansKernel(dst *float64, size int, spans *Span, n int, masked *[32]float64) (done int)
