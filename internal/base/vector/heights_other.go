//go:build !amd64

package vector

func describeKernel(*int32, int) (_, _, _ int32)  { panic("no kernel") }
func addWidenedKernel(*int64, *int32, int, int64) { panic("no kernel") }
