package vector

//go:noescape
func fallsKernel(v *float64, n int) (sum float64, whole bool)
