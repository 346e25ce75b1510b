//go:build !amd64

package vector

var hasWide = false

func wideHeightsKernel(*Tile, *Row, *Row, int, bool)      { panic("no kernel") }
func wideSumRowsKernel(*Tally, *Tally, *Row, int, uint64) { panic("no kernel") }
func widePickRowsKernel(*Tally, *Row, int, uint64, bool)  { panic("no kernel") }

func wideSweepKernel(*Sweep, *Tally, *Tally, *uint16, int, int, uint64, uint64) uint64 {
	panic("no kernel")
}

func widePourKernel(*float64, *float64, *Tally, *Scaling, int, int, Combiner) { panic("no kernel") }

func shortfallKernel(*Shortfall, *float64, int, float64, *BucketLanes, *BucketLanes) {
	panic("no kernel")
}
