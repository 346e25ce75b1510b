//go:build !amd64

package vector

func gapsKernel(*[GapsAtOnce]Span, *byte, int, int32, int32) (int, int32) { panic("no kernel") }
func binsKernel(*[64]term, *Span, int, float64, float64, float64) uint64  { panic("no kernel") }
