package vector

import "github.com/lacuna-archive/lacuna/model"

// withinKernel takes eight gaps of a train at once, since nothing predicts how many lie in the window.
//
//go:noescape
func withinKernel(dst *Span, trains *model.Train, n int, from, length int64) (appended int)

// climbKernel takes a multiple of four, and returns the last sum.
//
//go:noescape
func climbKernel(dst, steps *float64, n int, factor float64) (sum float64)

// termsKernel puts gaps after those that wait.
//
//go:noescape
func termsKernel(b *GapBins, gaps *model.Gap, n int, slot int64)

// binsKernel adds terms, and sets a bit for each that is not sure. It loads eight before it stores one, so that no load
// waits for a store's address.
//
//go:noescape
func binsKernel(bins *Edge, terms *uint32, n int, unsure *uint64)
