package vector

//go:noescape
func flipsKernel(flips *byte, n, row int, chosen *[4]uint64) (all, rows, ofChosen int32)

// fewOfLanesKernel is ofLanesKernel for AVX2, a multiple of 16 pairs, and lanes that few of them have.
//
//go:noescape
func fewOfLanesKernel(dst *uint16, pairs *byte, n int, lanes *[4]uint64) (kept int)
