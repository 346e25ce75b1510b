package memfs

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

// Op is a kind of operation that can be made to fail.
type Op string

// The operations.
const (
	OpCreate  Op = "create"
	OpRead    Op = "read"
	OpWrite   Op = "write"
	OpSync    Op = "sync"
	OpRename  Op = "rename"
	OpRemove  Op = "remove"
	OpSyncDir Op = "syncdir"
)

// SetFault has every operation ask fault first, and fail with its error. Nil ends that. The
// function must not call the file system. As on Linux, bytes whose sync failed can still be read,
// but are gone after a power cut even if a later sync succeeds.
func (m *FS) SetFault(fault func(op Op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

func (m *FS) inject(op Op, name string) error {
	if m.fault == nil {
		return nil
	}
	if err := m.fault(op, name); err != nil {
		return &fs.PathError{Op: string(op), Path: name, Err: err}
	}
	return nil
}

// SetRoom makes the disk full after this many more bytes. A negative number lifts the limit.
func (m *FS) SetRoom(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.room = bytes
}

// Fill makes the disk just as large as its files. Unlike after SetRoom, a removal then makes room.
func (m *FS) Fill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = m.root.bytes()
}

// SetSize limits the bytes of all files together.
func (m *FS) SetSize(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Free implements [vfs.FS]. A disk without a limit has a terabyte free.
func (m *FS) Free(string) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	free := int64(1e12)
	if m.capacity > 0 {
		free = max(m.capacity-m.root.bytes(), 0)
	}
	if m.room >= 0 {
		free = min(free, m.room)
	}
	return free, nil
}

func (n *node) bytes() int64 {
	size := int64(len(n.data))
	for _, child := range n.names {
		size += child.bytes()
	}
	return size
}

// PowerCut returns what the disk might hold if the power failed now: all that was synced, and a
// random part of the rest. The result has no faults set, and m is unchanged.
func (m *FS) PowerCut(random *rand.Rand) *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	kept := map[*node]map[string]*node{}
	names := func(dir *node) map[string]*node {
		if kept[dir] == nil {
			kept[dir] = maps.Clone(dir.durableNames)
		}
		return kept[dir]
	}
	for _, c := range m.unsynced {
		if random.IntN(2) == 0 {
			c.apply(names)
		}
	}
	return &FS{room: -1, root: copyTree(m.root, names, func(n *node) (data []byte) {
		if data = slices.Clone(n.data); n.padded {
			defer func() { data = append(data, make([]byte, len(n.data)-len(data)+64)...) }()
		}
		for _, r := range n.lost {
			clear(data[r[0]:r[1]])
		}
		unsynced := len(data) - n.synced
		if unsynced == 0 {
			return data
		}
		switch at := n.synced + random.IntN(unsynced); random.IntN(4) {
		case 0:
			data = data[:n.synced]
		case 1:
			data = data[:at]
		case 2: // a later page reached the disk before an earlier one
			clear(data[at : at+random.IntN(len(data)-at)])
		}
		return data
	})}
}

// Clone returns a copy of all that can be read now, as a backup would be.
func (m *FS) Clone() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &FS{room: -1, root: copyTree(m.root,
		func(dir *node) map[string]*node { return dir.names },
		func(n *node) []byte { return slices.Clone(n.data) })}
}

func copyTree(n *node, names func(dir *node) map[string]*node, content func(*node) []byte) *node {
	if n.names == nil {
		data := content(n)
		return &node{data: data, synced: len(data)}
	}
	dir, children := newDir(), names(n)
	for _, name := range slices.Sorted(maps.Keys(children)) {
		dir.names[name] = copyTree(children[name], names, content)
	}
	maps.Copy(dir.durableNames, dir.names)
	return dir
}

// Files returns the sorted paths of all files under a folder.
func (m *FS) Files(dir string) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	var files []string
	var walk func(n *node, name string)
	walk = func(n *node, name string) {
		if n.names == nil {
			files = append(files, name)
		}
		for child, c := range n.names {
			walk(c, path.Join(name, child))
		}
	}
	if n, err := m.find(dir); err == nil {
		walk(n, dir)
	}
	slices.Sort(files)
	return files
}

// Damage replaces a file's bytes by what edit makes of them, also for those who have it open.
func (m *FS) Damage(name string, edit func(data []byte) []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.find(name)
	if err != nil {
		return err
	}
	n.data = edit(n.data)
	n.synced = min(n.synced, len(n.data))
	for i, r := range n.lost {
		n.lost[i] = [2]int{min(r[0], len(n.data)), min(r[1], len(n.data))}
	}
	return nil
}
