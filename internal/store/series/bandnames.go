package series

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"unsafe"

	"github.com/klauspost/compress/zstd"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/model/sizedcache"
)

const packWindow = 128 << 10

// A reader holds so many bytes of texts, unless it sets its own limit. It streams any further ones that are long.
const usualTexts, longText = 12 << 20, 64 << 10

var (
	packer      = newPacker()
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0)) // the options of both are valid
)

func newPacker() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithWindowSize(packWindow), zstd.WithEncoderConcurrency(4))
	e.EncodeAll(nil, nil) // its first use makes a channel, which must not belong to one test in virtual time
	return e
}

// appendNames appends some sized labels, compressed if they are many.
func appendNames(dst, text []byte) []byte {
	if len(text) < 256 {
		return append(append(dst, 0), text...)
	}
	return packer.EncodeAll(text, append(dst, 1))
}

// sizeOfNames returns that of their text, given how they begin.
func sizeOfNames(b []byte) (size int64, sound bool) {
	if len(b) == 0 || b[0] == 0 {
		return int64(len(b)), len(b) > 0
	}
	var h zstd.Header
	sound = h.Decode(b[1:]) == nil && h.HasFCS && h.FrameContentSize < 1<<48
	return int64(h.FrameContentSize), sound
}

// bandNames is the series that a band has of a metric. They are those of all its members, of which a reader may need few.
// So if they are many, they are not held, but streamed for each member.
type bandNames struct {
	at       extent
	size     int64 // of the text
	streamed bool
	taken    int // from streams so far
	// packed is what the text was made of. A target's days mostly have the same.
	packed, text []byte
	labels       [][]byte
	numbers      []int32 // in the numbering, or one of the following
	counted      int     // on the meter
}

const (
	unnumbered = math.MinInt32 + iota
	awaited    // in the next stream
)

// readNames prepares for those of the metric to which the cursor has turned. All cursors hold at most so many bytes of long texts.
func (all *cursors) readNames(c *cursor, most int64, m *meter) error {
	const labelBytes, numberBytes = 32, 4
	n, count := &c.names, 0
	all.texts -= int64(len(n.text))
	defer func() { all.texts += int64(len(n.text)) }()
	var err error
	if n.streamed = n.size > longText && all.texts+n.size > most; n.streamed {
		n.packed, n.text, n.labels, n.taken = nil, nil, nil, 0
		err = c.streamNames(math.MaxInt, func(int, []byte) error { count++; return nil })
		err = cmp.Or(err, m.raise(&n.counted, numberBytes*count))
	} else if err = m.raise(&n.counted, int(2*n.at.size+n.size)); err == nil {
		err = c.holdNames()
		count = len(n.labels)
		err = cmp.Or(err, m.raise(&n.counted, int(2*n.at.size+n.size)+labelBytes*count))
	}
	if err != nil {
		return err
	}
	n.numbers = buffers.Sized(n.numbers, count)
	for i := range n.numbers {
		n.numbers[i] = unnumbered
	}
	return nil
}

// packedNames returns the names of the metric as appendNames wrote them.
func (c *cursor) packedNames() ([]byte, error) {
	from := &c.ofTable
	if c.names.at.end() > c.tableAt+tableHead { // that window must not move
		from = &c.ofNames
	}
	return from.read(c.band, c.names.at, 0)
}

// eachName visits the names of the metric, in little memory, until that fails.
func (c *cursor) eachName(visit func(place int, labels []byte) error) error {
	if c.names.size > longText {
		return c.streamNames(math.MaxInt, visit)
	}
	err := c.holdNames()
	for i := 0; i < len(c.names.labels) && err == nil; i++ {
		err = visit(i, c.names.labels[i])
	}
	return err
}

// holdNames undoes appendNames.
func (c *cursor) holdNames() error {
	n := &c.names
	b, err := c.packedNames()
	switch {
	case err != nil:
		return err
	case b[0] == 0:
		n.text = append(n.text[:0], b[1:]...)
	case !bytes.Equal(b, n.packed):
		n.text, err = appendUnpacked(n.text[:0], b[1:])
	}
	if n.packed = n.packed[:0]; err != nil {
		return c.fail(codec.ErrMalformed)
	}
	n.packed = append(n.packed, b...)
	r := codec.Reader{B: n.text}
	for n.labels = n.labels[:0]; len(r.B) > 0; {
		n.labels = append(n.labels, r.Sized())
	}
	return c.fail(r.Err())
}

// recentNames has the texts that were last unpacked, by their packed bytes. Bands mostly have the same names, and even a short
// text takes as long to unpack as the rest of a band's metric takes to open.
var recentNames = sizedcache.New[string, []byte](8 << 20)

func appendUnpacked(dst, packed []byte) ([]byte, error) {
	const entryBytes = 160
	text, known := recentNames.Get(unsafe.String(unsafe.SliceData(packed), len(packed)))
	if known {
		return append(dst, text...), nil
	}
	all, err := unpacker.DecodeAll(packed, dst)
	text = all[min(len(dst), len(all)):]
	if err == nil && len(text) <= longText {
		recentNames.Add(string(packed), bytes.Clone(text), int64(entryBytes+len(packed)+len(text)))
	}
	return all, err
}

// streamNames visits those before some place, in little memory.
func (c *cursor) streamNames(end int, visit func(place int, labels []byte) error) error {
	from := extentReader{band: c.band, rest: extent{c.names.at.at + 1, c.names.at.size - 1}}
	stream, err := zstd.NewReader(&from, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(8*packWindow))
	if err != nil {
		return err
	}
	defer stream.Close()
	text, labels := bufio.NewReader(stream), make([]byte, scrape.MaxSeriesBytes)
	for place := range end {
		size, err := binary.ReadUvarint(text)
		if errors.Is(err, io.EOF) {
			return from.failure
		}
		if err == nil {
			_, err = io.ReadFull(text, labels[:min(size, scrape.MaxSeriesBytes)])
		}
		if err != nil || size > scrape.MaxSeriesBytes {
			if from.failure != nil {
				return from.failure
			}
			return c.fail(codec.ErrMalformed)
		}
		if err := visit(place, labels[:size]); err != nil {
			return err
		}
	}
	return nil
}

func (n *bandNames) await(place int) { n.numbers[place] = max(n.numbers[place], awaited) }

// numberAwaited must come before number, if the names are streamed. It takes as many of the following ones as earlier
// calls have taken, so all the members of a band need only a few streams.
func (c *cursor) numberAwaited(in *numbering) error {
	n, end := &c.names, len(c.names.numbers)
	for end > 0 && n.numbers[end-1] != awaited {
		end--
	}
	if end == 0 {
		return nil
	}
	return c.streamNames(min(end+n.taken, len(n.numbers)), func(place int, labels []byte) error {
		if n.numbers[place] == awaited || place >= end && n.numbers[place] == unnumbered {
			n.numbers[place] = in.ofLabels(labels)
			n.taken++
		}
		return in.meter.refusal
	})
}

func (n *bandNames) number(place int, in *numbering) int32 {
	if n.numbers[place] == unnumbered {
		n.numbers[place] = in.ofLabels(n.labels[place])
	}
	return n.numbers[place]
}
