package vfs

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

// ErrNoDescriptor is wrapped by the error of a read that says nothing about the file.
var ErrNoDescriptor = errors.New("the process has too many open files; raise its limit (ulimit -n)")

// readFile is open for reading. When others need its descriptor it is parked, and its next use opens it again. Once
// its name is about to go it keeps a descriptor for good.
type readFile struct {
	fs   *osFS
	name string
	held atomic.Pointer[os.File]
	fd   atomic.Uintptr // of held, and set before it
	// These change under fs.mu, as held does.
	place  int // in fs.parkable, or -1
	closed bool
	// These change under fs.mapped.mu.
	unmappable bool
	mapping    atomic.Pointer[Mapping]
}

func (fs *osFS) Open(name string) (File, error) {
	f := &readFile{fs: fs, name: filepath.Clean(name), place: -1}
	fs.mu.Lock()
	fs.named[f.name] = append(fs.named[f.name], f)
	fs.mu.Unlock()
	if _, err := f.unpark(); err != nil {
		_ = f.Close() // it holds nothing
		return nil, err
	}
	return f, nil
}

func openForReading(name string) (*os.File, error) {
	file, err := os.Open(name)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return nil, fmt.Errorf("%s: %w", name, ErrNoDescriptor)
	} else if err == nil {
		osFile{file}.readExactly()
	}
	return file, err
}

// unpark gives the file a descriptor. If there are too many, it parks another file at random. So those in steady use
// mostly have one, and a scan of more files than there is room for still finds most of them open.
func (f *readFile) unpark() (*os.File, error) {
	file, err := openForReading(f.name)
	spare, fs := file, f.fs
	defer func() { _ = spare.Close() }() // it was only read, and may be nil
	fs.mu.Lock()
	defer fs.mu.Unlock()
	switch held := f.held.Load(); {
	case f.closed:
		return nil, os.ErrClosed
	case held != nil: // and the name may be another file's by now
		return held, nil
	case err != nil:
		return nil, err
	}
	spare = nil
	if len(fs.parkable) >= fs.most {
		spare = fs.parkable[rand.IntN(len(fs.parkable))].park()
	}
	f.place, fs.parkable = len(fs.parkable), append(fs.parkable, f)
	f.hold(file)
	return file, nil
}

// hold gives a parked file a descriptor, which may be nil. The caller holds fs.mu.
func (f *readFile) hold(file *os.File) {
	f.fd.Store(file.Fd())
	f.held.Store(file)
}

// park takes the descriptor away, which may be nil. The caller holds fs.mu.
func (f *readFile) park() *os.File {
	f.unlist()
	return f.held.Swap(nil)
}

// unlist takes the file off those that may be parked. The caller holds fs.mu.
func (f *readFile) unlist() {
	if f.place < 0 {
		return
	}
	list := f.fs.parkable
	last := list[len(list)-1]
	list[f.place], last.place = last, f.place
	f.fs.parkable, f.place = list[:len(list)-1], -1
}

// pin gives descriptors for good to the files of a name, or under it, so that they outlive it.
func (fs *osFS) pin(name string) error {
	name = filepath.Clean(name)
	info, err := os.Stat(name)
	fs.mu.Lock()
	defer fs.mu.Unlock()
	names := []string{name}
	if err == nil && info.IsDir() {
		for other := range fs.named {
			if strings.HasPrefix(other, name+string(filepath.Separator)) {
				names = append(names, other)
			}
		}
	}
	for _, name := range names {
		for _, f := range fs.named[name] {
			f.unlist()
			if f.held.Load() != nil {
				continue
			}
			file, err := openForReading(name)
			if err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
			f.hold(file)
		}
		delete(fs.named, name)
	}
	return nil
}

// use calls do, and again if the file was parked before that began.
func (f *readFile) use(do func(osFile) error) (err error) {
	for {
		file := f.held.Load()
		if file == nil {
			if file, err = f.unpark(); err != nil {
				return err
			}
		}
		if err := do(osFile{file}); err == nil || f.held.Load() == file || errors.As(err, new(syscall.Errno)) {
			return err
		}
	}
}

func (f *readFile) ReadAt(b []byte, offset int64) (n int, err error) {
	defer f.fs.mapped.watch()()
	err = f.use(func(o osFile) error { n, err = o.ReadAt(b, offset); return err })
	return n, err
}

func (f *readFile) ReadCached(b []byte, offset int64) (filled, waits bool) {
	filled, waits = f.askCache(b, offset)
	if filled {
		f.trust(offset, int64(len(b)))
	} else if waits {
		f.fs.mapped.noteBrought(int64(len(b)))
	}
	return filled, waits
}

// askCache does not keep the descriptor from being closed, which would write to memory that all cores share. A file is parked
// before that, so if it is still held after the read, the bytes are its own. A read at an offset does no harm to any other.
func (f *readFile) askCache(b []byte, offset int64) (filled, waits bool) {
	if file := f.held.Load(); file != nil {
		filled, waits = readCached(f.fd.Load(), b, offset)
		if f.held.Load() == file {
			return filled, waits
		}
	}
	_ = f.use(func(o osFile) error { filled, waits = o.ReadCached(b, offset); return nil }) // ReadAt reports any trouble
	return filled, waits
}

func (f *readFile) Expect(offset, size int64) {
	f.fs.mapped.noteBrought(size)
	_ = f.use(func(o osFile) error { o.Expect(offset, size); return nil }) // the read that follows reports any trouble
}

func (f *readFile) Size() (size int64, err error) {
	err = f.use(func(o osFile) error { size, err = o.Size(); return err })
	return size, err
}

func (f *readFile) Sync() error { return f.use(osFile.Sync) }

func (f *readFile) Write([]byte) (int, error) {
	return 0, &os.PathError{Op: "write", Path: f.name, Err: syscall.EBADF}
}

func (*readFile) Pad(int64) {} // it is open only for reading

func (f *readFile) Close() error {
	f.fs.mapped.remove(f)
	f.fs.mu.Lock()
	if others := slices.DeleteFunc(f.fs.named[f.name], func(o *readFile) bool { return o == f }); len(others) > 0 {
		f.fs.named[f.name] = others
	} else {
		delete(f.fs.named, f.name)
	}
	f.closed = true
	file := f.park()
	f.fs.mu.Unlock()
	if file == nil {
		return nil
	}
	return file.Close()
}
