//go:build !amd64

package vector

func wideLaneKernel(*[Lanes]int32, *Tile, *maskSpread, uint64) { panic("no kernel") }
func sumPresentKernel(*int32, int) (int64, int64)              { panic("no kernel") }
func lanePatchesKernel(*byte, uint64, int) uint64              { panic("no kernel") }
