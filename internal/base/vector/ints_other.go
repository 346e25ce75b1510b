//go:build !amd64

package vector

import "unsafe"

func scaleKernel(*int64, *float64, int, float64) int           { panic("no kernel") }
func boundsKernel(*int64, int) (_, _ int64)                    { panic("no kernel") }
func changesKernel(*int64, int, int64) uint64                  { panic("no kernel") }
func repeatKernel(_, _ unsafe.Pointer, _ int, _ uint64)        { panic("no kernel") }
func narrowKernel(_ *int32, _ *int64, _ int, _, _ int32) int32 { panic("no kernel") }
func packKernel(_ *byte, _ *int32, _, _ int, _ int32)          { panic("no kernel") }
func widerKernel(*int32, int, int32) int                       { panic("no kernel") }
