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

// part is an open, immutable file. Memory holds only where its groups or pages lie.
type part struct {
	partName
	path   string
	file   partFile
	groups *dayfile.File    // in format 3
	annex  *series.File     // if it has scrapes
	pages  []codec.Location // in older formats
	format byte
	// directoryBytes is about how much of it is read to index it.
	directoryBytes int64
	refs           atomic.Int32
	seen           int64         // when Compact first saw it
	waits          atomic.Uint32 // counts the reads that went to the disk
	// whole says that this process has merged it from all of a finished day.
	whole bool
	// unconvertible says that its conversion came out wrong, and is not to be tried again.
	unconvertible bool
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
func (s *Shard) openPart(name partName) (*part, error) {
	p := &part{partName: name, path: filepath.Join(s.dir, name.fileName())}
	var err error
	if p.file, err = s.fs.Open(p.path); err != nil {
		return nil, readError(p.path, err)
	}
	p.refs.Store(1)
	if err := p.readIndex(); err != nil {
		_ = p.file.Close()
		return nil, err
	}
	return p, nil
}

func (p *part) readIndex() error {
	magic, err := p.Read(nil, 0, int64(headerSize))
	if err != nil {
		return err
	}
	p.format = magic[len(partMagic)]
	switch {
	case !bytes.HasPrefix(magic, []byte(partMagic)) || p.format < 1 || p.format > NewestFormat:
		return damaged(p.path, "it does not begin as a part does")
	case p.format < 3:
		return p.readPageIndex()
	}
	p.groups, err = dayfile.Open(p, p.size, p.day*model.Day)
	if err == nil && p.groups.Annex().Size > 0 {
		p.annex = series.Open(p, p.groups.Annex(), p.damage)
	}
	p.directoryBytes = p.plainSize() / 16
	return p.damage(err)
}

func (p *part) readPageIndex() error {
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
		prev, p.directoryBytes = *g, p.directoryBytes+g.Directory
	}
	if r.Err() != nil || day != p.day || prev.Offset+prev.Size != p.size-footerSize-size {
		return damaged(p.path, "the index is not that of this file")
	}
	p.pages = pages
	return nil
}

// Read returns size bytes from an offset, in buf if that has room.
func (p *part) Read(buf []byte, offset, size int64) ([]byte, error) {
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
func (p *part) ReadAt(b []byte, offset int64) (int, error) {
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
func (p *part) damage(err error) error {
	if err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnreadable) {
		return err
	}
	return damaged(p.path, "%v", err)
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
			_ = p.file.Close() // it was only read
		}
	}
}
