package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/cache"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// A part begins with its magic and a byte of its format. Those of format 1 are read, and converted.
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

// part is an open, immutable file: pages, then their index, which alone is held in memory.
type part struct {
	partName
	path   string
	file   partFile
	groups *dayfile.File    // in format 3
	pages  []codec.Location // in older formats
	format byte
	// directoryBytes is the size of its pages' directories, which tells what indexing it costs.
	directoryBytes int64
	// cache, if not nil, keeps its pages and blocks under an id that no other file of this process has had.
	cache *cache.Cache
	id    uint64
	// held has each page while the cache does, so that a long scan need not look them up.
	held []atomic.Pointer[heldPage]
	refs atomic.Int32
	seen int64 // when Compact first saw it
	// unconvertible says that its conversion came out wrong, and is not to be tried again.
	unconvertible bool
}

var lastPart atomic.Uint64

type partFile interface {
	io.ReaderAt
	io.Closer
	Expect(offset, size int64)
}

func damaged(path, format string, args ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrDamaged, path, fmt.Sprintf(format, args...))
}

// openPart returns a part with one reference.
func (s *Shard) openPart(name partName) (*part, error) {
	p := &part{partName: name, path: filepath.Join(s.dir, name.fileName()), cache: s.options.Cache, id: lastPart.Add(1)}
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
	footer, err := p.Read(nil, p.size-footerSize, footerSize)
	if err != nil {
		return err
	}
	size := int64(binary.LittleEndian.Uint32(footer))
	index, err := p.Read(nil, p.size-footerSize-size, size)
	if err != nil {
		return err
	}
	if p.format = magic[len(partMagic)]; !bytes.HasPrefix(magic, []byte(partMagic)) || p.format < 1 || p.format > formatVersion ||
		codec.Checksum(index) != binary.LittleEndian.Uint32(footer[4:]) {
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
	if r.Err() != nil || day != p.day {
		return damaged(p.path, "the index is not that of this file")
	}
	p.pages, p.held = pages, make([]atomic.Pointer[heldPage], len(pages))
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
	if n, err := p.file.ReadAt(buf[:size], offset); int64(n) < size {
		return nil, readError(p.path, err)
	}
	return buf[:size], nil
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
			p.uncache()
		}
	}
}
