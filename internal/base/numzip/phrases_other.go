//go:build !amd64

package numzip

var accelerated = false

func boundsKernel(*uint32, *byte, int, int) int { panic("no kernel") }

func phrasesKernel(_ *stream, _, _ *byte, _ int, _ *uint32, _ int, _ *[1 << phraseBits]uint32) (_, _ int) {
	panic("no kernel")
}

func numeralsKernel(_ *stream, _, _ *byte, _, _ int) int { panic("no kernel") }
