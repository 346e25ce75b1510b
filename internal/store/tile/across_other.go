//go:build !amd64

package tile

const extractsBits = false

func laneValuesKernel(*float64, *int32, float64, float64, float64) uint64 { panic("no kernel") }
func sumChangesKernel(*float64, *byte, int, *int32, int, uint64)          { panic("no kernel") }
func addRunningKernel(_, _ *float64, _ int, _, _ float64) float64         { panic("no kernel") }
