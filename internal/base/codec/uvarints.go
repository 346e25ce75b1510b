package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// These take lists of varints a word at a time, since nothing predicts their lengths.

// continued has the bit of each byte that says that a varint goes on.
const continued = 0x8080808080808080

// AppendUvarints is binary.AppendUvarint for each of some numbers. It may overwrite b's spare capacity beyond them.
func AppendUvarints(b []byte, numbers []uint64) []byte {
	at := len(b)
	b = slices.Grow(b, len(numbers)*binary.MaxVarintLen64)[:at+len(numbers)*binary.MaxVarintLen64]
	for _, v := range numbers {
		switch {
		case v < 0x80:
			b[at] = byte(v)
			at++
		case v < 1<<56:
			w := v&(1<<28-1) | v>>28<<32
			w = w&0x00003fff00003fff | w&0x0fffc0000fffc000<<2
			w = w&0x007f007f007f007f | w&0x3f803f803f803f80<<1
			last := uint(bits.Len64(w)-1) &^ 7
			binary.LittleEndian.PutUint64(b[at:at+8], w|continued&(1<<(last&63)-1))
			at += int(last/8) + 1
		default:
			at += binary.PutUvarint(b[at:], v)
		}
	}
	return b[:at]
}

// Uvarints is [Reader.Uvarint] for each of some numbers.
func (r *Reader) Uvarints(numbers []uint64) {
	b, at, i := r.B, 0, 0
	for ; i < len(numbers) && at+8 <= len(b); i++ {
		w := binary.LittleEndian.Uint64(b[at : at+8])
		if w&0x80 == 0 {
			numbers[i] = w & 0x7f
			at++
			continue
		}
		ends := ^w & continued
		if ends == 0 {
			break
		}
		w &= ends ^ (ends - 1)
		w = w&0x007f007f007f007f | w&0x7f007f007f007f00>>1
		w = w&0x00003fff00003fff | w&0x3fff00003fff0000>>2
		numbers[i] = w&(1<<28-1) | w>>32<<28
		at += bits.TrailingZeros64(ends)/8 + 1
	}
	r.B = b[at:]
	for ; i < len(numbers); i++ {
		numbers[i] = r.Uvarint()
	}
}
