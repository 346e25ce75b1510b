package codec

import (
	"encoding/binary"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// maxWidth is the most bits in a packed number, so that one eight-byte load holds any.
const maxWidth = 56

// appendBits packs each number less least in width bits, lowest bits first.
func appendBits(dst []byte, numbers []int64, least int64, width uint) []byte {
	if width == 0 {
		return dst
	}
	var pending uint64
	var used uint
	for _, x := range numbers {
		v := uint64(x - least)
		pending |= v << (used & 63)
		if used += width; used >= 64 {
			dst = binary.LittleEndian.AppendUint64(dst, pending)
			used -= 64
			pending = v >> ((width - used) & 63)
		}
	}
	return binary.LittleEndian.AppendUint64(dst, pending)[:len(dst)+int(used+7)/8]
}

// bitsAt returns at least maxWidth bits of b, from a position on. Those past the end are zeros.
func bitsAt(b []byte, position uint) uint64 { return word(b, position>>3) >> (position & 7) }

// word returns the eight little-endian bytes at b[at:], with zeros past the end.
func word(b []byte, at uint) (v uint64) {
	if at+8 <= uint(len(b)) {
		return binary.LittleEndian.Uint64(b[at : at+8])
	}
	for i := uint(len(b)); i > at; i-- {
		v = v<<8 | uint64(b[i-1])
	}
	return v
}

// unpack fills out with packed numbers plus least. It takes several from each load where they fit.
func unpack(out []int64, b []byte, at, width uint, least int64) {
	mask, shift, i := lowBits(width), width&63, 0
	switch {
	case len(out) >= vector.Block && vector.Unpack(out, b, at, width, least):
		return
	case width == 0:
		for i := range out {
			out[i] = least
		}
		return
	case width <= maxWidth/4:
		for ; i < len(out)-3 && at/8+8 <= uint(len(b)); i, at = i+4, at+4*width {
			w0 := binary.LittleEndian.Uint64(b[at/8:at/8+8]) >> (at % 8)
			w1 := w0 >> shift
			w2 := w1 >> shift
			o := (*[4]int64)(out[i : i+4])
			o[0], o[1], o[2], o[3] = least+int64(w0&mask), least+int64(w1&mask), least+int64(w2&mask), least+int64(w2>>shift&mask)
		}
	case width <= maxWidth/2:
		for ; i < len(out)-1 && at/8+8 <= uint(len(b)); i, at = i+2, at+2*width {
			w := binary.LittleEndian.Uint64(b[at/8:at/8+8]) >> (at % 8)
			out[i], out[i+1] = least+int64(w&mask), least+int64(w>>shift&mask)
		}
	}
	for ; i < len(out); i, at = i+1, at+width {
		out[i] = least + int64(bitsAt(b, at)&mask)
	}
}

func lowBits(width uint) uint64 { return 1<<(width&63) - 1 }

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// List is numbers packed at one width as distances from the least, so that any is one load away
// and equal ones take no room.
type List struct {
	b     []byte
	width uint
	least int64
	mask  uint64
}

// Spread returns the most by which two numbers of the list can differ.
func (l *List) Spread() int64 { return int64(l.mask) }

// AppendList packs numbers that lie within 2^56 of each other. How many they are is not recorded.
func AppendList(dst []byte, numbers []int64) []byte {
	var least, top int64
	if len(numbers) > 0 {
		least, top = numbers[0], numbers[0]
	}
	for _, v := range numbers {
		least, top = min(least, v), max(top, v)
	}
	width := bits.Len64(uint64(top - least))
	return appendBits(append(binary.AppendVarint(dst, least), byte(width)), numbers, least, uint(width))
}

// read parses a list of n numbers, and passes over it.
func (l *List) read(r *Reader, n int) {
	least, at := uvarint(r.B, 0)
	if at >= len(r.B) {
		*l = List{}
		r.Fail()
		return
	}
	l.least, l.width = unzigzag(least), uint(r.B[at])
	l.b, l.mask = r.B[at+1:], lowBits(l.width)
	r.Bytes(at + 1 + (n*int(l.width)+7)/8)
}

func (l *List) at(i uint) int64 { return l.least + int64(bitsAt(l.b, i*l.width)&l.mask) }

// List reads a list of n numbers.
func (r *Reader) List(n int) (l List) {
	l.read(r, n)
	return l
}

// At returns number i.
func (l *List) At(i int) int64 { return l.at(uint(i)) }

// Pair returns the numbers i and i + 1.
func (l *List) Pair(i int) (first, second int64) {
	if 2*l.width > maxWidth {
		return l.At(i), l.At(i + 1)
	}
	both := bitsAt(l.b, uint(i)*l.width)
	return l.least + int64(both&l.mask), l.least + int64(both>>(l.width%64)&l.mask)
}

// Unpack sets dst to the numbers from some index on.
func (l *List) Unpack(dst []int64, from int) {
	unpack(dst, l.b, uint(from)*l.width, l.width, l.least)
}
