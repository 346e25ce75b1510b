//go:build !amd64

package tile

// Without kernels, the portable loops do everything, and these are never called.
var accelerated = false

func widenKernel(_ *int32, _ *byte, _, _ int, _ int32) { panic("no kernel") }
func expandKernel(*row, *byte, int, *int32, int)       { panic("no kernel") }
func passKernel(*tally, *row, int, *row, int32)        { panic("no kernel") }
func raiseKeysKernel(_, _ *row, _ int, _, _, _ int32)  { panic("no kernel") }
func sumRowsKernel(*int32, *uint64, *row, int, *row)   { panic("no kernel") }
func differingKernel(_, _ *row) uint64                 { panic("no kernel") }

func emitKernel(_, _ *float64, _ *int64, _ *figures, _ uint64, _ int)             { panic("no kernel") }
func packKernel(_, _ *row, _ uint64)                                              { panic("no kernel") }
func packBitsKernel(_, _ uint64) uint64                                           { panic("no kernel") }
func nonzeroKernel(*row) uint64                                                   { panic("no kernel") }
func onesKernel(*byte, int) int                                                   { panic("no kernel") }
func widenWordsKernel(_ *int16, _ *byte, _, _ int)                                { panic("no kernel") }
func wordRowsKernel(_ *tally, _ *byte, _ int, _ *int16, _, _, _ int, _ int32) int { panic("no kernel") }
func wordRowsBackKernel(*tally, *byte, int, *int16, int, int) int                 { panic("no kernel") }
