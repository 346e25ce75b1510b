package vector

//go:noescape
func addCountsKernel(dst *int32, counts *uint16, n int)

// cutsKernel asks memory for so many lines of the next pieces, and of the next codes, with each cut.
//
//go:noescape
func cutsKernel(cuts *Cut, n int, of *Cutting, pieceLines, codeLines int)
