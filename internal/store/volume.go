package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
)

// In format 3 the saved index is cut into volumes. Each is made from the parts of its own days alone, under the rules in
// index.go. So late data, expiry and damage each cost one volume, which can always be made again.

const (
	volumeMagic = "LCNINDX\x02"
	// A block of inner holes ends once it has so many bytes.
	blockBytes = 8 << 10
)

// days is those from first up to end, counted from 1970.
type days struct{ first, end int64 }

func (d days) has(day int64) bool { return d.first <= day && day < d.end }
func (d days) span() model.Span   { return model.Span{From: d.first * model.Day, To: d.end * model.Day} }

// volumeName identifies a volume in the manifest.
type volumeName struct {
	days
	indexName       // the checksum is that of its directory
	size      int64 // of the file, which ends with the directory
	directory int64
	format    byte // the oldest of its parts'
}

func (n volumeName) fileName() string { return fmt.Sprintf("index-%d-%d-%d", n.first, n.end, n.serial) }

func (n volumeName) append(b []byte) []byte {
	for _, v := range [...]uint64{uint64(n.first), uint64(n.end), n.serial, n.covers, uint64(n.checksum), uint64(n.size), uint64(n.directory)} {
		b = binary.AppendUvarint(b, v)
	}
	return append(b, n.format)
}

func readVolumeName(r *codec.Reader) volumeName {
	number := func() int64 { return int64(r.Uvarint()) }
	return volumeName{days{number(), number()}, indexName{r.Uvarint(), r.Uvarint(), uint32(r.Uvarint())}, number(), number(), r.Byte()}
}

// volumeError is the failure to read a volume, whether by damage or not. It costs no fact.
type volumeError struct {
	name  volumeName
	path  string
	cause error
}

func (e *volumeError) Error() string {
	return fmt.Sprintf("%v: %s: %v; it is being made again", ErrUnreadable, e.path, e.cause)
}

func (e *volumeError) Unwrap() []error { return []error{ErrUnreadable, e.cause} }

// isLoss tells whether the failure may be the file's.
func (e *volumeError) isLoss() bool { return !errors.Is(e.cause, vfs.ErrNoDescriptor) }

// volumeWriter makes the bytes of a volume from outlines, in the order of their sources.
type volumeWriter struct {
	file, outlines, directory, inner []byte
	blockAt                          int
	blockFirst, inBlock, last        model.SourceID
}

func newVolumeWriter() *volumeWriter {
	return &volumeWriter{file: []byte(volumeMagic), blockAt: len(volumeMagic)}
}

// addWhole adds an outline with its inner holes, which it takes out.
func (w *volumeWriter) addWhole(id model.SourceID, o *outline) {
	w.inner = o.seal(w.inner[:0])
	w.add(id, o)
	if len(w.inner) == 0 {
		return
	}
	if len(w.file)-w.blockAt >= blockBytes {
		w.endBlock()
		w.blockFirst, w.inBlock = id, id
	}
	w.file, w.inBlock = codec.AppendSized(binary.AppendUvarint(w.file, uint64(id-w.inBlock)), w.inner), id
}

func (w *volumeWriter) add(id model.SourceID, o *outline) {
	w.outlines, w.last = o.append(binary.AppendUvarint(w.outlines, uint64(id-w.last))), id
}

func (w *volumeWriter) endBlock() {
	block := w.file[w.blockAt:]
	w.directory = binary.AppendUvarint(binary.AppendUvarint(w.directory, uint64(w.blockFirst)), uint64(len(block)))
	w.directory, w.blockAt = binary.LittleEndian.AppendUint32(w.directory, codec.Checksum(block)), len(w.file)
}

// save writes the file, and completes its name. It leaves nothing after a failure.
func (w *volumeWriter) save(to *folder, name *volumeName) error {
	w.endBlock()
	w.file, w.blockFirst = append(w.file, w.outlines...), noSource
	w.endBlock()
	w.file = append(w.file, w.directory...)
	name.size, name.directory, name.checksum = int64(len(w.file)), int64(len(w.directory)), codec.Checksum(w.directory)
	path := to.pathOf(name.fileName())
	if err := vfs.WriteSynced(to.fs, path, w.file); err != nil {
		return errors.Join(err, to.fs.RemoveAll(path))
	}
	return nil
}

