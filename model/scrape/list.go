package scrape

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
)

// Limits of one scrape, whatever its target's quota.
const (
	MaxSamples   = 250_000
	MaxListBytes = 32 << 20 // of its series together
)

// List is the series of a scrape, sorted and compressed. Most scrapes repeat the list before them, so whoever has seen
// a list's hash need not unpack it again. The zero value is the empty list. Any other is:
//
//	4 bytes  the number of series
//	4 bytes  the size of the text, which is each series followed by the byte 0xfe
//	8 bytes  XXH3 of the text
//	the rest zstd of the text
//
// Integers are little-endian. Equal series need not compress to equal bytes.
type List string

const listHead = 16

var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(256<<10))
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxListBytes), zstd.WithDecodeAllCapLimit(true))
		return d
	})
)

// NewList packs series, which must be sorted and differ.
func NewList(series []Series) (List, error) {
	size := len(series)
	for i, s := range series {
		if i > 0 && s <= series[i-1] {
			return "", fmt.Errorf("the scrape has %.300v twice, or out of order; give each series once", s)
		}
		size += len(s)
	}
	if len(series) == 0 {
		return "", nil
	}
	if len(series) > MaxSamples || size > MaxListBytes {
		most := Largest(Families(series))
		return "", fmt.Errorf("the scrape has %d series of %d bytes, limits %d and %d; leave out %s, which has %d",
			len(series), size, MaxSamples, MaxListBytes, most.Metric, most.Len())
	}
	text := make([]byte, 0, size)
	for _, s := range series {
		text = append(append(text, s...), seriesEnd...)
	}
	b := binary.LittleEndian.AppendUint32(make([]byte, 0, 64+size/8), uint32(len(series)))
	b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(b, uint32(size)), xxh3.Hash(text))
	return List(packer().EncodeAll(text, b)), nil
}

func (l List) word(at int) uint64 {
	if l == "" {
		return 0
	}
	return binary.LittleEndian.Uint64([]byte(l[at : at+8]))
}

// Len returns the number of series.
func (l List) Len() int { return int(uint32(l.word(0))) }

// Size returns the bytes that they take once unpacked.
func (l List) Size() int { return int(l.word(0) >> 32) }

// Memory returns what [List.Series] allocates.
func (l List) Memory() int { return l.Size() + 16*l.Len() }

// Hash is the same for lists of the same series. Only [List.Check] shows that it is true.
func (l List) Hash() uint64 { return l.word(8) }

var errDamaged = errors.New("a scrape is damaged; encode it again")

// Series unpacks the list. The results share one piece of memory, so clone the few that you keep.
func (l List) Series() ([]Series, error) {
	if l == "" {
		return nil, nil
	}
	text, err := unpacker().DecodeAll([]byte(l[listHead:]), make([]byte, 0, l.Size()+16)) // the slack lets it copy in words
	if err != nil || len(text) != l.Size() || xxh3.Hash(text) != l.Hash() {
		return nil, errDamaged
	}
	series, rest := make([]Series, l.Len()), unsafe.String(unsafe.SliceData(text), len(text)) // nothing changes the text
	for i := range series {
		s, after, found := strings.Cut(rest, seriesEnd)
		if !found || i > 0 && Series(s) <= series[i-1] {
			return nil, errDamaged
		}
		series[i], rest = Series(s), after
	}
	if rest != "" {
		return nil, errDamaged
	}
	return series, nil
}

// Stream visits the series of a list that is known to be sound, in little memory, until that fails.
func (l List) Stream(visit func(Series) error) error {
	if l == "" {
		return nil
	}
	stream, err := zstd.NewReader(strings.NewReader(string(l[listHead:])), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxListBytes))
	if err != nil {
		return err
	}
	defer stream.Close()
	text := bufio.NewReader(stream)
	for range l.Len() {
		s, err := text.ReadString(seriesEnd[0])
		if err != nil {
			return errDamaged
		}
		err = visit(Series(s[:len(s)-1]))
		if err != nil {
			return err
		}
	}
	return nil
}

// Check is Series for a list from outside the archive. It also checks each series.
func (l List) Check() ([]Series, error) {
	series, err := l.Series()
	for i := 0; i < len(series) && err == nil; i++ {
		err = series[i].check()
	}
	return series, err
}

// Family is the series of one metric, by their places in a list.
type Family struct {
	Metric   string
	From, To int
}

// Len returns the number of its series.
func (f Family) Len() int { return f.To - f.From }

// Families cuts sorted series by metric.
func Families(series []Series) (families []Family) {
	for i, s := range series {
		if metric := s.Metric(); i == 0 || metric != families[len(families)-1].Metric {
			families = append(families, Family{Metric: metric, From: i})
		}
		families[len(families)-1].To = i + 1
	}
	return families
}

// Largest returns the family with the most series.
func Largest(families []Family) (most Family) {
	for _, f := range families {
		if f.Len() > most.Len() {
			most = f
		}
	}
	return most
}
