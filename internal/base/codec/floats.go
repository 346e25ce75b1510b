package codec

import (
	"encoding/binary"
	"math"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// FloatBytes returns the memory of some floats.
func FloatBytes(floats []float64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(floats))), 8*len(floats))
}

// AppendFloats appends the bits of some floats, as little-endian words.
func AppendFloats(b []byte, floats []float64) []byte {
	if !cpu.IsBigEndian {
		return append(b, FloatBytes(floats)...)
	}
	for _, f := range floats {
		b = binary.LittleEndian.AppendUint64(b, math.Float64bits(f))
	}
	return b
}

// Floats undoes [AppendFloats].
func (r *Reader) Floats(floats []float64) {
	b := r.Bytes(8 * len(floats))
	if !cpu.IsBigEndian {
		copy(FloatBytes(floats), b)
		return
	}
	for i := range len(b) / 8 {
		floats[i] = math.Float64frombits(binary.LittleEndian.Uint64(b[8*i:]))
	}
}
