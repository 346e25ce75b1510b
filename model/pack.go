package model

import "encoding/binary"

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

func varints(b []byte, v *[5]int64) (rest []byte) {
	for i := range v {
		var n int
		if v[i], n = binary.Varint(b); n <= 0 {
			return nil
		}
		b = b[n:]
	}
	return b
}
