package tile

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// list is a number for each lane, in some bytes that a kernel can widen: each less bias, in width bits.
type list struct {
	at    uint32
	bias  int32
	width uint8
}

// widthOf returns the bits that hold signed numbers from least to greatest, of 4, 8, 16 or 32.
func widthOf(least, greatest int32) uint8 {
	switch size := max(^least, greatest); {
	case size < 1<<3:
		return 4
	case size < 1<<7:
		return 8
	case size < 1<<15:
		return 16
	}
	return 32
}

func packedSize(n int, width uint8) int { return (n*int(width) + 7) / 8 }

// appendPacked appends the low bits of each number less bias.
func appendPacked(dst []byte, numbers []int32, bias int32, width uint8) []byte {
	at, size := len(dst), packedSize(len(numbers), width)
	dst = slices.Grow(dst, size)[:at+size]
	vector.Pack(dst[at:], numbers, bias, int(width))
	return dst
}

// listOf returns the form of a list of numbers that are not negative.
func listOf(numbers []int32) (l list) {
	least, greatest := int32(math.MaxInt32), int32(0)
	for _, x := range numbers {
		least, greatest = min(least, x), max(greatest, x)
	}
	if l.bias = greatest - (greatest-least)/2; least < greatest {
		l.width = widthOf(least-l.bias, greatest-l.bias)
	}
	return l
}

// appendList appends a list for a file: its bias, its width and its numbers.
func appendList(dst []byte, numbers []int32) []byte {
	l := listOf(numbers)
	return appendPacked(append(binary.AppendUvarint(dst, uint64(l.bias)), l.width), numbers, l.bias, l.width)
}

// readList passes over a list of n numbers. The reader's bytes are the end of so many.
func readList(r *codec.Reader, n, size int) list {
	l := list{bias: int32(r.Int(math.MaxInt32)), width: readWidth(r)}
	l.at = uint32(size - len(r.B))
	r.Bytes(packedSize(n, l.width))
	return l
}

func readWidth(r *codec.Reader) uint8 {
	switch width := r.Byte(); width {
	case 0, 4, 8, 16, 32:
		return width
	}
	r.Fail()
	return 0
}

func (l *list) widen(dst *row, data []byte)     { widen(dst[:], data[l.at:], l.width, l.bias) }
func (l *list) get(data []byte, lane int) int32 { return packedAt(data[l.at:], l.width, lane) + l.bias }
