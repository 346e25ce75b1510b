//go:build !amd64

package vector

func wideSpreadKernel(*Tile)                                     { panic("no kernel") }
func wideAddChangesKernel(*int64, *byte, int, int, *[Lanes]byte) { panic("no kernel") }
func totalKernel(*Tally, uint64, *[Lanes]int64) (_, _ int64)     { panic("no kernel") }
func addUpKernel(*int64, int) int64                              { panic("no kernel") }
func addMultiplesKernel(*float64, *int64, int, float64)          { panic("no kernel") }
