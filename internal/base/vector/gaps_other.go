//go:build !amd64

package vector

import "github.com/lacuna-archive/lacuna/model"

func withinKernel(*Span, *model.Train, int, int64, int64) int { panic("no kernel") }
func climbKernel(*float64, *float64, int, float64) float64    { panic("no kernel") }
func termsKernel(*GapBins, *model.Gap, int, int64)            { panic("no kernel") }
func binsKernel(*Edge, *uint32, int, *uint64)                 { panic("no kernel") }
