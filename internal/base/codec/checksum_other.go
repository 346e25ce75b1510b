//go:build !amd64

package codec

const folds = false

func checksumKernel(*byte, int) uint32 { panic("no kernel") }
