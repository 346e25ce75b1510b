//go:build !amd64

package vector

func addCountsKernel(*int32, *uint16, int) { panic("no kernel") }

func piecesKernel(*PieceSums, *uint32, int, int, *[16]byte, *int32, int) uint64 { panic("no kernel") }
