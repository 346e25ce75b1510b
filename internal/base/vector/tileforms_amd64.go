package vector

// oneLaneKernel sets a lane's change in each row of a tile. It reads no nibble beyond a last one.
//
//go:noescape
func oneLaneKernel(changes *int32, masks, nibbles *byte, steps *Steps, stride, rows, lane, last int)

// layWordsKernel widens the changes of a wide tile into rows, for whole blocks of lanes.
//
//go:noescape
func layWordsKernel(dst *int32, words *byte, rows, lanes int)
