package vfs

import (
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A system call costs many times what a small record does, so pages that were read a moment ago are read again from a mapping of
// their file. Others never are: a fault on a page that has left the cache would hold a core, and all collection of garbage,
// for as long as the disk takes. See journal/mapped-files.md.

const (
	pageSize, hugePage = 4 << 10, 2 << 20
	// A page is trusted in the age in which it was last read, and in the next. An age ends after some time, or once the disk has
	// brought so many bytes, which push others out of the cache.
	ageLength = 20 * time.Second
	ageBytes  = 512 << 20
	// No page is trusted while some call has waited for the disk this long.
	hungAfter = time.Second
	// A file loses its mapping after so many ages without a read.
	idleAges = 30
	// mostMapped is a quarter of the mappings that Linux allows by default.
	mostMapped = 16 << 10
)

// mappings has the files that were read lately.
type mappings struct {
	age     atomic.Uint32
	_       [64]byte // all cores read the age
	brought atomic.Int64
	full    atomic.Bool
	hung    atomic.Int32 // calls that have lasted over hungAfter

	mu    sync.Mutex
	files map[*readFile]bool
	timer *time.Timer // which runs while there are any
}

// Mapping gives again what [File.ReadCached] or [File.Load] has met lately. A nil one gives nothing. It is safe for many goroutines.
type Mapping struct {
	bytes []byte
	age   *atomic.Uint32
	gone  atomic.Bool
	used  atomic.Uint32 // in some age
	// marks has, for each markPages, an age, a bit for each page that was read in the one before, and one for each in that.
	marks []atomic.Uint64
}

const markPages = 16

// aged returns a mark as of some age.
func aged(mark uint64, age uint32) uint64 {
	switch int32(age - uint32(mark>>32)) {
	case 0, -1:
		return mark
	case 1:
		return uint64(age)<<32 | uint64(uint16(mark))<<markPages
	}
	return uint64(age) << 32
}

// touch notes that some bytes are read. Unless they have been already, it does so only as far as they are trusted, and tells whether all are.
func (m *Mapping) touch(offset, size int64, read bool) bool {
	if !m.has(offset, size) {
		return false
	}
	age := m.age.Load()
	for page, last := uint64(offset)/pageSize, uint64(offset+size-1)/pageSize; page <= last; page = page | (markPages - 1) + 1 {
		place := &m.marks[page/markPages]
		pages, was := uint16(uint32(2)<<min(last-page, markPages)-1)<<(page%markPages), place.Load()
		mark := aged(was, age)
		if !read && pages&^uint16(mark|mark>>markPages) != 0 {
			return false
		}
		mark |= uint64(pages)
		if mark != was {
			place.Store(mark) // a race only loses trust
			m.used.Store(age)
		}
	}
	return true
}

// copy fails if the file has shrunk, its disk has failed, or it is no longer mapped.
func (m *Mapping) copy(b []byte, offset int64) (filled bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if !filled {
			_ = recover()
		}
	}()
	copy(b, m.bytes[offset:])
	return true
}

// Fill fills b if it can. It does not keep the mapping from going, which would write to memory that all cores share. But if that
// lasts after the copy, the bytes are its own.
func (m *Mapping) Fill(b []byte, offset int64) bool {
	return m.Lasts() && m.touch(offset, int64(len(b)), false) && m.copy(b, offset) && m.Lasts()
}

// Lasts tells whether it is still its file's.
func (m *Mapping) Lasts() bool { return m != nil && !m.gone.Load() }

// Place returns where some bytes lie, for hints to the processor. They must not be read.
func (m *Mapping) Place(offset, size int64) []byte {
	if m == nil || !m.has(offset, size) {
		return nil
	}
	return m.bytes[offset:][:size]
}

// Mark is Place for what Fill looks at before it reads at an offset.
func (m *Mapping) Mark(offset int64) *atomic.Uint64 {
	if m == nil || !m.has(offset, 1) {
		return nil
	}
	return &m.marks[offset/(markPages*pageSize)]
}

