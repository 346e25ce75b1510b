//go:build !amd64

package tile

func transposeKernel(*row, *columns, int)                      { panic("no kernel") }
func differencesKernel(*int32, *uint64, *row, int, uint64) int { panic("no kernel") }
