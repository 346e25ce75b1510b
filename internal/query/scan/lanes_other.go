//go:build !amd64

package scan

// Without the kernel, lanes are added one by one, and it is never called.
var accelerated = false

func holedKernel(_ *bucketLanes, _, _, _ uint64, _, _ int) (_, _, _, _, _ float64) {
	panic("no kernel")
}
