package codec

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// Packed is values for memory, in 1, 2 or 4 bytes each. Any stretch of them comes back bit for bit, in less time
// than memory takes to deliver eight bytes for each. The zero value holds none.
type Packed struct {
	codes []byte
	width int
	scale vector.Scale
}

// Pack packs one or more values. It returns none unless they are short decimals, within 2^31 steps of each other.
func Pack(values []float64) Packed {
	room := intPool.Get().(*[]int64)
	defer intPool.Put(room)
	*room = buffers.Sized(*room, len(values))
	places, factor := ToInts(*room, values)
	if places > MaxPlaces {
		return Packed{}
	}
	least, top := vector.Bounds(*room)
	p := Packed{scale: vector.Scale{Base: float64(least * factor), Unit: float64(factor), Divisor: powers[places]}}
	switch reach := top - least; {
	case reach <= math.MaxUint8:
		p.width = 1
	case reach <= math.MaxUint16:
		p.width = 2
	case reach <= math.MaxInt32:
		p.width = 4
	default:
		return Packed{}
	}
	p.codes = make([]byte, len(values)*p.width)
	var codes [256]int32
	for at := 0; at < len(values); at += len(codes) {
		some := (*room)[at:min(at+len(codes), len(values))]
		vector.Narrow(codes[:], some, 1, least)
		vector.Pack(p.codes[at*p.width:], codes[:len(some)], 0, 8*p.width)
	}
	return p
}

// Len returns the number of values.
func (p *Packed) Len() int { return len(p.codes) >> (p.width >> 1) }

// Bytes returns the memory of the values.
func (p *Packed) Bytes() int { return len(p.codes) }

// Unpack sets dst to the values from some index on.
func (p *Packed) Unpack(dst []float64, from int) {
	clear(dst)
	vector.AddCodes(dst, p.codes[from*p.width:], p.width, p.scale)
}
