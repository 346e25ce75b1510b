package scrape

import (
	"encoding/binary"
	"math"
)

// Append encodes consecutive scrapes of a target, without their number. Each begins with an unsigned varint: 0 if its list
// is that of the scrape before, or else one more than the size of the list, which follows. Each value is then a signed
// varint of its digits × 16 + its decimal places, or of 15 and followed by its eight bytes.
func Append(b []byte, scrapes []Scrape) []byte {
	var before List
	for _, s := range scrapes {
		if s.List == before {
			b = append(b, 0)
		} else {
			b = append(binary.AppendUvarint(b, uint64(len(s.List))+1), s.List...)
		}
		b, before = AppendValues(b, s.Values), s.List
	}
	return b
}

// Read decodes n scrapes into memory of their own, and returns the bytes after them. It unpacks no list.
func Read(b []byte, n int) (_ []Scrape, rest []byte, err error) {
	if n > len(b) {
		return nil, nil, errDamaged
	}
	scrapes := make([]Scrape, n)
	var list List
	for i := range scrapes {
		size, took := binary.Uvarint(b)
		if took <= 0 || size > uint64(len(b)-took)+1 || size > 1 && size <= listHead {
			return nil, nil, errDamaged
		}
		b = b[took:]
		if size > 0 {
			list, b = List(b[:size-1]), b[size-1:]
		}
		if list.Len() > MaxSamples || list.Size() > MaxListBytes || list != "" && list.Len() == 0 {
			return nil, nil, errDamaged
		}
		scrapes[i].List = list
		scrapes[i].Values, b, err = ReadValues(b, list.Len())
		if err != nil {
			return nil, nil, err
		}
	}
	return scrapes, b, nil
}

const rawPlaces = 15

var powers = [rawPlaces]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14}

// AppendValues encodes values as [Append] does.
func AppendValues(b []byte, values []float64) []byte {
	for _, v := range values {
		code := decimal(v)
		b = binary.AppendVarint(b, code)
		if code == rawPlaces {
			b = binary.LittleEndian.AppendUint64(b, math.Float64bits(v))
		}
	}
	return b
}

func decimal(v float64) int64 {
	for places, power := range &powers {
		scaled := math.RoundToEven(v * power)
		if !(math.Abs(scaled) < 1<<51) {
			break
		}
		if digits := int64(scaled); math.Float64bits(float64(digits)/power) == math.Float64bits(v) {
			return digits<<4 | int64(places)
		}
	}
	return rawPlaces
}

// ReadValues decodes n values, and returns the bytes after them.
func ReadValues(b []byte, n int) (_ []float64, rest []byte, _ error) {
	if n > len(b) {
		return nil, nil, errDamaged
	}
	values := make([]float64, n)
	for i := range values {
		code, took := binary.Varint(b)
		switch places := code & 15; {
		case took <= 0 || places == rawPlaces && len(b) < took+8:
			return nil, nil, errDamaged
		case places == rawPlaces:
			values[i], took = plain(math.Float64frombits(binary.LittleEndian.Uint64(b[took:]))), took+8
		default:
			values[i] = float64(code>>4) / powers[places]
		}
		b = b[took:]
	}
	return values, b, nil
}
