//go:build !amd64

package tile

var accelerated = false

func widenKernel(*int32, *byte, int, int, int32)     { panic("no kernel") }
func expandKernel(*row, *byte, int, *int32, int)     { panic("no kernel") }
func sumRowsKernel(*int32, *uint64, *row, int, *row) { panic("no kernel") }
