package codec

import "encoding/binary"

// maxWidth is the most bits in a packed number, so that one eight-byte load holds any.
const maxWidth = 56

// bitWriter appends numbers of any width, lowest bits first.
type bitWriter struct {
	b       []byte
	pending uint64
	used    uint
}

func (w *bitWriter) put(v uint64, width uint) {
	w.pending |= v << (w.used & 63)
	if w.used += width; w.used >= 64 {
		w.b = binary.LittleEndian.AppendUint64(w.b, w.pending)
		w.used -= 64
		w.pending = v >> ((width - w.used) & 63)
	}
}

// finish pads the last byte, and returns all of them.
func (w *bitWriter) finish() []byte {
	return binary.LittleEndian.AppendUint64(w.b, w.pending)[:len(w.b)+int(w.used+7)/8]
}

// bitsAt returns at least maxWidth bits of b, from a position on. Those past the end are zeros.
func bitsAt(b []byte, position uint) uint64 { return word(b, position>>3) >> (position & 7) }

// word returns the eight little-endian bytes at b[at:], with zeros past the end.
func word(b []byte, at uint) (v uint64) {
	if at < uint(len(b)) && len(b[at:]) >= 8 {
		return binary.LittleEndian.Uint64(b[at:])
	}
	for i := uint(len(b)); i > at; i-- {
		v = v<<8 | uint64(b[i-1])
	}
	return v
}

func lowBits(width uint) uint64 { return 1<<(width&63) - 1 }

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }
