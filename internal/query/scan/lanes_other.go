//go:build !amd64

package scan

// Without kernels, the portable loops do everything, and these are never called.
var wide = false

func completeKernel(*bucketLanes, uint64, int, bool) (_, _ float64, _, _ uint64) { panic("no kernel") }

func holedKernel(_ *bucketLanes, _, _, _ uint64, _, _ int) (_, _, _, _, _ float64) {
	panic("no kernel")
}
