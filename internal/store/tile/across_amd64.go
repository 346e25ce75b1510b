package tile

import "golang.org/x/sys/cpu"

var extractsBits = cpu.X86.HasBMI2

//go:noescape
func laneValuesKernel(values *float64, heights *int32, base, factor, power float64) (present uint64)

//go:noescape
func sumChangesKernel(sums *float64, masks *byte, stride int, changes *int32, n int, lanes uint64)

//go:noescape
func addRunningKernel(dst, steps *float64, n int, sum, factor float64) (last float64)
