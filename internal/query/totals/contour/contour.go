// Package contour packs one day of several summed levels into about five bits a slot each. Levels are added up while they are
// still changes from slot to slot, so the sum of many costs one pass.
//
// The table has a byte each for the number of levels, the size of an area and the size of a place. Then it has, hour by hour and
// for each level, the area from midnight to the hour's end, and the place where the level's hour ends among the hours. Those lie
// level by level, since a sum reads few levels, and mostly many hours of each.
//
// An hour has no bytes if its level is 0 throughout. Otherwise it has a byte of width plus 32 times its [lean], a byte with the
// size of a jump, a code of that width for each slot, padded to a multiple of eight, and its jumps. A slot's level is that of the
// slot before, or 0 for the hour's first, plus its code, the least code and its jump. A jump has the change, and below it the
// slot, in as few bits as the hour's last one needs. All numbers are signed and little-endian.
package contour

import (
	"encoding/binary"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

const (
	// Most is more than any level may be, whatever its sign.
	Most = 1 << 51
	// Overread is the capacity that both lists of a [Day] must have beyond their ends.
	Overread = 64

	dayHours, tableHead, hourHead = 24, 3, 2
)

// Shape is how many slots an hour has.
type Shape int

// Stride returns the room that an hour's changes take.
func (s Shape) Stride() int { return (int(s) + vector.Block - 1) &^ (vector.Block - 1) }

func (s Shape) slotBits() int { return bits.Len(uint(s - 1)) }

// lean says which changes the codes of an hour stand for.
type lean uint8

const (
	either lean = iota
	falling
	rising
)

// least returns the change that the code 0 stands for.
func (l lean) least(width int) int64 {
	all := int64(1)<<width - 1
	return [4]int64{either: -((all + 1) >> 1), falling: -all}[l&3]
}

// Day has the contours of up to 64 levels. A set of them has a bit for each.
type Day struct{ Table, Hours []byte }

// number reads a number of some size, from bytes that have room for eight bytes.
func number(b []byte, size int) int64 {
	spare := uint(64-8*size) & 63
	return int64(binary.LittleEndian.Uint64(b[:8])) << spare >> spare
}

// sizeFor returns the bytes of the numbers that need no bits but some, besides their sign.
func sizeFor(union int64) int { return bits.Len64(uint64(union))/8 + 1 }

func appendNumber(dst []byte, n int64, size int) []byte {
	return binary.LittleEndian.AppendUint64(dst, uint64(n))[:len(dst)+size]
}

// Before returns the sum of one set of levels less that of another, in all slots before an hour, which may be the day's end. It may
// wrap around.
func (d *Day) Before(plus, minus uint64, hour int) (area int64) {
	if hour == 0 {
		return 0
	}
	size := int(d.Table[1])
	entry := size + int(d.Table[2])
	row := d.Table[tableHead+(hour-1)*int(d.Table[0])*entry:]
	for levels := plus | minus; levels != 0; levels &= levels - 1 {
		level := bits.TrailingZeros64(levels)
		area += number(row[level*entry:], size) * (int64(plus>>level&1) - int64(minus>>level&1))
	}
	return area
}

// place returns where an hour of a level begins among the hours. After the last hour comes the level's end.
func (d *Day) place(level, hour int) int {
	if hour == 0 && level == 0 {
		return 0
	} else if hour == 0 {
		level, hour = level-1, dayHours
	}
	size, entry := int(d.Table[2]), int(d.Table[1])+int(d.Table[2])
	return int(number(d.Table[tableHead+((hour-1)*int(d.Table[0])+level+1)*entry-size:], size))
}

// bytes returns the packed changes of an hour of a level.
func (d *Day) bytes(level, hour int) []byte {
	return d.Hours[d.place(level, hour):d.place(level, hour+1)]
}

// addChanges adds by how much the level of an hour's bytes changes in each of its first slots, times a factor. The first changes
// from 0. The list has the stride of the shape, and what is left in it after those slots means nothing.
func (s Shape) addChanges(to []int64, b []byte, slots int, factor int64) {
	if len(b) == 0 {
		return
	}
	width, size, slotBits := int(b[0]&31), max(int(b[1]), 1), s.slotBits()&63
	if width > 0 {
		vector.AddPacked(to[:Shape(slots).Stride()], b[hourHead:], width, int32(lean(b[0]>>5).least(width)), factor)
	}
	spare, room := uint(64-8*size)&63, b[:len(b)+8]
	for at := hourHead + len(to)/vector.Block*width; at < len(b); at += size {
		jump := int64(binary.LittleEndian.Uint64(room[at:at+8])) << spare >> spare
		to[jump&(1<<slotBits-1)] += jump >> slotBits * factor
	}
}

// Levels sets one level in each slot of an hour. The list has the stride of the shape.
func (d *Day) Levels(dst []int64, s Shape, level, hour int) {
	clear(dst)
	s.addChanges(dst, d.bytes(level, hour), int(s), 1)
	vector.AddUp(dst[:s])
}
