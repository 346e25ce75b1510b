//go:build !amd64

package vector

func sumRowsKernel(*Tally, *Tally, *Row, int, uint64)               { panic("no kernel") }
func pickRowsKernel(*Tally, *Row, int, uint64, int32)               { panic("no kernel") }
func joinListsKernel(*Row, *byte, int, int, int32, int32, bool) int { panic("no kernel") }
func squeezeKernel(*Row, uint64)                                    { panic("no kernel") }
func squeezeBitsKernel(uint64, uint64) uint64                       { panic("no kernel") }
func aboveKernel(*Row, int32) uint64                                { panic("no kernel") }
func pourCountsKernel(*float64, *int32, int)                        { panic("no kernel") }
func pourKernel(*float64, *float64, *int32, *float64, int, float64, float64, Combiner) {
	panic("no kernel")
}
func heightsBackKernel(*Row, *byte, *int32, int, int, int)                { panic("no kernel") }
func addChangesKernel(*int64, *byte, int, int, *[Lanes]byte)              { panic("no kernel") }
func laneValuesKernel(*float64, *int32, float64, float64, float64) uint64 { panic("no kernel") }
func raiseLanesKernel(*Row, uint64, int32)                                { panic("no kernel") }
func latestKernel(*int64, *float64, *Latest, *Scaling, int, uint64)       { panic("no kernel") }

func basesKernel(*float64, *[Lanes]int64, *Row, uint64) float64 { panic("no kernel") }

func pourListsKernel(*Lists, *float64, *float64, int, int, int, *Scaling, *Row) {
	panic("no kernel")
}
