//go:build !amd64

package vector

func oneLaneKernel(_ *int32, _, _ *byte, _ *Steps, _, _, _, _ int) { panic("no kernel") }
func layWordsKernel(_ *int32, _ *byte, _, _ int)                   { panic("no kernel") }
