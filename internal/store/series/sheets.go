package series

import (
	"cmp"
	"encoding/binary"
	"io"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
)

// A band has many things of a few bytes, so its checksums are not theirs, but those of sheets of one size.
// Places in a band are counted without the checksums.
const (
	sheetSize = 2048
	crcSize   = 4
	sheetData = sheetSize - crcSize
	// mostAhead is how far a window reads ahead.
	mostAhead = 32 * sheetData
)

// extent is some bytes of a band.
type extent struct{ at, size int64 }

func (x extent) end() int64 { return x.at + x.size }

// onDisk returns what so many bytes of a band take with their checksums.
func onDisk(size int64) int64 { return size + (size+sheetData-1)/sheetData*crcSize }

// sheetWriter writes bands. After an error it writes no more.
type sheetWriter struct {
	to    io.Writer
	err   error
	size  int64 // of the band so far
	sheet []byte
}

func (w *sheetWriter) write(b []byte) extent {
	x := extent{w.size, int64(len(b))}
	for w.size = x.end(); len(b) > 0; {
		n := min(len(b), sheetData-len(w.sheet))
		w.sheet, b = append(w.sheet, b[:n]...), b[n:]
		if len(w.sheet) == sheetData {
			w.seal()
		}
	}
	return x
}

func (w *sheetWriter) seal() {
	if len(w.sheet) > 0 && w.err == nil {
		w.sheet = binary.LittleEndian.AppendUint32(w.sheet, codec.Checksum(w.sheet))
		_, w.err = w.to.Write(w.sheet)
	}
	w.sheet = w.sheet[:0]
}

// window is the bytes of a band that were last read and checked. It reads further ahead while it is moved forward.
type window struct {
	at      int64
	bytes   []byte
	mapping *vfs.Mapping // may be nil
}

// read returns some bytes, which last until its next call. It reads ahead no further than a limit.
func (w *window) read(b *band, x extent, limit int64) ([]byte, error) {
	end := w.at + int64(len(w.bytes))
	switch {
	case x.at < 0 || x.size < 0 || x.size > b.size-x.at:
		return nil, b.fail(codec.ErrMalformed)
	case x.size == 0:
		return nil, nil
	case x.at < w.at || x.end() > end:
		to := x.end()
		if x.at >= w.at && x.at < end+sheetData {
			to = max(to, min(limit, b.size, x.at+min(2*int64(len(w.bytes)), mostAhead)))
		}
		if err := w.load(b, x.at/sheetData, (to+sheetData-1)/sheetData); err != nil {
			return nil, b.fail(err)
		}
	}
	return w.bytes[x.at-w.at:][:x.size], nil
}

// load reads some sheets.
func (w *window) load(b *band, from, to int64) error {
	size := int(min(to*sheetSize, onDisk(b.size)) - from*sheetSize)
	raw := buffers.Sized(w.bytes, size+dayfile.SumsOverrun)[:size]
	w.at, w.bytes = from*sheetData, raw[:0]
	if offset := b.at + from*sheetSize; !w.mapping.Fill(raw, offset) {
		if n, err := b.file.from.ReadAt(raw, offset); n < size {
			return err
		}
	}
	for len(raw) > 0 {
		n := min(len(raw), sheetSize) - crcSize
		if codec.Checksum(raw[:n]) != binary.LittleEndian.Uint32(raw[n:]) {
			return codec.ErrChecksum
		}
		w.bytes, raw = append(w.bytes, raw[:n]...), raw[n+crcSize:]
	}
	return nil
}

// eachPiece visits all the bytes of a band in order, once their checksums hold.
func (b *band) eachPiece(visit func([]byte)) error {
	var w window
	for at := int64(0); at < b.size; at += 4 * mostAhead {
		bytes, err := w.read(b, extent{at, min(4*mostAhead, b.size-at)}, 0)
		if err != nil {
			return err
		}
		visit(bytes)
	}
	return nil
}

// extentReader streams some bytes of a band.
type extentReader struct {
	band    *band
	rest    extent
	window  window
	failure error
}

func (r *extentReader) Read(dst []byte) (int, error) {
	if r.rest.size == 0 {
		return 0, io.EOF
	}
	b, err := r.window.read(r.band, extent{r.rest.at, min(r.rest.size, int64(len(dst)))}, r.rest.end())
	n := copy(dst, b)
	r.rest, r.failure = extent{r.rest.at + int64(n), r.rest.size - int64(n)}, cmp.Or(r.failure, err)
	return n, err
}
