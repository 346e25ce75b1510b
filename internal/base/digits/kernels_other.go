//go:build !amd64

package digits

var accelerated, hasWide = false, false

func intsKernel(*byte, *int64, int) (_, _ int)      { panic("no kernel") }
func figuresKernel(*byte, *float64, int) (_, _ int) { panic("no kernel") }

func wideIntsKernel(*byte, *int64, int) (_, _ int)           { panic("no kernel") }
func wideFiguresKernel(*byte, *float64, int) (_, _ int)      { panic("no kernel") }
func rowsKernel(*byte, *Form, *string, *Row, int) (_, _ int) { panic("no kernel") }
