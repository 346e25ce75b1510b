//go:build !amd64

package vector

func wideSpreadKernel(*Tile)                                       { panic("no kernel") }
func wideAddChangesKernel(*int64, *byte, int, int, *[Lanes]byte)   { panic("no kernel") }
func totalKernel(*Tally, uint64, *Bases) (_, _ int64)              { panic("no kernel") }
func addSparseKernel(*int64, *byte, *byte, int, int, *[Lanes]byte) { panic("no kernel") }

func wideCodesKernel(*float64, *byte, int, int, float64, float64) { panic("no kernel") }

func wideSplitKernel(*float64, int, float64) (_ int, _, _ float64)   { panic("no kernel") }
func wideBeyondKernel(*float64, *float64, int, float64, float64) int { panic("no kernel") }
func ofLanesKernel(*uint16, *byte, int, *[4]uint64) int              { panic("no kernel") }
