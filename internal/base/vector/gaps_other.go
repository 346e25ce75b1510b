//go:build !amd64

package vector

import "github.com/lacuna-archive/lacuna/model"

func withinKernel(*Span, *model.Train, int, int64, int64) int { panic("no kernel") }
func climbKernel(*float64, *float64, int, float64) float64    { panic("no kernel") }
