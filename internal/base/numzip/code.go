package numzip

import (
	"math/bits"
	"slices"
)

// The alphabets of RFC 1951.
const (
	endOfBlock          = 256
	symbols, distances  = 286, 30
	leastMatch, longest = 3, 256 // whole words; the format allows two more
	window              = 32 << 10
)

// The numerals are ",-./0123456789". They lie side by side in ASCII and have the shortest codes, so the code of
// each is its place among them.
const firstNumeral, numerals, numeralBits = ',', 14, 4

// code is some bits, in the order of the stream.
type code struct {
	bits uint32
	n    uint32
}

func (c code) then(extra, n uint32) code { return code{c.bits | extra<<c.n, c.n + n} }

// symbolBits returns the length of a symbol's code. The lengths must use up the code space exactly.
func symbolBits(symbol int) uint32 {
	switch {
	case symbol >= firstNumeral && symbol < firstNumeral+numerals:
		return numeralBits
	case symbol > endOfBlock && symbol <= endOfBlock+16: // matches of up to 34 bytes
		return 8
	case symbol >= ' ' && symbol <= '~':
		return 11
	case symbol > endOfBlock:
		return 12
	}
	return 13
}

func distanceBits(symbol int) uint32 {
	if symbol == 13 || symbol == 14 { // from 97 to 192 bytes, as from one report to the next
		return 4
	}
	return 5
}

// canonical returns the Huffman codes of an alphabet with given lengths.
func canonical(size int, length func(symbol int) uint32) []code {
	codes, next := make([]code, size), uint32(0)
	for n := uint32(1); n <= 15; n, next = n+1, next<<1 {
		for symbol := range codes {
			if length(symbol) == n {
				codes[symbol], next = code{bits.Reverse32(next) >> (32 - n), n}, next+1
			}
		}
	}
	return codes
}

var (
	symbolCodes   = [symbols]code(canonical(symbols, symbolBits))
	distanceCodes = [distances]code(canonical(distances, distanceBits))
)

// lengthCodes has the code of each length of a match, with its extra bits.
var lengthCodes = func() (table [longest + 1]code) {
	for length := leastMatch; length <= longest; length++ {
		over := uint32(length - leastMatch)
		extra := uint32(max(bits.Len32(over)-3, 0))
		table[length] = symbolCodes[endOfBlock+1+4*extra+over>>extra].then(over&(1<<extra-1), extra)
	}
	return table
}()

func distanceCode(distance int) code {
	over := uint32(distance - 1)
	extra := uint32(bits.Len32(over|2) - 2)
	return distanceCodes[2*extra+over>>extra].then(over&(1<<extra-1), extra)
}

// beginBlock describes the codes. Each length takes four bits.
func (w *Writer) beginBlock() {
	const notLastAndDynamic, repeats, lengths = 0b100, 3, 16
	w.inBlock = true
	w.add(code{notLastAndDynamic, 3}, code{symbols - 257, 5}, code{distances - 1, 5}, code{repeats + lengths - 4, 4})
	w.add(code{0, 3 * repeats})
	for range lengths {
		w.add(code{4, 3})
	}
	for _, c := range slices.Concat(symbolCodes[:], distanceCodes[:]) {
		w.add(code{bits.Reverse32(c.n) >> 28, 4})
	}
}
