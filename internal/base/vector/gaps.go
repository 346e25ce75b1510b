package vector

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/model"
)

// AppendWithin appends the parts of some trains' gaps that lie in a window of under 2³⁰ slots, counted from its beginning.
// Each gap ends after that. The trains lose those that end within the window. Dst needs room for a [Block] more than it gets.
func AppendWithin(dst []Span, trains []model.Train, window model.Span) []Span {
	if accelerated && len(trains) > 0 {
		return dst[:len(dst)+withinKernel(&dst[:len(dst)+Block][len(dst)], &trains[0], len(trains), window.From, window.Length())]
	}
	for i := range trains {
		t := &trains[i]
		for ; len(t.Gaps) > 0 && t.Slot+t.Gaps[0].From() < window.To; t.Gaps = t.Gaps[1:] {
			from, to := t.Slot+t.Gaps[0].From()-window.From, t.Slot+t.Gaps[0].To()-window.From
			dst = append(dst, Span{int32(max(from, 0)), int32(min(to, window.Length()))})
			if to > window.Length() {
				break
			}
		}
	}
	return dst
}

// climb adds to dst the running sums of some steps, times a factor unless they are 0. It clears the steps, which are one more.
func climb(dst, steps []float64, factor float64) {
	whole, sum := blocks(len(dst)), 0.0
	if whole > 0 {
		sum = climbKernel(&dst[0], &steps[0], whole, factor)
	}
	for i := whole; i < len(dst); i++ {
		if sum += steps[i]; sum != 0 {
			dst[i] += sum * factor
		}
	}
	clear(steps[whole : len(dst)+1])
}

// GapBins counts the slots that gaps have before each of some even edges, with no search for those that cross one.
// Those slots are an edge's distances from all earlier beginnings of gaps, less those from all earlier ends. So each
// beginning and each end is only added to the bin of the next edge.
type GapBins struct {
	// The bin of a slot is (slot × scale + offset) >> shift. It lies between those that near gives.
	scale, offset uint64
	shift         uint
	near          nearBins
	// bins has the sum of the beginnings less that of the ends, above openBits for their number less that of the ends.
	bins []Edge

	// So many gaps wait. The term of one is its length, above openBits for its bin. If that is not sure, it is just the highest bit.
	waiting        int
	terms          [waitingRoom]uint32
	firsts, afters [waitingRoom]int32
}

// nearBins has a scale, and offsets that allow for its rounding.
type nearBins struct{ scale, low, high float32 }

// mostWaiting gaps stay in a core's first cache.
const openBits, mostWaiting, waitingRoom = 16, 512, mostWaiting + Block

// Reset empties the bins, if it can serve so many edges among so many slots of a period. The first edge lies some time into slot 0.
func (b *GapBins) Reset(edges int, slots, period, first, step int64) (ok bool) {
	b.shift = uint(63 - bits.Len(uint(edges)))
	if step < period || edges > 1<<openBits || slots+1 >= min(1<<b.shift/step, 1<<30) {
		return false
	}
	inSteps := func(time int64) uint64 { // rounded up, but by so little that all slots together gain under one unit of time
		quotient, _ := bits.Div64(uint64(time)>>(64-b.shift), uint64(time)<<b.shift, uint64(step))
		return quotient + 1
	}
	offset, slack := float64(step-1-first)/float64(step), float64(edges)*0x1p-21
	b.scale, b.offset = inSteps(period), inSteps(step-1-first)
	b.near = nearBins{float32(float64(period) / float64(step)), float32(offset - slack), float32(offset + slack)}
	b.bins, b.waiting = append(b.bins[:0], make([]Edge, edges)...), 0
	return true
}

// Add adds gaps that are counted from some slot, and lie between the first edge and the last. Under 2¹⁶ may overlap.
func (b *GapBins) Add(gaps []model.Gap, slot int64) {
	for accelerated && len(gaps) > 0 {
		n := min(len(gaps), mostWaiting-b.waiting)
		termsKernel(b, &gaps[0], n, slot)
		gaps, b.waiting = gaps[n:], b.waiting+n
		if b.waiting == mostWaiting {
			b.flush()
		}
	}
	for _, g := range gaps {
		b.add(slot+g.From(), slot+g.To())
	}
}

func (b *GapBins) add(from, to int64) {
	b.bins[(uint64(from)*b.scale+b.offset)>>(b.shift%64)] += Edge(from<<openBits + 1)
	b.bins[(uint64(to)*b.scale+b.offset)>>(b.shift%64)] -= Edge(to<<openBits + 1)
}

func (b *GapBins) flush() {
	var unsure [mostWaiting / 64]uint64
	clear(b.terms[b.waiting:][:Block])
	binsKernel(&b.bins[0], &b.terms[0], b.waiting, &unsure[0])
	for k, some := range unsure {
		for ; some != 0; some &= some - 1 {
			i := 64*k + bits.TrailingZeros64(some)
			b.add(int64(b.firsts[i]), int64(b.afters[i]))
		}
	}
	b.waiting = 0
}

// Edge is what gaps have up to the slot of an edge.
type Edge int64

// Open returns how many cover that slot.
func (e Edge) Open() int64 { return int64(e) & (1<<openBits - 1) }

// Before returns their slots before it.
func (e Edge) Before(slot int64) int64 { return e.Open()*slot - int64(e)>>openBits }

// Finish returns the edges, which last until Reset.
func (b *GapBins) Finish() []Edge {
	if b.waiting > 0 {
		b.flush()
	}
	var sum Edge
	for i, bin := range b.bins {
		sum += bin
		b.bins[i] = sum
	}
	return b.bins
}
