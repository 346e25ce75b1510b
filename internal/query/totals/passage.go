package totals

import "unsafe"

// With AVX-512, one kernel does all that [adder.add] does for the sums of a day, in the hours that have one edge, if the cast is simple.
// journal/wide-questions-again.md has what that gains.

// passage is what the kernel needs besides a record. The kernel knows its fields, and those of [sums], by their offsets.
type passage struct {
	at     *edgeSums // the first
	passed *sums
	each   int64
	// marks has the ranks whose readings surely lie before each edge in its row, which are so many.
	marks Lanes
	early int64
	// lanes is what a slot adds to [tallies.dark], and halves has a bit for each half of a word of [sums] that counts pieces.
	lanes  pair
	halves uint16
	values bool
	// Memory is meanwhile asked for so many lines of each of these at each stop.
	nextPieces            uintptr
	nextCodes             uintptr
	pieceLines, codeLines int
}

// mostPassedClasses is how many classes the kernel tells apart.
const mostPassedClasses = 32

// pass adds a record at the first of some stops, as far as the kernel can. It returns the others.
func (a *adder) pass(r, next *record, stops []stop, each int64) (left []stop) {
	taken := 0
	for taken < len(stops) && stops[taken].next == nil {
		taken++
	}
	if taken == 0 || !hasPassKernel || !r.simple || len(r.classUppers) > mostPassedClasses {
		return stops
	}
	stops, left = stops[:taken], stops[taken:]
	const countedHalves, firstUnbounded = 0b11111 << 10, 8
	below, above := halves(r.simplyUnbounded())
	p := passage{at: &a.at[0], passed: &a.passed, each: each, lanes: a.part.lanesIn(r) * second, values: a.values}
	p.halves = uint16(countedHalves | (below|above<<1)<<firstUnbounded)
	lines := func(bytes int) int { return (bytes + 64*len(stops) - 1) / (64 * len(stops)) }
	if next != nil && len(next.pieces) > 0 {
		p.nextPieces, p.pieceLines = uintptr(unsafe.Pointer(&next.pieces[0])), lines(sizeOf[piece]()*len(next.pieces))
	}
	if next != nil && len(next.codes) > 0 && a.values && a.part.takesWhole() {
		p.nextCodes, p.codeLines = uintptr(unsafe.Pointer(&next.codes[0])), lines(len(next.codes))
	}
	for rest := stops; len(rest) > 0; {
		// Edges that lie alike in their rows go together.
		e, n := &a.edges[rest[0].first], 1
		for n < len(rest) && a.edges[rest[n].first].inRow == e.inRow {
			n++
		}
		p.marks, p.early = Lanes{}, 0
		if e.inRow != 0 {
			sets := a.setsAt(r, e)
			p.marks, p.early = sets.surely, sets.early
			for i := 0; i < n && sets.inDoubt; i++ {
				a.noteDoubtsAt(r, &rest[i], sets.doubted)
			}
		}
		passKernel(&p, r, r.cast, &rest[0], n)
		rest = rest[n:]
	}
	for i := 0; i < len(stops) && a.values && len(r.held) > 0; i++ {
		if stops[i].inner {
			a.addHeld(r, &stops[i], each)
		}
	}
	return left
}
