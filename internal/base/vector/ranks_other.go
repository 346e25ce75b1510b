//go:build !amd64

package vector

func leastPeakKernel(*float64, int, int, float64) float64 { panic("no kernel") }

func rankKernel(_ *float64, _ int, _ *Lasting, _ int64, _, _, _, _ float64) float64 {
	panic("no kernel")
}

func heightCountsKernel(*HeightCounts, *NarrowRow, int, uint64) { panic("no kernel") }
