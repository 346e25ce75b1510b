//go:build !amd64

package codec

const folds, interleaves = false, false

func checksumKernel(*byte, int) uint32 { panic("no kernel") }
func thirdsKernel(*byte, int) uint32   { panic("no kernel") }
