//go:build !amd64

package digits

var accelerated = false

func intsKernel(*byte, *int64, int) (_, _ int)      { panic("no kernel") }
func figuresKernel(*byte, *float64, int) (_, _ int) { panic("no kernel") }
