package dayfile

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// trailerSize is that of the index's size and checksum.
const trailerSize = 8

// File is an open part. It is safe for many goroutines.
type File struct {
	from      io.ReaderAt
	mapped    atomic.Pointer[vfs.Mapping]
	size, day int64
	metrics   []uint32
	sections  []section
	annex     Annex
}

// section is what a file has of one metric.
type section struct {
	bodies, heads, contents extent
	entries                 atomic.Pointer[[]Entry]
	digest                  atomic.Uint64 // once it is known
}

// Open reads the index of the part of the day that begins at some time.
func Open(from io.ReaderAt, size, day int64) (*File, error) {
	f, err := Reopen(from, size, day)
	if err == nil {
		err = f.checkMagic()
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Reopen is Open for a file whose format is known. It reads only the end.
func Reopen(from io.ReaderAt, size, day int64) (*File, error) {
	f := &File{from: from, size: size, day: day}
	index, err := f.readIndex(size)
	if err == nil {
		err = f.parseIndex(index, size-trailerSize-int64(len(index)))
	}
	if err != nil {
		return nil, fmt.Errorf("the index: %w", err)
	}
	return f, nil
}

func (f *File) readAt(b []byte, offset int64) error {
	n, err := f.from.ReadAt(b, offset)
	if n == len(b) {
		return nil
	}
	return err
}

func (f *File) checkMagic() error {
	magic := make([]byte, len(Magic))
	if err := f.readAt(magic, 0); err != nil || string(magic) == Magic {
		return err
	}
	return fmt.Errorf("its first bytes: %w", codec.ErrMalformed)
}

func (f *File) readIndex(size int64) ([]byte, error) {
	trailer, inner := make([]byte, trailerSize), size-int64(len(Magic)+trailerSize)
	if inner < 0 {
		return nil, codec.ErrMalformed
	}
	if err := f.readAt(trailer, size-trailerSize); err != nil {
		return nil, err
	}
	n := int64(le.Uint32(trailer))
	if n > inner {
		return nil, codec.ErrMalformed
	}
	index := make([]byte, n)
	if err := f.readAt(index, size-trailerSize-n); err != nil {
		return nil, err
	}
	if codec.Checksum(index) != le.Uint32(trailer[4:]) {
		return nil, codec.ErrChecksum
	}
	return index, nil
}

// parseIndex takes an index that begins at some offset.
func (f *File) parseIndex(index []byte, end int64) error {
	r := codec.Reader{B: index}
	day, n := r.Varint(), r.Int(len(index))
	f.metrics, f.sections = make([]uint32, n), make([]section, n)
	at, metric := int64(len(Magic)), 0
	for i := range f.sections {
		s := &f.sections[i]
		metric += r.Int(math.MaxUint32 - metric)
		f.metrics[i] = uint32(metric)
		for _, x := range [...]*extent{&s.bodies, &s.heads, &s.contents} {
			*x = extent{at, int64(r.Int(int(end - at)))}
			at = x.end()
		}
	}
	size := int64(r.Int(int(end - at)))
	f.annex = Annex{at, size, slices.Clone(r.B)}
	if day != f.day || at+size != end || size == 0 && len(r.B) > 0 {
		r.Fail()
	}
	return r.Err()
}

// Metrics returns the part's metrics, in rising order. They must not be changed.
func (f *File) Metrics() []uint32 { return f.metrics }

// section returns nil for a metric that the part lacks.
func (f *File) section(metric uint32) *section {
	if i, found := slices.BinarySearch(f.metrics, metric); found {
		return &f.sections[i]
	}
	return nil
}

// Heads returns where a metric's heads and contents lie in the file.
func (f *File) Heads(metric uint32) (offset, size int64) {
	s := f.section(metric)
	if s == nil {
		return 0, 0
	}
	return s.heads.at, s.heads.size + s.contents.size
}

// Digest returns a checksum of a metric's heads and contents, which have each source's figures of the day. It reads them once.
func (f *File) Digest(metric uint32) (uint64, error) {
	s := f.section(metric)
	if s == nil {
		return 0, nil
	}
	if s.digest.Load() == 0 {
		room := digestRooms.Get().(*[]byte)
		defer digestRooms.Put(room)
		*room = buffers.Sized(*room, int(s.heads.size+s.contents.size))
		err := f.readAt(*room, s.heads.at)
		if err != nil {
			return 0, err
		}
		s.digest.Store(xxh3.Hash(*room) | 1)
	}
	return s.digest.Load(), nil
}

var digestRooms = sync.Pool{New: func() any { return new([]byte) }}

// HasDigest tells whether Digest needs no read.
func (f *File) HasDigest(metric uint32) bool {
	s := f.section(metric)
	return s == nil || s.digest.Load() != 0
}

// Contents returns a metric's groups, in the order of the file. It reads them once, and then keeps them.
func (f *File) Contents(metric uint32) ([]Entry, error) {
	s := f.section(metric)
	if s == nil {
		return nil, nil
	}
	if s.entries.Load() == nil {
		entries, err := f.readContents(s, metric)
		if err != nil {
			return nil, err
		}
		s.entries.CompareAndSwap(nil, &entries)
	}
	return *s.entries.Load(), nil
}

// ExpectContents visits the bytes that Contents would have to read, if any.
func (f *File) ExpectContents(metric uint32, visit func(offset, size int64)) {
	if s := f.section(metric); s != nil && s.entries.Load() == nil {
		visit(s.contents.at, s.contents.size)
	}
}

func (f *File) readContents(s *section, metric uint32) (entries []Entry, _ error) {
	b := make([]byte, s.contents.size)
	err := f.readAt(b, s.contents.at)
	if err == nil {
		entries, err = s.parse(b, metric)
	}
	if err != nil {
		return nil, fmt.Errorf("the contents of metric %d: %w", metric, err)
	}
	return entries, nil
}

func (s *section) parse(record []byte, metric uint32) ([]Entry, error) {
	b, err := unsealed(record)
	if err != nil {
		return nil, err
	}
	r := codec.Reader{B: b}
	entries := make([]Entry, r.Int(len(b)))
	body, head := s.bodies.at, s.heads.at
	for i := range entries {
		e := &entries[i]
		e.read(&r)
		e.Metric, e.body.at, e.head.at = metric, body, head
		body, head = e.body.end(), e.head.end()
		if body > s.bodies.end() || head > s.heads.end() {
			r.Fail()
		}
	}
	if body != s.bodies.end() || head != s.heads.end() || len(r.B) > 0 {
		r.Fail()
	}
	return entries, r.Err()
}

// Verify reads the index and all contents afresh. [Group.Verify] covers the other bytes.
func (f *File) Verify() error {
	_, err := f.readIndex(f.size)
	err = cmp.Or(err, f.checkMagic())
	for i := 0; i < len(f.sections) && err == nil; i++ {
		_, err = f.readContents(&f.sections[i], f.metrics[i])
	}
	return err
}
