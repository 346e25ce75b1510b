package vector

// wideLaneKernel sets the changes that the nibbles of a tile give the lane with some bit.
//
//go:noescape
func wideLaneKernel(changes *[Lanes]int32, t *Tile, s *maskSpread, lane uint64)

//go:noescape
func sumPresentKernel(heights *int32, n int) (sum, present int64)

// lanePatchesKernel returns a bit for each of some bytes whose low bits name a lane.
//
//go:noescape
func lanePatchesKernel(small *byte, bytes uint64, lane int) (own uint64)
