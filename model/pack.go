package model

import (
	"encoding/binary"
	"math/bits"
)

// A plain gap fills its slots and follows an unbroken run. It is packed in one four-byte word: the
// slots before it, above lengthBits for the slots in it. Any other hole is a zero word and five varints.
const (
	lengthBits = 12
	skipBits   = 32 - lengthBits
)

// AppendHoles packs holes that are in time order and end before Forever.
func AppendHoles(dst []byte, holes []Hole, period int64) []byte {
	var prev Hole
	for _, h := range holes {
		skip := h.Before - prev.Before - prev.Count
		if h.Epoch == prev.Epoch && uint64(skip) < 1<<skipBits && uint64(h.Count-1) < 1<<lengthBits-1 &&
			h.From == prev.To+skip*period && h.To == h.From+h.Count*period {
			dst = binary.LittleEndian.AppendUint32(dst, uint32(skip<<lengthBits|h.Count))
		} else {
			dst = binary.LittleEndian.AppendUint32(dst, 0)
			for _, v := range [...]int64{h.Epoch - prev.Epoch, (h.From - prev.To) / period, (h.To - h.From) / period, h.Before, h.Count} {
				dst = binary.AppendVarint(dst, v)
			}
		}
		prev = h
	}
	return dst
}

// UnpackHoles appends those of the holes that AppendHoles packed which end after from and begin no
// later than to. Other bytes give meaningless holes.
func UnpackHoles(dst []Hole, b []byte, period, from, to int64) []Hole {
	var epoch, begin, end, before, count int64
	for len(b) >= 4 {
		w := int64(binary.LittleEndian.Uint32(b))
		if b = b[4:]; w != 0 {
			before, count = before+count+w>>lengthBits, w&(1<<lengthBits-1)
			begin = end + w>>lengthBits*period
			end = begin + count*period
		} else {
			var v [5]int64
			b = varints(b, &v)
			epoch, begin, before, count = epoch+v[0], end+v[1]*period, v[3], v[4]
			end = begin + v[2]*period
		}
		if begin > to {
			break
		}
		if end > from {
			// Field by field: copying a literal stalls on its fresh stores.
			dst = append(dst, Hole{})
			h := &dst[len(dst)-1]
			h.Epoch, h.From, h.To, h.Before, h.Count = epoch, begin, end, before, count
		}
	}
	return dst
}

// skipHoles passes the packed holes that end no later than t, and adds them to sums. It sets last to
// the last of them, and returns the rest.
func skipHoles(b []byte, period, t int64, sums *holeSums, last *Hole) (rest []byte) {
	for len(b) >= 4 {
		// Plain gaps need only running totals, in slots.
		var slots, hidden, count int64
		room, size := (t-last.To)/period, len(b)
		for ; len(b) >= 4; b = b[4:] {
			w := int64(binary.LittleEndian.Uint32(b))
			length := w & (1<<lengthBits - 1)
			if w == 0 || slots+w>>lengthBits+length > room {
				break
			}
			slots, hidden, count = slots+w>>lengthBits+length, hidden+length, length
		}
		if slots > 0 {
			sums.inGaps, sums.gaps = sums.inGaps+hidden, sums.gaps+int32((size-len(b))/4)
			last.pass(slots, count, period)
		}
		if len(b) < 4 || binary.LittleEndian.Uint32(b) != 0 {
			break
		}
		h := *last
		after := h.unpackNext(b, period)
		if h.To > t {
			break
		}
		sums.add(h.sums(period))
		*last, b = h, after
	}
	return b
}

// pass turns a hole into the last of the plain gaps after it, which ends so many slots later and hides count of them.
func (h *Hole) pass(slots, count, period int64) {
	h.Before, h.Count = h.Before+h.Count+slots-count, count
	h.To += slots * period
	h.From = h.To - count*period
}

// unpackNext turns a hole into the one that is packed after it, and returns the rest.
func (h *Hole) unpackNext(b []byte, period int64) (rest []byte) {
	if w := int64(binary.LittleEndian.Uint32(b)); w != 0 {
		h.Before, h.Count = h.Before+h.Count+w>>lengthBits, w&(1<<lengthBits-1)
		h.From = h.To + w>>lengthBits*period
		h.To = h.From + h.Count*period
		return b[4:]
	}
	var v [5]int64
	rest = varints(b[4:], &v)
	h.Epoch, h.From, h.Before, h.Count = h.Epoch+v[0], h.To+v[1]*period, v[3], v[4]
	h.To = h.From + v[2]*period
	return rest
}

// varints reads what [binary.AppendVarint] wrote. Every leaf begins with five, so they are read without a call.
func varints(b []byte, v *[5]int64) (rest []byte) {
	var zigzag uint64
	var read, shift uint
	for ; read < uint(len(v)) && len(b) >= 4; read++ { // most have up to four bytes, and then need no branch on their length
		word := binary.LittleEndian.Uint32(b)
		ends := ^word & 0x80808080
		if ends == 0 {
			break
		}
		word &= ends ^ (ends - 1)
		word = word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21)
		v[read], b = int64(word>>1)^-int64(word&1), b[bits.TrailingZeros32(ends)/8+1:]
	}
	if read == uint(len(v)) {
		return b
	}
	for i, c := range b {
		zigzag, shift = zigzag|uint64(c&0x7f)<<(shift%64), shift+7
		if c >= 0x80 {
			continue
		}
		v[read], zigzag, shift = int64(zigzag>>1)^-int64(zigzag&1), 0, 0
		if read++; read == uint(len(v)) {
			return b[i+1:]
		}
	}
	return nil
}
