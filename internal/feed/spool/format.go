package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	bolt "go.etcd.io/bbolt"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// Every value in the database is varints and length-prefixed bytes, in the order written below,
// followed by their CRC-32C.

var errDamaged = errors.New("a record is damaged")

func seal(b []byte) []byte { return binary.LittleEndian.AppendUint32(b, codec.Checksum(b)) }

func unseal(b []byte) (*codec.Reader, error) {
	end := len(b) - 4
	if end < 0 || binary.LittleEndian.Uint32(b[end:]) != codec.Checksum(b[:end]) {
		return nil, errDamaged
	}
	return &codec.Reader{B: b[:end]}, nil
}

func appendInts(b []byte, values ...int64) []byte {
	for _, v := range values {
		b = binary.AppendVarint(b, v)
	}
	return b
}

func flag(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

func putSource(tx *bolt.Tx, s *Source) error {
	return tx.Bucket(sourceBucket).Put(key(s.id), encodeSource(s))
}

func encodeSource(s *Source) []byte {
	b := make([]byte, 0, 128)
	for _, text := range []string{s.Machine, s.Metric, string(s.Memo)} {
		b = codec.AppendSized(b, []byte(text))
	}
	b = appendInts(b, int64(s.Period), s.Epoch, s.Seq, s.Next, s.first, flag(s.Broken))
	for _, anchors := range [][]anchor{s.claims, s.shifts} {
		b = binary.AppendUvarint(b, uint64(len(anchors)))
		for _, a := range anchors {
			b = appendInts(b, a.epoch, a.seq, a.through)
		}
	}
	return seal(b)
}

func decodeSource(record []byte) (*Source, error) {
	r, err := unseal(record)
	if err != nil {
		return nil, err
	}
	s := &Source{}
	s.Machine, s.Metric, s.Memo = string(r.Sized()), string(r.Sized()), bytes.Clone(r.Sized())
	s.Period, s.Epoch, s.Seq, s.Next, s.first = client.Duration(r.Varint()), r.Varint(), r.Varint(), r.Varint(), r.Varint()
	s.Broken = r.Varint() != 0
	for _, anchors := range []*[]anchor{&s.claims, &s.shifts} {
		for range r.Int(len(r.B)) {
			*anchors = append(*anchors, anchor{r.Varint(), r.Varint(), r.Varint()})
		}
	}
	if r.Err() != nil || s.Period <= 0 {
		return nil, errDamaged
	}
	return s, nil
}

func encodeBatch(entries []entry) []byte {
	b := binary.AppendUvarint(make([]byte, 0, 24*len(entries)), uint64(len(entries)))
	var last int64
	for _, e := range entries {
		b = appendInts(b, int64(e.source)<<2|int64(e.attempt), e.time-last, e.time-e.epoch, e.seq)
		// With its bytes reversed, a short number is a short varint.
		b = binary.AppendUvarint(b, bits.ReverseBytes64(math.Float64bits(e.value)))
		if last = e.time; e.attempt == inOwnEpoch {
			b = appendInts(b, e.ownEpoch)
		}
	}
	return seal(b)
}

// decodeBatch reads entries, whose sources must be fewer than the given number.
func decodeBatch(record []byte, sources int) ([]entry, error) {
	r, err := unseal(record)
	if err != nil {
		return nil, err
	}
	entries := make([]entry, r.Int(len(r.B)))
	var last int64
	for i := range entries {
		id := uint64(r.Varint())
		last += r.Varint()
		entries[i] = entry{
			source: id >> 2, attempt: attempt(id & 3), time: last, epoch: last - r.Varint(), seq: r.Varint(),
			value: math.Float64frombits(bits.ReverseBytes64(r.Uvarint())),
		}
		if entries[i].attempt == inOwnEpoch {
			entries[i].ownEpoch = r.Varint()
		}
		if r.Err() != nil || entries[i].source >= uint64(sources) {
			return nil, errDamaged
		}
	}
	return entries, r.Err()
}
