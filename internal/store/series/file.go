package series

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
)

// File is the annex of an open part. Memory holds only which targets each band has, from its first use on.
// It is safe for many goroutines.
type File struct {
	from  io.ReaderAt
	judge func(error) error
	bands func() ([]*band, error)
}

// band is the samples of some targets of one cohort, metric by metric.
type band struct {
	file      *File
	at        int64 // in the file
	size      int64
	directory int64 // the size of that, which comes last
	members   []model.SourceID
	// vocabulary has the id of that, once it has been read.
	vocabulary atomic.Pointer[vocabularyID]
	shared     atomic.Pointer[weak.Pointer[contents]]
}

// Open reads nothing. Every later error of reading the file passes through judge. It wraps [codec.ErrChecksum],
// [codec.ErrMalformed], or that of the reader.
func Open(from io.ReaderAt, annex dayfile.Annex, judge func(error) error) *File {
	f := &File{from: from, judge: judge}
	f.bands = sync.OnceValues(func() ([]*band, error) { return f.parse(annex) })
	return f
}

func (b *band) append(contents []byte) []byte {
	contents = appendUvarints(contents, b.size, b.directory, int64(len(b.members)))
	var before model.SourceID
	for _, id := range b.members {
		contents, before = binary.AppendUvarint(contents, uint64(id-before)), id
	}
	return contents
}

func (f *File) parse(annex dayfile.Annex) (bands []*band, _ error) {
	r, at := codec.Reader{B: annex.Contents}, annex.Offset
	for len(r.B) > 0 {
		b := &band{file: f, at: at, size: int64(r.Int(int(annex.Size)))}
		b.directory = int64(r.Int(int(b.size)))
		b.members = make([]model.SourceID, r.Int(mostMembers))
		var id model.SourceID
		for i := range b.members {
			id += model.SourceID(r.Uvarint())
			b.members[i] = id
		}
		if len(b.members) == 0 {
			r.Fail()
		}
		bands, at = append(bands, b), at+onDisk(b.size)
	}
	if r.Err() != nil || at != annex.Offset+annex.Size {
		return nil, f.judge(fmt.Errorf("the list of its bands: %w", codec.ErrMalformed))
	}
	return bands, nil
}

// find returns the band that has a target, or nil, and the target's place in it.
func (f *File) find(id model.SourceID) (_ *band, member int, _ error) {
	bands, err := f.bands()
	for _, b := range bands {
		if id < b.members[0] || id > b.members[len(b.members)-1] {
			continue
		}
		if member, found := slices.BinarySearch(b.members, id); found {
			return b, member, nil
		}
	}
	return nil, 0, err
}

// OpeningBytes returns the memory that it takes to find the scrapes of a target. Most is for the names of metrics.
func (f *File) OpeningBytes(id model.SourceID) int64 {
	if b, _, _ := f.find(id); b != nil { // whoever opens it meets the error again
		return b.directory
	}
	return 0
}

func (b *band) fail(err error) error {
	if err == nil {
		return nil
	}
	return b.file.judge(fmt.Errorf("the band of source %d: %w", b.members[0], err))
}

// Sound reads and checks every byte, and returns those of some sources that have lost no sample. It passes each
// failure to failed, and goes on if that returns nil.
func (f *File) Sound(ids []model.SourceID, failed func(error) error) ([]model.SourceID, error) {
	bands, err := f.bands()
	if err != nil {
		return nil, failed(err) // nothing tells which sources are targets
	}
	for _, b := range bands {
		err := b.eachPiece(func([]byte) {})
		if err == nil {
			continue
		}
		if err := failed(err); err != nil {
			return nil, err
		}
		ids = slices.DeleteFunc(ids, func(id model.SourceID) bool { return slices.Contains(b.members, id) })
	}
	return ids, nil
}

func appendUvarints[T int | int64](dst []byte, numbers ...T) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}
