package contour

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// NarrowSum is a [Sum] in 32 bits, which may wrap around. It takes half the time, and needs [vector.SumsChanges].
type NarrowSum struct {
	wanted []Hour
	stride int
	steps  []int32 // a stride for each wanted hour
	adding vector.ChangeSum
}

// Begin begins a sum in some hours.
func (s *NarrowSum) Begin(shape Shape, wanted []Hour) {
	s.wanted, s.stride = wanted, vector.ChangeStride(int(shape))
	s.steps = buffers.Sized(s.steps, len(wanted)*s.stride)
	clear(s.steps)
	s.adding.Begin(s.steps, wanted, int(shape))
}

// Add adds a set of a day's levels, times a factor. The day's bytes must last until Finish.
func (s *NarrowSum) Add(d *Day, levels uint64, factor int64) {
	for ; levels != 0; levels &= levels - 1 {
		level, size, entry := bits.TrailingZeros64(levels), int(d.Table[2]), int(d.Table[1])+int(d.Table[2])
		row := int(d.Table[0]) * entry
		ends := d.Table[tableHead+(level+1)*entry-size:][:(dayHours-1)*row+8]
		s.adding.Add(vector.ChangedDay{
			Hours: &d.Hours[:len(d.Hours)+Overread][0], Ends: &ends[0], Factor: int32(factor),
			Size: uint32(len(d.Hours)), Begin: uint32(d.place(level, 0)), Row: uint32(row), Bits: uint32(8 * min(size, 4)),
		})
	}
}

// Finish ends the adding.
func (s *NarrowSum) Finish() { s.adding.Flush() }

// AddTo adds the levels of a wanted hour, by its index, to as many others. It can do so once.
func (s *NarrowSum) AddTo(levels []int32, i int) {
	vector.Climb(levels[:s.wanted[i].Slots], levels, s.steps[i*s.stride:], 0)
}
