package vfs

import "golang.org/x/sys/unix"

func (f osFile) Expect(offset, size int64) {
	if conn, err := f.SyscallConn(); err == nil {
		// It is only a hint: the read that follows reports any trouble.
		_ = conn.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), offset, size, unix.FADV_WILLNEED) })
	}
}
