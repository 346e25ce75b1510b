package vfs

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (f osFile) ReadCached(b []byte, offset int64) (filled, waits bool) {
	if conn, err := f.SyscallConn(); err == nil {
		// ReadAt reports any trouble.
		_ = conn.Control(func(fd uintptr) { filled, waits = readCached(fd, b, offset) })
	}
	return filled, waits
}

func readCached(fd uintptr, b []byte, offset int64) (filled, waits bool) {
	if offset < 0 { // which would mean the descriptor's own position
		return false, false
	}
	n, err := unix.Preadv2(int(fd), [][]byte{b}, offset, unix.RWF_NOWAIT)
	return n == len(b), err == nil && n < len(b) || errors.Is(err, unix.EAGAIN)
}

// Expect goes in pieces, since Linux heeds no more at once than its disk's read-ahead, which is mostly this.
func (f osFile) Expect(offset, size int64) {
	const piece = 128 << 10
	for end := offset + size; offset < end; offset += piece {
		f.advise(offset, min(piece, end-offset), unix.FADV_WILLNEED)
	}
}

// populate brings some of a mapping into the cache, in huge pages. Those cost at most half of what single ones do, and make later reads
// cheaper. The faults happen in a system call, so they hold up no other goroutine. It fails before Linux 5.14.
func populate(b []byte) bool { return unix.Madvise(b, unix.MADV_POPULATE_READ) == nil }

// cached tells whether the cache has all of up to a huge page of a mapping.
func cached(b []byte) bool {
	var room [hugePage / pageSize]byte
	pages := room[:(len(b)-1)/os.Getpagesize()+1]
	_, _, failure := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), uintptr(unsafe.Pointer(&pages[0])))
	return failure == 0 && !slices.Contains(pages, 0)
}

func preferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) } // which is only a hint

// readExactly stops the system from reading more than it is asked for, which tripled what scans read, and from looking
// at the time of the last access at each read. Both are only hints.
func (f osFile) readExactly() {
	f.advise(0, 0, unix.FADV_RANDOM)
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_NOATIME)
}

// advise gives a hint. The read that follows reports any trouble.
func (f osFile) advise(offset, size int64, advice int) {
	if conn, err := f.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), offset, size, advice) })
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
