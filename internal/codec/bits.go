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

// padding follows packed numbers, so that a load at the last of them stays within the bytes.
var padding [7]byte

// bitsAt returns at least maxWidth bits of padded bytes, from a position on.
func bitsAt(b []byte, position uint) uint64 { return word(b, position>>3) >> (position & 7) }

// word returns the eight little-endian bytes at b[at:], or zero if b ends before them.
func word(b []byte, at uint) uint64 {
	if at+8 > uint(len(b)) {
		return 0
	}
	return binary.LittleEndian.Uint64(b[at : at+8])
}

// fourAt returns four packed numbers, from one load if they fit in it.
func fourAt(b []byte, at, width uint, mask uint64) (v0, v1, v2, v3 int64) {
	w0 := bitsAt(b, at)
	w1 := w0 >> (width & 63)
	w2 := w1 >> (width & 63)
	w3 := w2 >> (width & 63)
	if width > maxWidth/4 {
		w1, w2, w3 = bitsAt(b, at+width), bitsAt(b, at+2*width), bitsAt(b, at+3*width)
	}
	return int64(w0 & mask), int64(w1 & mask), int64(w2 & mask), int64(w3 & mask)
}

func lowBits(width uint) uint64 { return 1<<(width&63) - 1 }

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }
