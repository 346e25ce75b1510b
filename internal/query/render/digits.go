package render

import (
	"encoding/binary"
	"math/bits"
	"strconv"
)

// AppendNumber is [strconv.AppendInt] in base 10, eight digits at a time. A list of holes is little
// else than times and numbers, and this writes them in a third of the time.
func AppendNumber(b []byte, v int64) []byte {
	const eight, zeros = 100_000_000, 0x3030303030303030
	switch n := uint64(v); {
	case n < 10:
		return append(b, byte('0'+n))
	case n < eight:
		digits := eightDigits(n)
		leading := bits.TrailingZeros64(digits) / 8
		return binary.LittleEndian.AppendUint64(b, (digits|zeros)>>(8*leading))[:len(b)+8-leading]
	case v > 0:
		return binary.LittleEndian.AppendUint64(AppendNumber(b, int64(n/eight)), eightDigits(n%eight)|zeros)
	}
	return strconv.AppendInt(b, v, 10)
}

// eightDigits returns the decimal digits of n, one to a byte, the first in the lowest. It halves
// them three times, dividing all the parts with one multiplication.
func eightDigits(n uint64) uint64 {
	n = n/10_000 | n%10_000<<32
	hundreds := n * 10_486 >> 20 & 0x0000007f_0000007f
	n = hundreds | (n-100*hundreds)<<16
	tens := n * 103 >> 10 & 0x000f_000f_000f_000f
	return tens | (n-10*tens)<<8
}