func (m *Mapping) has(offset, size int64) bool {
	return offset >= 0 && size > 0 && size <= int64(len(m.bytes))-offset
}

func (f *readFile) Mapping() *Mapping {
	if all := &f.fs.mapped; f.mapping.Load() == nil && !all.full.Load() {
		_ = f.use(func(o osFile) error { all.add(f, o); return nil }) // it stays without
	}
	return f.mapping.Load()
}

// trust notes that the cache has just given some bytes.
func (f *readFile) trust(offset, size int64) {
	if m := f.mapping.Load(); m != nil && f.fs.mapped.hung.Load() == 0 {
		m.touch(offset, size, true)
	}
}

// newFile is one that is being written. A node syncs one every two seconds, so it soon finds out that its disk hangs.
type newFile struct {
	osFile
	mapped *mappings
}

func (f newFile) Write(b []byte) (int, error) {
	defer f.mapped.watch()()
	return f.osFile.Write(b)
}

func (f newFile) Sync() error {
	defer f.mapped.watch()()
	return f.osFile.Sync()
}

func (osFile) Mapping() *Mapping { return nil }

func (f *readFile) Load(goOn func(int64) bool) {
	m := f.Mapping()
	size, err := f.Size()
	preferHugePages(m.Place(0, size))
	for at := int64(0); at < size && err == nil && goOn(min(size-at, hugePage)); at += hugePage {
		n := min(size-at, hugePage)
		if b := m.Place(at, n); b != nil && m.Lasts() && (cached(b) || populate(b)) {
			f.trust(at, n)
			continue
		}
		f.Expect(at, n)
		_, err = f.ReadAt(make([]byte, 1), at+n-1)
	}
}

// add maps a file. If that fails, the mapping is empty.
func (all *mappings) add(f *readFile, o osFile) {
	m := &Mapping{age: &all.age}
	size, _ := o.Size()
	if conn, err := o.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { m.bytes, _ = unix.Mmap(int(fd), 0, int(size), unix.PROT_READ, unix.MAP_SHARED) })
	}
	m.marks = make([]atomic.Uint64, len(m.bytes)/(markPages*pageSize)+1)
	m.used.Store(all.age.Load())
	all.mu.Lock()
	defer all.mu.Unlock()
	if f.unmappable || !f.mapping.CompareAndSwap(nil, m) {
		m.close()
		return
	}
	all.files[f] = true
	all.full.Store(len(all.files) >= mostMapped)
	if all.timer == nil {
		all.timer = time.AfterFunc(ageLength, all.endAge)
	}
}

func (m *Mapping) close() {
	if m != nil {
		m.gone.Store(true)
		_ = unix.Munmap(m.bytes) // which fails only for an empty one
	}
}

// remove takes a file's mapping for good.
func (all *mappings) remove(f *readFile) {
	all.mu.Lock()
	f.unmappable = true
	delete(all.files, f)
	all.mu.Unlock()
	f.mapping.Swap(nil).close()
}

// watch notes a call that may wait for the disk, until end is called.
func (all *mappings) watch() (end func()) {
	timer := time.AfterFunc(hungAfter, func() {
		all.hung.Add(1)
		all.age.Add(2)
	})
	return func() {
		if !timer.Stop() {
			all.hung.Add(-1)
		}
	}
}

// noteBrought counts bytes that the disk may have to bring.
func (all *mappings) noteBrought(size int64) {
	size += pageSize
	if after := all.brought.Add(size); after/ageBytes != (after-size)/ageBytes {
		all.age.Add(1)
	}
}

func (all *mappings) endAge() {
	var idle []*Mapping
	all.mu.Lock()
	age := all.age.Add(1)
	for f := range all.files {
		if int32(age-f.mapping.Load().used.Load()) > idleAges {
			idle = append(idle, f.mapping.Swap(nil))
			delete(all.files, f)
		}
	}
	all.full.Store(len(all.files) >= mostMapped)
	all.timer = nil
	if len(all.files) > 0 {
		all.timer = time.AfterFunc(ageLength, all.endAge)
	}
	all.mu.Unlock()
	for _, m := range idle {
		m.close()
	}
}
