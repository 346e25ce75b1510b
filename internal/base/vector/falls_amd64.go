package vector

//go:noescape
func fallsKernel(v *float64, n int) (sum float64, whole bool)

//go:noescape
func trendKernel(t *Trend, rows *Row, n, number int)
