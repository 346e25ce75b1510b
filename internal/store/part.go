package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// A part begins with its magic and a byte of its format.
	partMagic  = "LCNPART"
	headerSize = len(partMagic) + 1
	footerSize = 8
	// floorDay is the day of the part that keeps each source's last anchor from the expired days.
	floorDay = -1
	// A part of format 3 is about directoryShare times as large as what is read to index it.
	directoryShare = 16
)

// partName identifies a part in the manifest.
type partName struct {
	day    int64
	serial uint64
	size   int64
}

func (n partName) fileName() string { return fmt.Sprintf("%d-%d.part", n.day+1, n.serial) }
func (n partName) base() int64      { return max(n.day, 0) * model.Day }
func (n partName) end() int64       { return (n.day + 1) * model.Day }

// folder is where a shard's files are.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f *folder) pathOf(name string) string { return filepath.Join(f.dir, name) }

// part is an immutable file. One of an old day is open only while it is in use.
type part struct {
	partName
	folder *folder // unless it is open for good
	opened atomic.Pointer[openPart]
	// directoryBytes is about how much of it is read to index it.
	directoryBytes int64
	seen           int64 // when Compact first saw it
	refs           atomic.Int32
	format         byte
	// whole says that this process has merged it from all of a finished day.
	whole bool
	// unconvertible says that its conversion came out wrong, and is not to be tried again.
	unconvertible bool
}

// openPart is a part's file. Memory holds only where its groups or pages lie.
type openPart struct {
	path   string
	size   int64
	file   partFile
	groups *dayfile.File    // in format 3
	annex  *series.File     // if it has scrapes
	pages  []codec.Location // in older formats
	waits  atomic.Uint32    // counts the reads that went to the disk
	brief  bool             // it will soon be closed
}

type partFile interface {
	io.ReaderAt
	io.Closer
	ReadCached(b []byte, offset int64) (filled, waits bool)
	Expect(offset, size int64)
	Load(goOn func(bytes int64) bool)
}

func damaged(path, format string, args ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrDamaged, path, fmt.Sprintf(format, args...))
}

// openPart returns a part with one reference.
func (f *folder) openPart(name partName) (*part, error) {
	path := f.pathOf(name.fileName())
	file, err := f.fs.Open(path)
	if err != nil {
		return nil, readError(path, err)
	}
	p, err := partIn(file, name, path)
	if err == nil {
		p.folder = f
	}
	return p, err
}

// partIn returns the part in a file, with one reference. Releasing that closes the file, and so does a failure.
func partIn(file partFile, name partName, path string) (*part, error) {
	p, o := &part{partName: name}, &openPart{path: path, size: name.size, file: file}
	if err := o.readIndex(p); err != nil {
		_ = file.Close() // it was only read
		return nil, err
	}
	p.refs.Store(1)
	p.opened.Store(o)
	return p, nil
}

func (p *part) path() string {
	if p.folder == nil {
		return p.opened.Load().path
	}
	return p.folder.pathOf(p.fileName())
}

// paged returns the file of a part of an older format, which is never closed early.
func (p *part) paged() *openPart { return p.opened.Load() }

// contents returns the groups that a part has of a metric, and the file that they are in. Older formats have none.
func (p *part) contents(metric uint32) (*openPart, []dayfile.Entry, error) {
	o, err := p.open()
	if err != nil || o.groups == nil {
		return o, nil, err
	}
	entries, err := o.groups.Contents(metric)
	return o, entries, err
}

// readIndex also sets what the part keeps while it is closed.
func (p *openPart) readIndex(of *part) error {
	magic, err := p.Read(nil, 0, int64(headerSize))
	if err != nil {
		return err
	}
	of.format = magic[len(partMagic)]
	switch {
	case !bytes.HasPrefix(magic, []byte(partMagic)) || of.format < 1 || of.format > NewestFormat:
		return damaged(p.path, "it does not begin as a part does")
	case of.format < 3:
		return p.readPageIndex(of)
	}
	err = p.take(dayfile.Open(p, p.size, of.day*model.Day))
	of.directoryBytes = p.plainSize() / directoryShare
	return err
}

