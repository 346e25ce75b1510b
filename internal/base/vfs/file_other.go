//go:build !linux

package vfs

func populate([]byte) bool { return false }

func cached([]byte) bool { return false }

func preferHugePages([]byte) {}

func (osFile) Expect(_, _ int64) {}

func (osFile) readExactly() {}

func (osFile) ReadCached([]byte, int64) (filled, waits bool) { return false, false }

func readCached(uintptr, []byte, int64) (filled, waits bool) { return false, false }
