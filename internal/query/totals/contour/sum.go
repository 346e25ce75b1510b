package contour

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// Sum adds up levels of one shape in some hours. It reuses its memory.
type Sum struct {
	Shape
	Wanted []Hour
	sums   []int64 // a stride for each of those
}

// Hour is the first slots of one.
type Hour = vector.ChangedHour

// Begin begins a sum in the hours that are wanted.
func (s *Sum) Begin() {
	s.sums = buffers.Sized(s.sums, len(s.Wanted)*s.Stride())
	clear(s.sums)
}

// Add adds a set of a day's levels, times a factor.
func (s *Sum) Add(d *Day, levels uint64, factor int64) {
	// The other order would load each hour's sums just after a jump was stored into them, which stalls.
	for ; levels != 0; levels &= levels - 1 {
		level := bits.TrailingZeros64(levels)
		for _, own := range s.Wanted {
			vector.Prefetch(d.bytes(level, own.Hour))
		}
		for i, own := range s.Wanted {
			s.addChanges(s.Levels(i), d.bytes(level, own.Hour), own.Slots, factor)
		}
	}
}

// Finish makes the sum's levels, and returns a size that none exceeds.
func (s *Sum) Finish() (size int64) {
	for i, own := range s.Wanted {
		size = max(size, vector.AddUp(s.Levels(i)[:own.Slots]))
	}
	return size
}

// Levels returns the levels of a wanted hour, by its index, once the sum is finished. More may follow, which mean nothing.
func (s *Sum) Levels(i int) []int64 { return s.sums[i*s.Stride():][:s.Stride()] }
