package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// ErrNoDescriptor is wrapped by the error of a read that says nothing about the file.
var ErrNoDescriptor = errors.New("the process has too many open files; raise its limit (ulimit -n)")

// parkedFile is open for reading, but holds a descriptor only during each use, or once its name
// is about to go.
type parkedFile struct {
	fs   *osFS
	name string

	mu     sync.RWMutex
	held   File
	closed bool
}

// park closes a file that was just opened, and returns one that stands for it.
func (fs *osFS) park(name string, opened File) (File, error) {
	if err := opened.Close(); err != nil {
		return nil, err
	}
	f := &parkedFile{fs: fs, name: filepath.Clean(name)}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.parked[f.name] = append(fs.parked[f.name], f)
	return f, nil
}

// unpark gives descriptors to the parked files of a name, or under it, so that they outlive it.
func (fs *osFS) unpark(name string) error {
	name = filepath.Clean(name)
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if len(fs.parked) == 0 {
		return nil
	}
	names := []string{name}
	if info, err := os.Stat(name); err == nil && info.IsDir() {
		for other := range fs.parked {
			if strings.HasPrefix(other, name+string(filepath.Separator)) {
				names = append(names, other)
			}
		}
	}
	for _, name := range names {
		for _, f := range fs.parked[name] {
			if err := f.hold(); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		delete(fs.parked, name)
	}
	return nil
}

func (f *parkedFile) hold() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.held == nil {
		f.held, err = openFile(f.name, os.O_RDONLY)
	}
	return err
}

func (f *parkedFile) use(do func(File) error) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	switch {
	case f.closed:
		return os.ErrClosed
	case f.held != nil:
		return do(f.held)
	}
	opened, err := openFile(f.name, os.O_RDONLY)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return fmt.Errorf("%s: %w", f.name, ErrNoDescriptor)
	} else if err != nil {
		return err
	}
	defer opened.Close()
	return do(opened)
}

func (f *parkedFile) ReadAt(b []byte, offset int64) (n int, err error) {
	err = f.use(func(o File) error { n, err = o.ReadAt(b, offset); return err })
	return n, err
}

func (f *parkedFile) ReadCached(b []byte, offset int64) (filled, waits bool) {
	_ = f.use(func(o File) error { filled, waits = o.ReadCached(b, offset); return nil }) // ReadAt reports any trouble
	return filled, waits
}

func (f *parkedFile) Expect(offset, size int64) {
	_ = f.use(func(o File) error { o.Expect(offset, size); return nil }) // the read that follows reports any trouble
}

func (f *parkedFile) Size() (size int64, err error) {
	err = f.use(func(o File) error { size, err = o.Size(); return err })
	return size, err
}

func (f *parkedFile) Sync() error { return f.use(File.Sync) }

func (f *parkedFile) Write([]byte) (int, error) {
	return 0, &os.PathError{Op: "write", Path: f.name, Err: syscall.EBADF}
}

func (f *parkedFile) Close() error {
	f.fs.mu.Lock()
	if others := slices.DeleteFunc(f.fs.parked[f.name], func(o *parkedFile) bool { return o == f }); len(others) > 0 {
		f.fs.parked[f.name] = others
	} else {
		delete(f.fs.parked, f.name)
	}
	f.fs.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed = true; f.held != nil {
		return f.held.Close()
	}
	return nil
}

func (*parkedFile) Pad(int64) {} // it is open only for reading
