// Package digits spells numbers in decimal, byte for byte as strconv does, and three to four times as fast.
// A large answer is little else than numbers. journal/answer-cost.md has the measurements.
//
// The Put functions write at b[at] and return where the text ends. They store whole words, so they may
// overwrite all of b[at:at+Room], which must exist.
package digits

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"
)

// Room is how many bytes a Put function may touch. The text is at least four bytes shorter.
const Room = 40

const (
	tenTo8 = 100_000_000
	// ascii turns eight digits into their characters.
	ascii = 0x3030303030303030
)

// quartets has the four digits of each number below 10,000, one to a byte, in the order of memory.
var quartets = func() (table [10_000]uint32) {
	for n := range table {
		for rest, shift := n, 24; rest > 0; rest, shift = rest/10, shift-8 {
			table[n] |= uint32(rest%10) << shift
		}
	}
	return table
}()

// octet returns the eight digits of a number below 10⁸ in the same way.
func octet(n uint32) uint64 {
	return uint64(quartets[n/10_000]) | uint64(quartets[n%10_000])<<32
}

// putOctet drops the leading zeros without a branch, since the lengths of counts follow no pattern.
func putOctet(b []byte, at int, n uint32) int {
	word := octet(n)
	zeros := uint(bits.TrailingZeros64(word|1<<56)) / 8 // the last digit always stays
	binary.LittleEndian.PutUint64(b[at:], (word|ascii)>>(8*zeros&63))
	return at + 8 - int(zeros)
}

// Small is the limit of [PutSmall].
const Small = 10_000

// PutSmall writes a number below [Small]. It is short enough to be inlined.
func PutSmall(b []byte, at int, n int64) int {
	word, length := SmallWord(uint32(n))
	binary.LittleEndian.PutUint32(b[at:], word)
	return at + int(length)
}

// SmallWord returns the text of a number below [Small], in the order of memory, and its length.
func SmallWord(n uint32) (word uint32, length uint8) { return smalls[n].word, smalls[n].length }

type small struct {
	word   uint32
	length uint8
}

var smalls = func() (table [Small]small) {
	for n, word := range &quartets {
		zeros := uint8(bits.TrailingZeros32(word|1<<24)) / 8
		table[n] = small{(word | ascii>>32) >> (8 * zeros), 4 - zeros}
	}
	return table
}()

// FourWord returns the text of a number below [Small] with its leading zeros.
func FourWord(n uint32) uint32 { return quartets[n] | ascii>>32 }

// AppendInts appends whole numbers, each followed by a comma. It may overwrite b's spare capacity beyond the text.
func AppendInts(b []byte, numbers []int64) []byte {
	var all int64
	for _, n := range numbers {
		all |= n
	}
	at := len(b)
	b = Reserve(b, len(numbers)*(bits.Len64(uint64(all))/3+2)+wideRoom)
	if all == 0 { // as most columns of absent readings are
		const zeros = "0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,"
		for i := range (2*len(numbers) + len(zeros) - 1) / len(zeros) {
			copy(b[at+i*len(zeros):], zeros)
		}
		return b[:at+2*len(numbers)]
	}
	for len(numbers) > 0 {
		var bytes, taken int
		if hasWide && uint64(all) < 1<<24 { // so that nearly all have seven digits at most
			bytes, taken = wideIntsKernel(&b[at], &numbers[0], len(numbers))
		} else if accelerated {
			bytes, taken = intsKernel(&b[at], &numbers[0], len(numbers))
		}
		at, numbers = at+bytes, numbers[taken:]
		some := numbers[:min(len(numbers), betweenKernels)]
		for _, n := range some {
			at = PutInt(b, at, n) + 1
			b[at-1] = ','
		}
		numbers = numbers[len(some):]
	}
	return b[:at]
}

// betweenKernels is how many numbers are spelled one by one where a kernel has stopped. Those that it does not take mostly come together.
const betweenKernels = 8

// PutInt writes a whole number.
func PutInt(b []byte, at int, n int64) int {
	switch u := uint64(n); {
	case u < tenTo8:
		return putOctet(b, at, uint32(u))
	case u < tenTo8*tenTo8:
		at = putOctet(b, at, uint32(u/tenTo8))
		binary.LittleEndian.PutUint64(b[at:], octet(uint32(u%tenTo8))|ascii)
		return at + 8
	}
	return len(strconv.AppendInt(b[:at], n, 10))
}

// PutThirteen writes a number that has just so many digits, as the milliseconds of today do.
func PutThirteen(text *[13]byte, n uint64) {
	high, low := uint32(n/tenTo8), uint32(n%tenTo8)
	text[0] = '0' + byte(high/Small)
	binary.LittleEndian.PutUint32(text[1:], FourWord(high%Small))
	binary.LittleEndian.PutUint64(text[5:], octet(low)|ascii)
}

// Reserve returns b, at a length that leaves room for n more bytes.
func Reserve(b []byte, n int) []byte { return slices.Grow(b, n)[:len(b)+n] }

// AppendInt is [PutInt] at the end of b. It may overwrite b's spare capacity beyond the text.
func AppendInt(b []byte, n int64) []byte {
	room := Reserve(b, Room)
	return room[:PutInt(room, len(b), n)]
}
