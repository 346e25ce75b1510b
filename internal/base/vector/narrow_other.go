//go:build !amd64

package vector

func toNarrowKernel(*NarrowRow, *Row)                                 { panic("no kernel") }
func fromNarrowKernel(*Row, *NarrowRow)                               { panic("no kernel") }
func narrowPresentKernel(*NarrowRow) uint64                           { panic("no kernel") }
func narrowDenseKernel(*uint16, *byte, int)                           { panic("no kernel") }
func narrowSpreadKernel(*uint16, *byte, *byte, int)                   { panic("no kernel") }
func narrowRiseKernel(*NarrowRow, *NarrowRow, *uint16, int, int)      { panic("no kernel") }
func narrowFallKernel(*NarrowRow, *uint16, int, int)                  { panic("no kernel") }
func narrowSumKernel(*Tally, *Tally, *NarrowRow, int, uint64, uint64) { panic("no kernel") }
func narrowPickKernel(*Tally, int, *NarrowRow, int, uint64, uint64)   { panic("no kernel") }

func patchNarrowKernel(*uint16, *byte, int, int) { panic("no kernel") }

func sweepKernel(*Sweep, *Tally, *Tally, *uint16, int, int, uint64, uint64) uint64 {
	panic("no kernel")
}
