// Package backup copies a running archive into one file, and a file into an archive
// of any size. It uses only the public API. docs/internals/encodings.md describes the file.
package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/lacuna-archive/lacuna/client"
)

const (
	magic = "LACUNABK"
	// Format 2 is the same less corrections and targets. Format 1 also lacks Header.Covered and Archives, frames of ends, holds and terms.
	version = 3
)

// The kinds of frame, in their order in a file.
const (
	headerFrame   = 'H'
	machinesFrame = 'M'
	readingsFrame = 'R'
	scrapesFrame  = 'S'
	endsFrame     = 'N' // more frames of readings may follow
	endFrame      = 'E'
)

// frameHead is a kind, a length and a checksum.
const frameHead = 1 + 4 + 4

// maxFrame is the most that a frame may hold, packed or not.
const maxFrame = 1 << 30

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

var unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxFrame)) // the option is valid

// Totals counts what a backup holds.
type Totals struct {
	Sources  int64 `json:"sources"`
	Readings int64 `json:"readings"`
	Holes    int64 `json:"holes"`
}

func (t *Totals) add(o Totals) {
	t.Sources += o.Sources
	t.Readings += o.Readings
	t.Holes += o.Holes
}

// checksum covers a frame and, through the checksum before it, the whole file so
// far. So a frame that is lost, repeated or moved is found too.
func checksum(before uint32, head, packed []byte) uint32 {
	return crc32.Update(crc32.Update(before, castagnoli, head[:5]), castagnoli, packed)
}

type fileWriter struct {
	out    io.Writer
	sum    uint32
	packer *zstd.Encoder
}

func newFileWriter(out io.Writer, format uint32) (*fileWriter, error) {
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(workers), zstd.WithWindowSize(1<<20))
	if err == nil {
		_, err = out.Write(binary.LittleEndian.AppendUint32([]byte(magic), format))
	}
	return &fileWriter{out: out, packer: packer}, err
}

// pack compresses a frame's contents.
func (w *fileWriter) pack(contents []byte) ([]byte, error) {
	if len(contents) > maxFrame {
		return nil, fmt.Errorf("one source takes %d bytes, limit %d: it cannot be backed up", len(contents), maxFrame)
	}
	return w.packer.EncodeAll(contents, nil), nil
}

func (w *fileWriter) write(kind byte, packed []byte) error {
	head := binary.LittleEndian.AppendUint32([]byte{kind}, uint32(len(packed)))
	w.sum = checksum(w.sum, head, packed)
	if _, err := w.out.Write(binary.LittleEndian.AppendUint32(head, w.sum)); err != nil {
		return err
	}
	_, err := w.out.Write(packed)
	return err
}

func (w *fileWriter) writeJSON(kind byte, v any) error {
	text, err := json.Marshal(v)
	if err == nil {
		text, err = w.pack(text)
	}
	if err != nil {
		return err
	}
	return w.write(kind, text)
}

type fileReader struct {
	in     *bufio.Reader
	sum    uint32
	offset int64
	header Header
	// totals is set by the last frame.
	totals *Totals
	// running counts the streams that had not ended when the backup began, which cannot have expired before their read.
	running int64
}

// newFileReader reads as far as the header.
func newFileReader(in io.Reader) (*fileReader, error) {
	r := &fileReader{in: bufio.NewReader(in), offset: int64(len(magic) + 4)}
	start := make([]byte, r.offset)
	if _, err := io.ReadFull(r.in, start); err != nil && !endedEarly(err) {
		return nil, err
	}
	if string(start[:len(magic)]) != magic {
		return nil, errors.New("this is not a Lacuna backup: give a file that lacuna backup wrote, unpacked")
	}
	if v := binary.LittleEndian.Uint32(start[len(magic):]); v < 1 || v > version {
		return nil, fmt.Errorf(
			"the backup is of format %d, and this program reads up to format %d: use a newer lacuna", v, version)
	}
	kind, packed, err := r.next()
	if err != nil {
		return nil, err
	}
	if kind != headerFrame {
		return nil, r.damaged()
	}
	return r, unpackJSON(packed, &r.header)
}

// next returns a frame whose checksum holds, or io.EOF after the last one.
func (r *fileReader) next() (kind byte, packed []byte, err error) {
	var head [frameHead]byte
	var body bytes.Buffer
	if _, err = io.ReadFull(r.in, head[:]); err == nil {
		size := binary.LittleEndian.Uint32(head[1:])
		if size > maxFrame {
			return 0, nil, r.damaged()
		}
		_, err = io.CopyN(&body, r.in, int64(size))
	}
	if endedEarly(err) {
		return 0, nil, fmt.Errorf("the backup is cut short or damaged after byte %d: use another copy", r.offset)
	} else if err != nil {
		return 0, nil, err
	}
	if r.sum = checksum(r.sum, head[:], body.Bytes()); r.sum != binary.LittleEndian.Uint32(head[5:]) {
		return 0, nil, r.damaged()
	}
	r.offset += int64(frameHead + body.Len())
	if head[0] == machinesFrame {
		return head[0], body.Bytes(), r.countRunning(body.Bytes())
	}
	if head[0] != endFrame {
		return head[0], body.Bytes(), nil
	}
	if _, err := r.in.ReadByte(); err == nil {
		return 0, nil, r.damaged()
	}
	r.totals = new(Totals)
	if err := unpackJSON(body.Bytes(), r.totals); err != nil {
		return 0, nil, err
	}
	if r.totals.Sources < r.running {
		return 0, nil, fmt.Errorf("the backup is not whole: it has the readings of %d of its %d sources: use another",
			r.totals.Sources, r.header.Sources)
	}
	return 0, nil, io.EOF
}

func (r *fileReader) countRunning(packed []byte) error {
	var machines []client.Machine
	err := unpackJSON(packed, &machines)
	for _, m := range machines {
		for _, s := range m.Streams {
			if s.End == nil && m.End == nil {
				r.running++
			}
		}
	}
	return err
}

func (r *fileReader) damaged() error {
	return fmt.Errorf("the backup is damaged after byte %d: use another copy", r.offset)
}

func endedEarly(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) }

func unpack(packed []byte) ([]byte, error) {
	contents, err := unpacker.DecodeAll(packed, nil)
	if err != nil {
		return nil, fmt.Errorf("the backup is damaged: %w", err)
	}
	return contents, nil
}

func unpackJSON(packed []byte, v any) error {
	text, err := unpack(packed)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil { // the checksum held, so it was written like this
		return fmt.Errorf("the backup holds what this program cannot restore (%w): use a newer lacuna", err)
	}
	return nil
}

// Check reads a whole backup and verifies its checksums and counts.
func Check(in io.Reader) (Header, Totals, error) {
	r, err := newFileReader(in)
	for err == nil {
		_, _, err = r.next()
	}
	if !errors.Is(err, io.EOF) {
		return Header{}, Totals{}, err
	}
	return r.header, *r.totals, nil
}
