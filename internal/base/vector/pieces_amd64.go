package vector

//go:noescape
func addCountsKernel(dst *int32, counts *uint16, n int)

// piecesKernel returns a bit for each piece that covers the slot. It reads whole blocks.
//
//go:noescape
func piecesKernel(s *PieceSums, pieces *uint32, n, slot int, flags *[16]byte, weights *int32, ranks int) (covered uint64)
