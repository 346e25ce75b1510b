package vector

import (
	"math"
	"slices"
	"unsafe"
)

// These loops add up levels that fit 32 bits, which takes half the memory and half the time of floats.

// AddRuns cuts dst into as many runs as there are bases. It adds to each number its code times each, and the base of its run.
// Codes have 0, 1, 2 or 4 bytes. Meanwhile it asks memory for as many bytes as the codes have, from the first of ahead on.
func AddRuns(dst []int32, codes []byte, width int, bases []int32, each int32, ahead []byte) {
	n := len(dst) / len(bases)
	codes = codes[:len(dst)*width]
	taken := blocks(n)
	if len(bases) > 1 && taken < n { // the kernel cannot pass over the rest of a run
		taken = 0
	}
	if taken > 0 {
		runsKernel(&dst[0], unsafe.SliceData(codes), taken, width, &bases[0], len(bases), each, unsafe.SliceData(ahead))
	}
	for run := 0; run < len(bases) && taken < n; run++ {
		for i, base := run*n+taken, bases[run]; i < (run+1)*n; i++ {
			dst[i] += base
			if width > 0 {
				dst[i] += int32(Code(codes, width, i)) * each
			}
		}
	}
}

// Drain sets dst to each of v times a factor, plus its counterpart in onto unless that is nil. It leaves v all 0.
// The products and sums must be exact.
func Drain(dst, onto []float64, v []int32, factor float64) {
	v = v[:len(dst)]
	if onto != nil {
		onto = onto[:len(dst)]
	}
	i := blocks(len(dst))
	if i > 0 {
		drainKernel(&dst[0], unsafe.SliceData(onto), &v[0], i, factor)
	}
	for ; i < len(dst); i++ {
		level := float64(v[i]) * factor
		if onto != nil {
			level += onto[i]
		}
		dst[i], v[i] = level, 0
	}
}

// DrainSteps sets dst to each of onto, plus a factor times all the steps up to its own. Where those add up to 0, even an
// infinite factor adds nothing. There is one step more than there are sums, and all are 0 afterwards.
func DrainSteps(dst, onto []float64, steps []int32, factor float64) {
	onto, steps = onto[:len(dst)], steps[:len(dst)+1]
	var sum int32
	i := blocks(len(dst))
	if i > 0 {
		sum = drainStepsKernel(&dst[0], &onto[0], &steps[0], i, factor)
	}
	for ; i < len(dst); i++ {
		sum += steps[i]
		dst[i], steps[i] = onto[i], 0
		if sum != 0 {
			dst[i] += float64(sum) * factor
		}
	}
	steps[len(dst)] = 0
}

// AddNarrow adds some levels times a factor, in units of some place, and leaves them 0. None is larger than size.
func (s *Sums) AddNarrow(levels []int32, size, factor float64, places int) {
	scale, ok := s.Room(size*factor, places)
	if ok {
		Drain(s.Units, s.Units, levels, factor*scale)
		return
	}
	for i, level := range levels {
		s.AddProduct(i, int64(level), int64(factor), places)
	}
	clear(levels)
}

// RaiseNarrowSteps is [Sums.RaiseSteps] for steps of 32 bits.
func (s *Sums) RaiseNarrowSteps(steps []int32, size, factor float64, places int) {
	scale, ok := 1.0, true
	if !math.IsInf(factor, 0) {
		scale, ok = s.Room(size*factor, places)
	}
	if ok {
		DrainSteps(s.Units, s.Units, steps, factor*scale)
		return
	}
	for i := range s.Units {
		steps[i+1] += steps[i]
	}
	steps[len(s.Units)] = 0
	s.AddNarrow(steps[:len(s.Units)], size, factor, places)
}

// Climb sets dst to each of onto plus all the steps up to its own. With a mark other than 0, it is instead the mark where those
// do not add up to 0. There is one step more than there are sums, and all are 0 afterwards.
func Climb(dst, onto, steps []int32, mark int32) {
	onto, steps = onto[:len(dst)], steps[:len(dst)+1]
	var sum int32
	i := blocks(len(dst))
	if i > 0 {
		sum = narrowClimbKernel(&dst[0], &onto[0], &steps[0], i, mark)
	}
	for ; i < len(dst); i++ {
		sum += steps[i]
		dst[i], steps[i] = onto[i]+sum, 0
		if mark != 0 && sum != 0 {
			dst[i] = mark
		}
	}
	steps[len(dst)] = 0
}

// Peak returns the greatest of one or more levels, or else the least.
func Peak(levels []int32, least bool) int32 {
	switch {
	case blocks(len(levels)) > 0:
		return peakKernel(&levels[0], len(levels), least)
	case least:
		return slices.Min(levels)
	}
	return slices.Max(levels)
}

// Stepping is some consecutive runs of slots, and the pieces of each. See [Cutting] for their bits.
type Stepping struct {
	// Run i has the pieces from Ends[i] to Ends[i+1]-1, and so many slots.
	Ends  []uint32
	Slots int
	// Kinds has a bit for each kind that counts, and Weights what such a piece counts, by its rank.
	Kinds   uint16
	Weights []int32
}

// StepPieces adds the weight of each piece to the step of its first slot, and takes it from that after its last. No piece
// may reach beyond its run, or have a rank without a weight.
func StepPieces[P ~uint32](steps []int32, pieces []P, s *Stepping) {
	runs := len(s.Ends) - 1
	steps, pieces = steps[:runs*s.Slots+1<<10], pieces[:s.Ends[runs]]
	if accelerated && len(pieces) > 0 {
		stepsKernel(&steps[0], (*uint32)(unsafe.Pointer(&pieces[0])), &s.Ends[0], runs, s.Slots, uint32(s.Kinds)*0x10001, &s.Weights[0])
		return
	}
	for run := range runs {
		for _, p := range pieces[s.Ends[run]:s.Ends[run+1]] {
			step := s.Weights[p>>24] * int32(s.Kinds>>(p>>20&15)&1)
			steps[run*s.Slots+int(p&1023)] += step
			steps[run*s.Slots+int(p>>10&1023)] -= step
		}
	}
}
