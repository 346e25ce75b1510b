package vfs

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// OS is the operating system's file system.
var OS FS = newOS(DescriptorLimit() / 4)

// osFS keeps a bounded number of files open for reading, since an archive of many years has more
// files than a process may have descriptors. The others are parked.
type osFS struct {
	most   int
	mapped mappings

	mu       sync.Mutex
	named    map[string][]*readFile // by clean name, but for those that are pinned
	parkable []*readFile            // those of them with a descriptor
}

func newOS(openFiles int64) *osFS {
	return &osFS{most: int(max(openFiles, 1)), named: map[string][]*readFile{}, mapped: mappings{files: map[*readFile]bool{}}}
}

// DescriptorLimit returns how many files and connections the process may have open. [OS] keeps up to
// a quarter of that many files open for reading.
func DescriptorLimit() int64 {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // the usual limit serves if this fails
	return int64(min(limit.Cur, math.MaxInt32))
}

type osFile struct{ *os.File }

func (fs *osFS) Create(name string) (File, error) {
	defer fs.mapped.watch()()
	f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	return newFile{osFile{f}, &fs.mapped}, nil
}

func (fs *osFS) Rename(from, to string) error {
	if err := errors.Join(fs.pin(from), fs.pin(to)); err != nil {
		return err
	}
	return os.Rename(from, to)
}

func (fs *osFS) RemoveAll(name string) error {
	if err := fs.pin(name); err != nil {
		return err
	}
	return os.RemoveAll(name)
}

func (fs *osFS) MkdirAll(dir string) error { return mkdirAll(dir, fs.SyncDir) }

func mkdirAll(dir string, syncDir func(string) error) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := mkdirAll(parent, syncDir); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := syncDir(parent); err != nil {
		return errors.Join(err, os.Remove(dir)) // or the next call would take the folder for durable
	}
	return nil
}

func (*osFS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

func (*osFS) Free(dir string) (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	return int64(disk.Bavail * uint64(disk.Bsize)), err
}

func (*osFS) SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (*osFS) SyncAll(files []File) error {
	var syncs errgroup.Group
	for _, f := range files {
		syncs.Go(f.Sync)
	}
	return syncs.Wait()
}

// zeros is one page. Linux caches a larger write in one piece, and counts all of that as written at each later sync.
var zeros [4 << 10]byte

// Pad stops at any trouble, which the next write meets.
func (f osFile) Pad(size int64) {
	end, err := f.Size()
	for n := 0; size > 0 && err == nil; end, size = end+int64(n), size-int64(n) {
		n, err = f.WriteAt(zeros[:min(size, int64(len(zeros)))], end)
	}
}

func (osFile) Load(func(int64) bool) {} // it has just been written

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
