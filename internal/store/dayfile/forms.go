package dayfile

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has the forms that several records share.

const crcSize = 4

// sealed ends the record that b has from some offset on.
func sealed(b []byte, begin int) []byte { return le.AppendUint32(b, codec.Checksum(b[begin:])) }

// unsealed checks a record, and returns it without its checksum.
func unsealed(record []byte) ([]byte, error) {
	n := len(record) - crcSize
	if n < 1 {
		return nil, codec.ErrMalformed
	}
	if codec.Checksum(record[:n]) != le.Uint32(record[n:]) {
		return nil, codec.ErrChecksum
	}
	return record[:n], nil
}

func appendUvarints[T int | int64](dst []byte, numbers ...T) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

// scale is what an integer stands for: itself × factor / 10^places.
type scale struct {
	places int
	factor int64
}

func (s scale) append(dst []byte) []byte { return appendUvarints(dst, int64(s.places), s.factor) }

func readScale(r *codec.Reader) scale {
	s := scale{r.Int(exact.MaxPlaces), int64(r.Int(mostDigits))}
	if s.factor == 0 {
		r.Fail()
	}
	return s
}

func (s scale) sum(n int64) exact.Sum {
	if s.factor == 1 {
		return exact.Decimal(n, s.places)
	}
	return exact.Decimal(n, s.places).Times(s.factor)
}

func gcd(a, b int64) int64 {
	for b != 0 && a != 1 {
		a, b = b, a%b
	}
	return max(a, -a)
}

// readLanes passes over the packed numbers of some lanes, and returns them.
func readLanes(r *codec.Reader, lanes int) []byte {
	rest, ok := vector.ReadLanes(nil, r.B, lanes)
	if !ok {
		r.Fail()
	}
	return r.Bytes(len(r.B) - len(rest))
}

// laneOf returns one of the packed numbers of a page, which readLanes has taken from a group's bytes.
func laneOf(packed []byte, lane int) int32 {
	width := int(packed[0])
	bit := lane % PageLanes * width
	return int32(le.Uint64(packed[1+bit/8:][:8]) >> (bit % 8) & (1<<width - 1))
}
