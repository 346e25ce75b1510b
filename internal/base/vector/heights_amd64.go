package vector

//go:noescape
func describeKernel(v *int32, n int) (least, greatest, sum int32)

//go:noescape
func addWidenedKernel(dst *int64, v *int32, n int, base int64)
