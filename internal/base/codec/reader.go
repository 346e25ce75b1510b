// Package codec holds Lacuna's binary encodings of numbers and facts, and the decoder of storage format 1.
// Encoders append to the caller's buffer. Decoders accept any bytes: they return an error or meaningless
// numbers. docs/internals/storage.md describes the bytes.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed reports bytes that no encoder wrote.
var ErrMalformed = errors.New("malformed binary data")

// Reader takes numbers from the front of B. After a failure it gives zeros, and Err reports it.
type Reader struct {
	B      []byte
	failed bool
}

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.B, r.failed = nil, true }

// Uvarint reads what binary.AppendUvarint wrote.
func (r *Reader) Uvarint() (v uint64) {
	for i, c := range r.B {
		if v |= uint64(c&0x7f) << (7 * i & 63); c < 0x80 {
			r.B = r.B[i+1:]
			return v
		}
	}
	r.B, r.failed = nil, true
	return 0
}

// Varint reads what binary.AppendVarint wrote.
func (r *Reader) Varint() int64 { return unzigzag(r.Uvarint()) }

// Int reads a uvarint that must not exceed limit.
func (r *Reader) Int(limit int) int {
	v := r.Uvarint()
	if v > uint64(max(limit, 0)) {
		r.Fail()
		return 0
	}
	return int(v)
}

// Bytes reads n bytes, without copying them.
func (r *Reader) Bytes(n int) []byte {
	if n < 0 || n > len(r.B) {
		r.Fail()
		return nil
	}
	b := r.B[:n]
	r.B = r.B[n:]
	return b
}

// Sized reads what AppendSized wrote, without copying it.
func (r *Reader) Sized() []byte { return r.Bytes(r.Int(len(r.B))) }

// AppendSized appends the length of b, then b.
func AppendSized(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Bytes(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

// Uint32 reads four little-endian bytes.
func (r *Reader) Uint32() uint32 {
	if b := r.Bytes(4); len(b) == 4 {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

// Uint64 reads eight little-endian bytes.
func (r *Reader) Uint64() uint64 { return word(r.Bytes(8), 0) }

// uvarint reads at b[at:] and returns the next position, which is past len(b) if b ends too soon.
// It keeps the position in a register, which a Reader cannot, and does not branch on a short length.
func uvarint(b []byte, at int) (v uint64, next int) {
	if uint(at)+4 <= uint(len(b)) {
		w := uint64(binary.LittleEndian.Uint32(b[at : at+4]))
		if ends := ^w & 0x80808080; ends != 0 {
			w &= ends ^ (ends - 1)
			return w&0x7f | w>>1&(0x7f<<7) | w>>2&(0x7f<<14) | w>>3&(0x7f<<21), at + bits.TrailingZeros64(ends)>>3 + 1
		}
	}
	r := Reader{B: b[min(uint(at), uint(len(b))):]}
	if v = r.Uvarint(); r.failed {
		return 0, len(b) + 1
	}
	return v, len(b) - len(r.B)
}
