//go:build !amd64

package vector

var hasWide = false

func wideHeightsKernel(*Tile, *Row, *Row, int, bool)      { panic("no kernel") }
func wideSumRowsKernel(*Tally, *Tally, *Row, int, uint64) { panic("no kernel") }
func widePickRowsKernel(*Tally, *Row, int, uint64, bool)  { panic("no kernel") }
