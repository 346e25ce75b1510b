//go:build !amd64

package vector

func addPackedKernel(*int64, *byte, *unpacker, int, int, int64, int64) { panic("no kernel") }

func wideAddPackedKernel(*int64, *byte, *wideUnpacker, int, int, int64, int64) { panic("no kernel") }
