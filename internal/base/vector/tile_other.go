//go:build !amd64

package vector

func unpackKernel(*int32, *byte, *unpacker, int, int)          { panic("no kernel") }
func transposeKernel(*Row, *int32, int, int, int)              { panic("no kernel") }
func differencesKernel(*int32, *uint64, *Row, int, uint64) int { panic("no kernel") }
func widenKernel(_, _ *byte, _ *[16]int8, _ int)               { panic("no kernel") }
func spreadKernel(_, _, _ *byte, _ int)                        { panic("no kernel") }
func heightsKernel(_, _ *Row, _ *byte, _ *int32, _, _, _ int)  { panic("no kernel") }
