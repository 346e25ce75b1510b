package vector

// These need AVX-512.

//go:noescape
func wideSpreadKernel(t *Tile)

//go:noescape
func wideAddChangesKernel(dst *int64, changes *byte, stride, rows int, members *[Lanes]byte)

//go:noescape
func totalKernel(t *Tally, lanes uint64, bases *[Lanes]int64) (readings, sum int64)

//go:noescape
func addUpKernel(steps *int64, n int) (bits int64)

//go:noescape
func addMultiplesKernel(dst *float64, v *int64, n int, factor float64)
