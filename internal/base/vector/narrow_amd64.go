package vector

//go:noescape
func toNarrowKernel(dst *NarrowRow, r *Row)

//go:noescape
func fromNarrowKernel(dst *Row, r *NarrowRow)

//go:noescape
func narrowPresentKernel(r *NarrowRow) uint64

// narrowDenseKernel widens so many changes, and may go on to a multiple of 64.
//
//go:noescape
func narrowDenseKernel(dst *uint16, changes *byte, n int)

// narrowSpreadKernel is spreadKernel, and widens the changes.
//
//go:noescape
func narrowSpreadKernel(dst *uint16, changes, masks *byte, n int)

//go:noescape
func narrowRiseKernel(dst, before *NarrowRow, changes *uint16, stride, rows int)

// narrowFallKernel sets so many rows before the last, given the changes of that one.
//
//go:noescape
func narrowFallKernel(last *NarrowRow, changes *uint16, stride, rows int)

//go:noescape
func narrowSumKernel(t, rest *Tally, rows *NarrowRow, n int, first, last uint64)

//go:noescape
func narrowPickKernel(t *Tally, sign int, rows *NarrowRow, n int, first, last uint64)

// sweepKernel takes a stride in bytes, which is negative to go back.
//
//go:noescape
func sweepKernel(s *Sweep, t, rest *Tally, changes *uint16, stride, rows int, first, last uint64) uint64

//go:noescape
func patchNarrowKernel(changes *uint16, small *byte, size, stride int)
