package series

import (
	"bytes"
	"math"

	"github.com/klauspost/compress/zstd"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// numbering gives each series of one metric a number, whichever files and heads have it.
type numbering struct {
	prefix  string
	series  []scrape.Series
	numbers map[string]int32 // by their labels
}

func (n *numbering) reset(prefix string) {
	if len(n.series) > 256 || n.numbers == nil { // clearing takes as long as the map was ever large
		n.numbers = map[string]int32{}
	}
	clear(n.numbers)
	clear(n.series)
	n.prefix, n.series = prefix, n.series[:0]
}

func (n *numbering) ofLabels(labels []byte) int32 {
	if name, known := n.numbers[string(labels)]; known {
		return name
	}
	return n.add(scrape.Series(n.prefix + string(labels)))
}

func (n *numbering) of(s scrape.Series) int32 {
	if name, known := n.numbers[string(s[len(n.prefix):])]; known {
		return name
	}
	return n.add(s)
}

func (n *numbering) add(s scrape.Series) int32 {
	name := int32(len(n.series))
	n.series = append(n.series, s)
	n.numbers[n.labels(name)] = name
	return name
}

func (n *numbering) labels(name int32) string { return string(n.series[name][len(n.prefix):]) }

var (
	packer      = newPacker()
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0)) // the options of both are valid
)

func newPacker() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithWindowSize(128<<10), zstd.WithEncoderConcurrency(4))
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

// bandNames is the series that a band has of a metric.
type bandNames struct {
	// packed is what the text was made of. A target's days mostly have the same.
	packed, text []byte
	labels       [][]byte
	numbers      []int32 // in the numbering, or unnumbered
}

const unnumbered = math.MinInt32

// read undoes appendNames, and tells whether it could.
func (n *bandNames) read(b []byte) bool {
	var err error
	switch {
	case len(b) == 0:
		return false
	case b[0] == 0:
		n.text = append(n.text[:0], b[1:]...)
	case !bytes.Equal(b, n.packed):
		n.text, err = unpacker.DecodeAll(b[1:], n.text[:0])
	}
	if n.packed = n.packed[:0]; err == nil {
		n.packed = append(n.packed, b...)
	}
	r := codec.Reader{B: n.text}
	for n.labels, n.numbers = n.labels[:0], n.numbers[:0]; len(r.B) > 0; {
		n.labels, n.numbers = append(n.labels, r.Sized()), append(n.numbers, unnumbered)
	}
	return err == nil && r.Err() == nil
}

func (n *bandNames) number(place int, in *numbering) int32 {
	if n.numbers[place] == unnumbered {
		n.numbers[place] = in.ofLabels(n.labels[place])
	}
	return n.numbers[place]
}
