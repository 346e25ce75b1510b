//go:build !amd64

package vector

func addCountsKernel(*int32, *uint16, int) { panic("no kernel") }

func cutsKernel(*Cut, int, *Cutting, int, int) { panic("no kernel") }
