//go:build !amd64

package vector

func flipsKernel(*byte, int, int, *[4]uint64) (_, _, _ int32) { panic("no kernel") }
func fewOfLanesKernel(*uint16, *byte, int, *[4]uint64) int    { panic("no kernel") }
