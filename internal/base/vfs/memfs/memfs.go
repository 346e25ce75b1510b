// Package memfs is a vfs.FS in memory that fails as disks do: it loses a random part of what was
// not synced, fills up, returns errors and damages files.
package memfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// FS is the file system. It is safe for concurrent use.
type FS struct {
	mu       sync.Mutex
	root     *node
	unsynced []change
	fault    func(op Op, name string) error
	room     int64 // bytes that may still be written; negative means no limit
	capacity int64 // the most bytes that all files may have together; 0 means no limit
}

// node is a folder if it has names, and otherwise a file.
type node struct {
	names, durableNames map[string]*node

	data   []byte
	synced int
	padded bool     // so a power cut leaves zeros at its end
	lost   [][2]int // ranges whose sync failed; no later sync makes them durable
}

// change is an atomic change of names: a creation (no from), a removal (no to) or a renaming.
type change struct {
	from, to place
	node     *node
}

type place struct {
	dir  *node
	name string
}

// New returns an empty file system.
func New() *FS { return &FS{root: newDir(), room: -1} }

func newDir() *node { return &node{names: map[string]*node{}, durableNames: map[string]*node{}} }

func split(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(r rune) bool { return r == '/' })
}

func (m *FS) find(name string) (*node, error) {
	n := m.root
	for _, part := range split(name) {
		if n = n.names[part]; n == nil {
			return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
		}
	}
	return n, nil
}

func (m *FS) place(name string) (place, error) {
	dir, err := m.find(path.Dir(name))
	if err == nil && dir.names == nil {
		err = &fs.PathError{Op: "open", Path: name, Err: syscall.ENOTDIR}
	}
	return place{dir, path.Base(name)}, err
}

func (c change) apply(names func(dir *node) map[string]*node) {
	if c.from.dir != nil && names(c.from.dir)[c.from.name] == c.node {
		delete(names(c.from.dir), c.from.name)
	}
	if c.to.dir != nil {
		names(c.to.dir)[c.to.name] = c.node
	}
}

func (m *FS) change(c change) {
	c.apply(func(dir *node) map[string]*node { return dir.names })
	m.unsynced = append(m.unsynced, c)
}

// Create implements vfs.FS.
func (m *FS) Create(name string) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	at, err := m.place(name)
	if err == nil {
		err = m.inject(OpCreate, name)
	}
	if err != nil {
		return nil, err
	}
	n := &node{}
	m.change(change{to: at, node: n})
	return &file{fs: m, node: n, name: name}, nil
}

// Open implements vfs.FS.
func (m *FS) Open(name string) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.find(name)
	if err != nil {
		return nil, err
	}
	return &file{fs: m, node: n, name: name}, nil
}

// Rename implements vfs.FS.
func (m *FS) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.find(from)
	if err != nil {
		return err
	}
	source, _ := m.place(from)
	target, err := m.place(to)
	if err == nil {
		err = m.inject(OpRename, to)
	}
	if err == nil {
		m.change(change{from: source, to: target, node: n})
	}
	return err
}

// RemoveAll implements vfs.FS.
func (m *FS) RemoveAll(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, absent := m.find(name)
	if absent != nil {
		return nil
	}
	if err := m.inject(OpRemove, name); err != nil {
		return err
	}
	at, _ := m.place(name)
	m.change(change{from: at, node: n})
	return nil
}

// MkdirAll implements vfs.FS.
func (m *FS) MkdirAll(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.root
	for _, part := range split(dir) {
		if n.names == nil {
			return &fs.PathError{Op: "mkdir", Path: dir, Err: syscall.ENOTDIR}
		}
		if n.names[part] == nil {
			if err := m.inject(OpCreate, dir); err != nil {
				return err
			}
			m.change(change{to: place{n, part}, node: newDir()})
			m.commit(n)
		}
		n = n.names[part]
	}
	return nil
}

// List implements vfs.FS.
func (m *FS) List(dir string) ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.find(dir)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(n.names)), nil
}

// SyncDir implements vfs.FS.
func (m *FS) SyncDir(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.find(dir)
	if err == nil {
		err = m.inject(OpSyncDir, dir)
	}
	if err == nil {
		m.commit(n)
	}
	return err
}

// commit makes the changes in a folder durable. A renaming between two folders takes the earlier
// changes of both with it.
func (m *FS) commit(dir *node) {
	dirs := map[*node]bool{dir: true}
	due := make([]bool, len(m.unsynced))
	for i, c := range slices.Backward(m.unsynced) {
		if due[i] = dirs[c.from.dir] || dirs[c.to.dir]; due[i] && c.from.dir != nil && c.to.dir != nil {
			dirs[c.from.dir], dirs[c.to.dir] = true, true
		}
	}
	var left []change
	for i, c := range m.unsynced {
		if due[i] {
			c.apply(func(dir *node) map[string]*node { return dir.durableNames })
		} else {
			left = append(left, c)
		}
	}
	m.unsynced = left
}

type file struct {
	fs     *FS
	node   *node
	name   string
	closed bool
}

func (f *file) check(op Op) error {
	if f.closed {
		return &fs.PathError{Op: string(op), Path: f.name, Err: fs.ErrClosed}
	}
	return f.fs.inject(op, f.name)
}

func (f *file) Write(p []byte) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	err := f.check(OpWrite)
	if err != nil {
		return 0, err
	}
	if f.fs.capacity > 0 {
		if room := max(f.fs.capacity-f.fs.root.bytes(), 0); int64(len(p)) > room {
			p, err = p[:room], &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
		}
	}
	if room := f.fs.room; room >= 0 {
		if int64(len(p)) > room {
			p, err = p[:room], &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
		}
		f.fs.room -= int64(len(p))
	}
	f.node.data = append(f.node.data, p...)
	return len(p), err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if err := f.check(OpRead); err != nil {
		return 0, err
	}
	n := copy(p, f.node.data[min(offset, int64(len(f.node.data))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Sync() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	n, err := f.node, f.check(OpSync)
	if err != nil {
		n.lost = append(n.lost, [2]int{n.synced, len(n.data)})
		return err
	}
	n.synced = len(n.data)
	return nil
}

func (f *file) Size() (int64, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return int64(len(f.node.data)), nil
}

func (f *file) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.closed = true
	return nil
}

// SyncAll syncs one file after another, so that a test's seed decides what a power cut leaves.
func (m *FS) SyncAll(files []vfs.File) error {
	for _, f := range files {
		if err := f.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func (*file) ReadCached([]byte, int64) (filled, waits bool) { return false, false }

func (*file) Mapping() *vfs.Mapping { return nil }

func (*file) Control(func(int) error) error { return errors.ErrUnsupported }

func (*file) Expect(_, _ int64) {}

func (*file) Load(func(int64) bool) {}

func (f *file) Pad(int64) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.node.padded = true
}
