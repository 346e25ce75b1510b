//go:build !linux

package vfs

import "os"

func loadWhole(*os.File, int64, int64) bool { return false }

func (osFile) Expect(_, _ int64) {}

func (osFile) readExactly() {}

func (osFile) ReadCached([]byte, int64) (filled, waits bool) { return false, false }

func readCached(uintptr, []byte, int64) (filled, waits bool) { return false, false }
