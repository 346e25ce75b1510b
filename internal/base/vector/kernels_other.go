//go:build !amd64

package vector

import "unsafe"

// Without kernels, the portable loops take everything, and these are never called.
var accelerated = false

func addKernel(_, _, _ *float64, _ int)                                  { panic("no kernel") }
func divideKernel(_, _ *float64, _ int, _ float64)                       { panic("no kernel") }
func raiseKernel(*float64, int, float64)                                 { panic("no kernel") }
func extremesKernel(*float64, int) (_, _ float64)                        { panic("no kernel") }
func splitKernel(*float64, int, float64) (_ int, _, _ float64)           { panic("no kernel") }
func addCodesKernel(_ *float64, _ *byte, _, _ int, _, _, _ float64)      { panic("no kernel") }
func sumCodesKernel(_ *byte, _, _ int) uint64                            { panic("no kernel") }
func prefetchKernel(unsafe.Pointer, int)                                 { panic("no kernel") }
func digestKernel(_ *Digest, _, _ *[64]float64, _ uint64, _ float64)     { panic("no kernel") }
func cutKernel(*float64, int, float64, float64) (_, _ float64, _ uint64) { panic("no kernel") }
func shortKernel(*[64]float64, float64, uint64) (_, _, _, _ uint64)      { panic("no kernel") }
func prefetchEachKernel(**byte, int, int)                                { panic("no kernel") }
