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
	// machines counts those of the frames so far.
	machines int64
	// salvage is set if damaged frames are passed over, and lost then lists them.
	salvage *Salvage
	lost    []*Damage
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
	r.salvage, _ = in.(*Salvage)
	return r, unpackJSON(packed, &r.header)
}

// read returns the next frame's head and contents. If its checksum does not hold, the error is a [brokenFrame].
func (r *fileReader) read() (head [frameHead]byte, packed []byte, err error) {
	var body bytes.Buffer
	if _, err = io.ReadFull(r.in, head[:]); err == nil {
		if sizeIn(head[:]) > maxFrame {
			return head, nil, brokenFrame{r.damaged()}
		}
		_, err = io.CopyN(&body, r.in, sizeIn(head[:]))
	}
	if endedEarly(err) {
		return head, nil, brokenFrame{fmt.Errorf("%w after byte %d: use another copy", ErrCutShort, r.offset)}
	} else if err != nil {
		return head, nil, err
	}
	if checksum(r.sum, head[:], body.Bytes()) != sumIn(head[:]) {
		return head, body.Bytes(), brokenFrame{r.damaged()}
	}
	r.sum, r.offset = sumIn(head[:]), r.offset+int64(frameHead+body.Len())
	return head, body.Bytes(), nil
}

func sizeIn(head []byte) int64 { return int64(binary.LittleEndian.Uint32(head[1:])) }

func sumIn(head []byte) uint32 { return binary.LittleEndian.Uint32(head[5:]) }

// next returns a frame whose checksum holds, or io.EOF after the last one.
func (r *fileReader) next() (kind byte, packed []byte, err error) {
	head, packed, err := r.read()
	for r.salvage != nil && errors.As(err, new(brokenFrame)) {
		if err := r.passOver(head[:], packed, err); err != nil {
			return 0, nil, err
		}
		head, packed, err = r.read()
	}
	if err != nil {
		return 0, nil, err
	}
	if head[0] == machinesFrame {
		return head[0], packed, r.countRunning(packed)
	}
	if head[0] != endFrame {
		return head[0], packed, nil
	}
	if _, err := r.in.ReadByte(); err == nil {
		return 0, nil, r.damaged()
	}
	r.totals = new(Totals)
	if err := unpackJSON(packed, r.totals); err != nil {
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
	r.machines += int64(len(byMachine(machines)))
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
	r, err := readThrough(in)
	if err != nil {
		return Header{}, Totals{}, err
	}
	return r.header, *r.totals, nil
}

// readThrough returns a reader that has come to a backup's end.
func readThrough(in io.Reader) (*fileReader, error) {
	r, err := newFileReader(in)
	for err == nil {
		_, _, err = r.next()
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return r, nil
}
