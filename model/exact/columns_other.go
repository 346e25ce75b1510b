//go:build !amd64

package exact

var hasWideVectors = false

func operationKernel(*operands) bool { panic("no kernel") }

func orderKernel(*operands) { panic("no kernel") }

func sumsKernel(*int64, int, *float64, *float64, int) (int, byte) { panic("no kernel") }