func (p *openPart) take(groups *dayfile.File, err error) error {
	p.groups = groups
	if err == nil && groups.Annex().Size > 0 {
		p.annex = series.Open(p, groups.Annex(), p.damage)
	}
	return p.damage(err)
}

func (p *openPart) readPageIndex(of *part) error {
	footer, err := p.Read(nil, p.size-footerSize, footerSize)
	if err != nil {
		return err
	}
	size := int64(binary.LittleEndian.Uint32(footer))
	index, err := p.Read(nil, p.size-footerSize-size, size)
	if err != nil {
		return err
	}
	if codec.Checksum(index) != binary.LittleEndian.Uint32(footer[4:]) {
		return damaged(p.path, "the index fails its checksum")
	}
	r := codec.Reader{B: index}
	day := r.Varint()
	prev := codec.Location{Offset: int64(headerSize)}
	pages := make([]codec.Location, r.Int(len(r.B)))
	for i := range pages {
		g := &pages[i]
		g.First = prev.Last + model.SourceID(r.Uvarint())
		g.Last = g.First + model.SourceID(r.Uvarint())
		g.Offset, g.Size = prev.Offset+prev.Size, int64(r.Int(int(p.size)))
		g.Directory = int64(r.Int(int(g.Size)))
		prev, of.directoryBytes = *g, of.directoryBytes+g.Directory
	}
	if r.Err() != nil || day != of.day || prev.Offset+prev.Size != p.size-footerSize-size {
		return damaged(p.path, "the index is not that of this file")
	}
	p.pages = pages
	return nil
}

// Read returns size bytes from an offset, in buf if that has room.
func (p *openPart) Read(buf []byte, offset, size int64) ([]byte, error) {
	if offset < 0 || size < 0 || size > p.size-offset {
		return nil, damaged(p.path, "%d bytes at %d lie outside the file", size, offset)
	}
	if int64(cap(buf)) < size {
		buf = make([]byte, size, size+size/4)
	}
	_, err := p.ReadAt(buf[:size], offset)
	return buf[:size], err
}

// ReadAt implements [io.ReaderAt]. Its errors tell damage from a failed read.
func (p *openPart) ReadAt(b []byte, offset int64) (int, error) {
	filled, waits := p.file.ReadCached(b, offset)
	if filled {
		return len(b), nil
	}
	if waits {
		p.waits.Add(1)
	}
	n, err := p.file.ReadAt(b, offset)
	// A question makes thousands of reads, so a passing want of descriptors would fail every one.
	for tries := 1; tries < 3 && errors.Is(err, vfs.ErrNoDescriptor); tries++ {
		runtime.Gosched()
		n, err = p.file.ReadAt(b, offset)
	}
	if n < len(b) {
		return n, readError(p.path, err)
	}
	return n, nil
}

// damage takes an error of decoding the file for damage. One of reading it has been judged already.
func damage(path string, err error) error {
	if err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnreadable) {
		return err
	}
	return damaged(path, "%v", err)
}

func (p *openPart) damage(err error) error { return damage(p.path, err) }

func (p *part) damage(err error) error {
	if err == nil {
		return nil
	}
	return damage(p.path(), err)
}

// close accepts nil.
func (p *openPart) close() {
	if p != nil {
		_ = p.file.Close() // it was only read
	}
}

func sizeOf(parts []*part) (bytes int64) {
	for _, p := range parts {
		bytes += p.size
	}
	return bytes
}

func retain(parts []*part) {
	for _, p := range parts {
		p.refs.Add(1)
	}
}

func release(parts []*part) {
	for _, p := range parts {
		if p.refs.Add(-1) == 0 {
			p.opened.Load().close()
		}
	}
}
