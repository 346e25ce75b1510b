package vfs

import (
	"cmp"
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

func (f osFile) ReadCached(b []byte, offset int64) (filled, waits bool) {
	if conn, err := f.SyscallConn(); err == nil {
		// ReadAt reports any trouble.
		_ = conn.Control(func(fd uintptr) {
			n, err := unix.Preadv2(int(fd), [][]byte{b}, offset, unix.RWF_NOWAIT)
			filled, waits = n == len(b), err == nil && n < len(b) || errors.Is(err, unix.EAGAIN)
		})
	}
	return filled, waits
}

func (f osFile) Expect(offset, size int64) {
	if conn, err := f.SyscallConn(); err == nil {
		// It is only a hint: the read that follows reports any trouble.
		_ = conn.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), offset, size, unix.FADV_WILLNEED) })
	}
}

// Sync leaves out the time of the last change, which would cost a commit of the file system's journal.
func (f osFile) Sync() error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	failure := error(unix.EINTR)
	err = conn.Control(func(fd uintptr) {
		for errors.Is(failure, unix.EINTR) {
			failure = unix.Fdatasync(int(fd))
		}
	})
	if err = cmp.Or(err, failure); err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}
