package vector

// oneLaneKernel sets a lane's change in each row of a tile. It reads no nibble beyond a last one.
//
//go:noescape
func oneLaneKernel(changes *int32, masks, nibbles *byte, steps *Steps, stride, rows, lane, last int)
