package vfs

import (
	"cmp"
	"errors"
	"io"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Exposed is a file that no longer changes, whose bytes are used where they lie in the system's cache. They stay mapped for as
// long as the Exposed can be reached, also after Close. It is safe for concurrent use.
//
// A look at bytes that have left the cache holds a core until the disk brings them, and faults if that fails. So make sure shortly
// before that they are cached, and look only under [runtime/debug.SetPanicOnFault].
type Exposed struct {
	File
	Bytes  []byte
	mapped bool
	stamp  stamp
	// seenAt is one more than the descriptor through which the file was last looked at, or 0.
	seenAt atomic.Int64
	closed atomic.Bool
}

// stamp differs once anybody has written to a file.
type stamp struct {
	device, inode uint64
	size          int64
	modified      unix.Timespec
}

func stampAt(fd int) (stamp, error) {
	var info unix.Stat_t
	err := unix.Fstat(fd, &info)
	return stamp{uint64(info.Dev), info.Ino, info.Size, info.Mtim}, err //nolint:unconvert // its type differs among systems
}

func (e *Exposed) stampNow() (s stamp, _ error) {
	err := e.Control(func(fd int) (err error) {
		e.seenAt.Store(int64(fd) + 1)
		s, err = stampAt(fd)
		return err
	})
	return s, err
}

// Expose opens a file. If its file system cannot map it, all of it is read.
func Expose(fs FS, name string) (*Exposed, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	e := &Exposed{File: f}
	e.stamp, err = e.stampNow()
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		err = e.readWhole()
	case err == nil && e.stamp.size > 0:
		err = f.Control(func(fd int) (err error) {
			e.Bytes, err = unix.Mmap(fd, 0, int(e.stamp.size), unix.PROT_READ, unix.MAP_SHARED)
			return err
		})
		e.mapped = err == nil
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	if e.mapped {
		// It gets no hint of random access: Linux would then ignore which pages are in use, and evict them first.
		runtime.AddCleanup(e, func(b []byte) { _ = unix.Munmap(b) }, e.Bytes)
	}
	return e, nil
}

func (e *Exposed) readWhole() error {
	size, err := e.Size()
	if err != nil {
		return err
	}
	e.Bytes = make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(e, 0, size), e.Bytes)
	return err
}

// Unchanged tells whether the file is open, and nobody has written to it since it was exposed.
func (e *Exposed) Unchanged() bool {
	// Holding the descriptor costs as much as the question to the system. If it is another file's by now, that has another stamp.
	seenAt := e.seenAt.Load()
	if seenAt > 0 && !e.closed.Load() {
		now, err := stampAt(int(seenAt - 1))
		if err == nil && now == e.stamp {
			return true
		}
	}
	now, err := e.stampNow()
	return err == nil && now == e.stamp || errors.Is(err, errors.ErrUnsupported)
}

// Close closes the file.
func (e *Exposed) Close() error {
	e.closed.Store(true)
	return e.File.Close()
}

// Cached tells whether some bytes can be looked at without the disk.
func (e *Exposed) Cached(offset, size int64) bool {
	for at, end := offset&^(hugePage-1), offset+size; at < end && e.mapped; at += hugePage {
		if !cached(e.pages(max(at, offset), min(at+hugePage, end))) {
			return false
		}
	}
	return true
}

// Bring waits until the cache has some bytes that have been passed to Expect. It waits in a read, so that whoever watches those knows.
func (e *Exposed) Bring(offset, size int64) error {
	_, err := e.ReadAt(make([]byte, 1), offset+size-1)
	if err == nil && !populate(e.pages(offset, offset+size)) { // the system cannot do that, or the disk has failed
		_, err = io.Copy(io.Discard, io.NewSectionReader(e, offset, size))
	}
	return err
}

// pages returns the bytes from one offset to another, after the rest of their first page.
func (e *Exposed) pages(from, to int64) []byte {
	return e.Bytes[from&^int64(unix.Getpagesize()-1) : to]
}

// Control implements [File].
func (f osFile) Control(do func(fd int) error) (failure error) {
	conn, err := f.SyscallConn()
	if err == nil {
		err = conn.Control(func(fd uintptr) { failure = do(int(fd)) })
	}
	return cmp.Or(err, failure)
}

func (f *readFile) Control(do func(fd int) error) error {
	return f.use(func(o osFile) error { return o.Control(do) })
}
