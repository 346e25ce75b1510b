package vector

//go:noescape
func totalKernel(t *Tally, lanes uint64, bases *Bases) (readings, sum int64)

// addSparseKernel is addChangesKernel for changes that are not spread out. Its stride is that of their masks.
//
//go:noescape
func addSparseKernel(sums *int64, changes, masks *byte, stride, rows int, members *[Lanes]byte)

// These need AVX-512.

//go:noescape
func wideSpreadKernel(t *Tile)

//go:noescape
func wideAddChangesKernel(dst *int64, changes *byte, stride, rows int, members *[Lanes]byte)

//go:noescape
func wideCodesKernel(dst *float64, codes *byte, n, width int, base, unit float64)

//go:noescape
func wideSplitKernel(v *float64, n int, pivot float64) (count int, below, above float64)

//go:noescape
func wideBeyondKernel(dst, v *float64, n int, bound, sign float64) (kept int)

//go:noescape
func ofLanesKernel(dst *uint16, pairs *byte, n int, lanes *[4]uint64) (kept int)
