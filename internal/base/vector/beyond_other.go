//go:build !amd64

package vector

func beyondCountsKernel(*BeyondCounts, *NarrowRow, int, uint64) { panic("no kernel") }
func beyondLanesKernel(*Row, *Row, int32) uint64                { panic("no kernel") }
func addLanesKernel(*Row, *Row, uint64)                         { panic("no kernel") }