// encodeVolume takes an index that has just been built from the parts of the volume's days.
func encodeVolume(index *sourceIndex) *volumeWriter {
	w := newVolumeWriter()
	var o outline
	for _, id := range slices.Sorted(index.IDs()) {
		o.set(index.Find(id))
		w.addWhole(id, &o)
	}
	return w
}

// volumeReader is an open volume, for one goroutine. It is quickest when sources rise.
type volumeReader struct {
	name   volumeName
	path   string
	file   vfs.File
	blocks []block // the last has the outlines
	// rest is what follows a source, at, in a block.
	block  int
	at     model.SourceID
	rest   codec.Reader
	buffer []byte // has that block
}

type block struct {
	first        model.SourceID
	offset, size int64
	checksum     uint32
}

func (f *folder) openVolume(name volumeName) (_ *volumeReader, err error) {
	v := &volumeReader{name: name, path: f.pathOf(name.fileName()), block: -1}
	if v.file, err = f.fs.Open(v.path); err != nil {
		return nil, v.fail(err)
	}
	r, err := v.read(nil, block{offset: name.size - name.directory, size: name.directory, checksum: name.checksum})
	if err != nil {
		v.close()
		return nil, err
	}
	for offset := int64(len(volumeMagic)); len(r.B) > 0; {
		b := block{model.SourceID(r.Uvarint()), offset, int64(r.Int(int(name.size - offset))), r.Uint32()}
		v.blocks, offset = append(v.blocks, b), offset+b.size
	}
	return v, nil
}

// close accepts nil.
func (v *volumeReader) close() {
	if v != nil {
		_ = v.file.Close() // it was only read
	}
}

func (v *volumeReader) fail(cause error) error { return &volumeError{v.name, v.path, cause} }

func (v *volumeReader) read(buffer []byte, b block) (codec.Reader, error) {
	content := buffers.Sized(buffer, int(b.size))
	if n, err := v.file.ReadAt(content, b.offset); n < len(content) {
		return codec.Reader{}, v.fail(err)
	}
	if codec.Checksum(content) != b.checksum {
		return codec.Reader{}, v.fail(codec.ErrChecksum)
	}
	return codec.Reader{B: content}, nil
}

func (v *volumeReader) outlines() (codec.Reader, error) {
	return v.read(nil, v.blocks[len(v.blocks)-1])
}

// blockOf returns the one that has the inner holes of a source, if any does.
func (v *volumeReader) blockOf(id model.SourceID) int {
	return sort.Search(len(v.blocks)-1, func(i int) bool { return v.blocks[i].first > id }) - 1
}

// expect has the disk bring the blocks of some sources.
func (v *volumeReader) expect(ids []model.SourceID) {
	last := -1
	for _, id := range ids {
		if last < 0 || id >= v.blocks[last+1].first {
			last = v.blockOf(id)
			v.file.Expect(v.blocks[last].offset, v.blocks[last].size)
		}
	}
}

// inner returns the packed inner holes of a source that has some. They last until the next call.
func (v *volumeReader) inner(id model.SourceID) ([]byte, error) {
	if v.block < 0 || id <= v.at || id >= v.blocks[v.block+1].first {
		i := v.blockOf(id)
		content, err := v.read(v.buffer, v.blocks[i])
		if err != nil {
			v.block = -1
			return nil, err
		}
		v.block, v.at, v.rest, v.buffer = i, v.blocks[i].first, content, content.B
	}
	for len(v.rest.B) > 0 {
		v.at += model.SourceID(v.rest.Uvarint())
		if packed := v.rest.Sized(); v.at == id {
			return packed, nil
		}
	}
	return nil, v.fail(codec.ErrMalformed)
}

// verifyVolume reads and checks every byte.
func (f *folder) verifyVolume(name volumeName) error {
	v, err := f.openVolume(name)
	if err != nil {
		return err
	}
	defer v.close()
	for _, b := range append(v.blocks, block{size: int64(len(volumeMagic)), checksum: codec.Checksum([]byte(volumeMagic))}) {
		if _, err := v.read(nil, b); err != nil {
			return err
		}
	}
	return nil
}
