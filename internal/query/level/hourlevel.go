package level

import (
	"encoding/binary"
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// hourLevel is an hour of a column of levels: the packing of their units, unless they are listed.
type hourLevel struct {
	packing
	unitPlaces uint8  // or listed
	size       uint32 // of its bytes
	// total is the sum of its codes. Where those do not add up, it is the place in its bytes at which the levels
	// end, and their sum follows.
	total uint64
}

// packHour appends the bytes of an hour, which is some of a column's sums.
func packHour(codes []byte, sums *vector.Sums, from, to int) (_ []byte, h hourLevel) {
	begin := len(codes)
	if sums.Plain() {
		codes, h.packing = pack(codes, sums.Units[from:to])
		h.unitPlaces = uint8(sums.Places())
	} else {
		codes, h.unitPlaces = appendListed(codes, sums, from, to), listed
	}
	if h.oneByOne() {
		sum, _ := h.sumEach(codes[begin:], to-from)
		h.total, codes = uint64(len(codes)-begin), sum.Append(codes)
	} else if h.width > 0 {
		h.total = vector.SumCodes(codes[begin:], int(h.width))
	}
	h.size = uint32(len(codes) - begin)
	return codes, h
}

// empty tells whether every level is 0.
func (h *hourLevel) empty() bool { return h.packing == packing{} && h.size == 0 }

// oneByOne tells whether a sum of the levels needs each of them, and not just the sum of their codes.
func (h *hourLevel) oneByOne() bool { return h.width == 8 || h.unitPlaces == listed }

// sum returns that of n levels, given that of their codes.
func (h *hourLevel) sum(codes uint64, n int) exact.Sum {
	switch {
	case h.width == 0:
		return vector.SumOfUnits(h.constant(), int(h.unitPlaces)).Times(int64(n))
	case h.places != infinite:
		return exact.Decimal(h.base*int64(n)+int64(codes<<(h.shift&63)), int(h.unitPlaces))
	}
	return exact.Binary(h.constant()).Times(int64(codes))
}

// sumEach returns the sum of the first n levels of some bytes, and the bytes after those.
func (h *hourLevel) sumEach(b []byte, n int) (sum exact.Sum, rest []byte) {
	for range n {
		var level exact.Sum
		level, b = h.next(b)
		sum = sum.Add(level)
	}
	return sum, b
}

func (h *hourLevel) next(b []byte) (level exact.Sum, rest []byte) {
	if h.unitPlaces != listed {
		return vector.SumOfUnits(math.Float64frombits(binary.LittleEndian.Uint64(b)), int(h.unitPlaces)), b[8:]
	}
	level, length := exact.Read(b)
	return level, b[length:]
}

// whole returns the sum of all the levels, given their bytes and their number.
func (h *hourLevel) whole(b []byte, slots int) exact.Sum {
	if !h.oneByOne() {
		return h.sum(h.total, slots)
	}
	sum, _ := exact.Read(b[h.total:])
	return sum
}

// addTo adds n levels, from some slot on, to the sums from some index on.
func (h *hourLevel) addTo(sums *vector.Sums, at, n int, b []byte, slot int) {
	places := int(h.unitPlaces)
	switch {
	case h.empty():
		return
	case places == listed:
		_, b = h.sumEach(b, slot)
		for i := range n {
			var level exact.Sum
			level, b = h.next(b)
			sums.Add(at+i, level)
		}
		return
	case h.width == 0:
		sums.RaiseUnits(at, at+n, h.constant(), places)
		return
	case h.places == infinite:
		h.packing.addTo(sums.Units[at:at+n], b, slot)
		return
	case h.width < 8:
		unit := float64(uint64(1) << (h.shift & 63))
		if scale, ok := sums.Room(math.Abs(float64(h.base))+unit*float64(uint64(1)<<(8*h.width)), places); ok {
			vector.AddCodes(sums.Units[at:at+n], b[slot*int(h.width):], int(h.width), vector.Scale{Base: float64(h.base) * scale, Unit: unit * scale, Divisor: 1})
			return
		}
	}
	h.addLarge(sums, at, n, b, slot)
}

// addLarge is addTo for units that must be looked at to find room for them.
func (h *hourLevel) addLarge(sums *vector.Sums, at, n int, b []byte, slot int) {
	var units [model.Hour / leastTotalledPeriod]float64
	h.packing.addTo(units[:n], b, slot)
	sums.AddUnits(at, units[:n], int(h.unitPlaces))
}
