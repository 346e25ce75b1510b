package vector

import "golang.org/x/sys/cpu"

// hasWide tells whether the loops over the rows of tiles may use AVX-512, which spreads a row's changes in one
// instruction. journal/in-place.md has what that gains.
var hasWide = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VPOPCNTDQ

// wideHeightsKernel sets so many rows of a tile whose patches are laid out, beginning with first. Known is the row before
// that or, if it goes back, the tile's last.
//
//go:noescape
func wideHeightsKernel(t *Tile, first, known *Row, n int, back bool)

//go:noescape
func wideSumRowsKernel(t, rest *Tally, rows *Row, n int, lanes uint64)

//go:noescape
func widePickRowsKernel(t *Tally, rows *Row, n int, lanes uint64, least bool)

//go:noescape
func wideSweepKernel(s *Sweep, t, rest *Tally, changes *uint16, stride, rows int, first, last uint64) uint64

// widePourKernel is pourKernel, and takes only the counts if the values are nil.
//
//go:noescape
func widePourKernel(counts, values *float64, t *Tally, s *Scaling, first, n int, by Combiner)

//go:noescape
func shortfallKernel(s *Shortfall, counts *float64, n int, slots float64, before, after *BucketLanes)
