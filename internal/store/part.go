package store

import (
	"encoding/binary"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/codec"
	"github.com/lacuna-archive/lacuna/internal/vfs"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	partMagic  = "LCNPART\x01" // the last byte is the format version
	footerSize = 8
	pageBlocks = 64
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

// part is an open, immutable file: the bodies of its blocks, then their headers in pages, then an
// index of the pages, which alone is held in memory.
type part struct {
	partName
	path  string
	file  partFile
	pages []page
	refs  atomic.Int32
	seen  int64 // when Compact first saw it
}

type partFile interface {
	io.ReaderAt
	io.Closer
}

// page locates the headers of up to pageBlocks sources of one metric.
type page struct {
	first, last       model.SourceID
	offset, size      int64
	bodies, bodiesEnd int64
	checksum          uint32
}

func damaged(path, format string, args ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrDamaged, path, fmt.Sprintf(format, args...))
}

// openPart returns a part with one reference.
func openPart(fs vfs.FS, dir string, name partName) (*part, error) {
	p := &part{partName: name, path: filepath.Join(dir, name.fileName())}
	var err error
	if p.file, err = fs.Open(p.path); err != nil {
		return nil, asDamage(p.path, err)
	}
	p.refs.Store(1)
	if err := p.readIndex(); err != nil {
		_ = p.file.Close()
		return nil, err
	}
	return p, nil
}

func (p *part) readIndex() error {
	magic, err := p.read(nil, 0, int64(len(partMagic)))
	if err != nil {
		return err
	}
	footer, err := p.read(nil, p.size-footerSize, footerSize)
	if err != nil {
		return err
	}
	size := int64(binary.LittleEndian.Uint32(footer))
	index, err := p.read(nil, p.size-footerSize-size, size)
	if err != nil {
		return err
	}
	if string(magic) != partMagic || codec.Checksum(index) != binary.LittleEndian.Uint32(footer[4:]) {
		return damaged(p.path, "the index fails its checksum")
	}
	r := codec.Reader{B: index}
	day := r.Varint()
	prev := page{offset: int64(r.Uvarint()), bodiesEnd: int64(len(partMagic))}
	pages := make([]page, r.Int(len(r.B)))
	for i := range pages {
		g := &pages[i]
		g.first = prev.last + model.SourceID(r.Uvarint())
		g.last = g.first + model.SourceID(r.Uvarint())
		g.offset, g.size = prev.offset+prev.size, int64(r.Uvarint())
		g.bodies, g.bodiesEnd = prev.bodiesEnd, prev.bodiesEnd+int64(r.Uvarint())
		g.checksum = r.Uint32()
		prev = *g
	}
	if r.Err() != nil || day != p.day {
		return damaged(p.path, "the index is not that of this file")
	}
	p.pages = pages
	return nil
}

// read returns size bytes from an offset, in buf if that has room.
func (p *part) read(buf []byte, offset, size int64) ([]byte, error) {
	if offset < 0 || size < 0 || size > p.size-offset {
		return nil, damaged(p.path, "%d bytes at %d lie outside the file", size, offset)
	}
	if int64(cap(buf)) < size {
		buf = make([]byte, size, size+size/4)
	}
	if n, err := p.file.ReadAt(buf[:size], offset); int64(n) < size {
		if err == io.EOF {
			return nil, damaged(p.path, "the file is cut short")
		}
		return nil, damaged(p.path, "%v", err)
	}
	return buf[:size], nil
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

// partWriter builds a part in memory. Blocks come in the order of their sources.
type partWriter struct {
	day     int64
	bodies  []byte
	headers []byte
	pages   []page
	blocks  int // in the last page
	encoder codec.Encoder
	header  []byte
}

// newPartWriter begins a part, with room for about size bytes.
func newPartWriter(day, size int64) *partWriter {
	return &partWriter{day: day, bodies: append(make([]byte, 0, size), partMagic...)}
}

// add encodes a block from runs in time order, and marks.
func (w *partWriter) add(id model.SourceID, runs, marks []model.Fact) {
	var period int64
	switch {
	case len(runs) > 0:
		period = runs[0].Period
	case len(marks) > 0:
		period = marks[0].Period
	default:
		return
	}
	begin := len(w.bodies)
	w.header, w.bodies = w.encoder.Block(w.header[:0], w.bodies, partName{day: w.day}.base(), period, runs, marks)
	w.enter(id, w.header, begin)
}

// addFrom copies the block at a cursor, from another part of the same day.
func (w *partWriter) addFrom(c *cursor) error {
	body, err := c.body(c.id + 1)
	if err == nil {
		w.bodies = append(w.bodies, body...)
		w.enter(c.id, c.header, len(w.bodies)-len(body))
	}
	return err
}

func (w *partWriter) enter(id model.SourceID, header []byte, bodyAt int) {
	if n := len(w.pages); n == 0 || w.blocks == pageBlocks || w.pages[n-1].last.Metric() != id.Metric() {
		w.pages = append(w.pages, page{first: id, last: id, offset: int64(len(w.headers)), bodies: int64(bodyAt)})
		w.blocks = 0
	}
	g := &w.pages[len(w.pages)-1]
	w.headers = binary.AppendUvarint(w.headers, uint64(id-g.last))
	w.headers = binary.AppendUvarint(w.headers, uint64(len(w.bodies)-bodyAt))
	w.headers = binary.AppendUvarint(w.headers, uint64(len(header)))
	w.headers = binary.LittleEndian.AppendUint32(w.headers, codec.Checksum(w.bodies[bodyAt:]))
	w.headers = append(w.headers, header...)
	g.last, g.size, g.bodiesEnd = id, int64(len(w.headers))-g.offset, int64(len(w.bodies))
	w.blocks++
}

// finish returns the file's content, or nil if it has no block.
func (w *partWriter) finish() []byte {
	if len(w.pages) == 0 {
		return nil
	}
	index := binary.AppendVarint(nil, w.day)
	index = binary.AppendUvarint(binary.AppendUvarint(index, uint64(len(w.bodies))), uint64(len(w.pages)))
	var prev model.SourceID
	for _, g := range w.pages {
		for _, v := range [...]uint64{uint64(g.first - prev), uint64(g.last - g.first), uint64(g.size), uint64(g.bodiesEnd - g.bodies)} {
			index = binary.AppendUvarint(index, v)
		}
		index = binary.LittleEndian.AppendUint32(index, codec.Checksum(w.headers[g.offset:][:g.size]))
		prev = g.last
	}
	file := append(append(w.bodies, w.headers...), index...)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(file, uint32(len(index))), codec.Checksum(index))
}
