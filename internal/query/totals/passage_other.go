//go:build !amd64

package totals

var hasPassKernel = false

func passKernel(*passage, *record, *cast, *stop, int) { panic("no kernel") }
