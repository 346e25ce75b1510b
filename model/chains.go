package model

// Chain is whole slots in which a source's level is that of stored readings, for any hold of at least their bridge.
//
// Its readings have one epoch and consecutive numbers, so no other reading can lie among them. Each stands until the
// next, and the last for its own slot. The levels of chains therefore add up, however the facts are cut into files.
type Chain struct {
	Span
	Last float64
}

// AppendChains cuts runs, which are in time order, into chains. The readings of one lie in consecutive rows, and their
// slots at most one and a half rows apart. Row i begins at i × width - lead; both are whole periods. The bridge is the
// longest step inside any chain, in slots, and at least 1.
func AppendChains(dst []Chain, runs []Fact, width, lead int64) (_ []Chain, bridge int64) {
	if len(runs) == 0 {
		return dst, 1
	}
	period := runs[0].Period
	longest := period
	var rowEnd int64 // of the last reading
	for i := range runs {
		run := &runs[i]
		follows := i > 0 && run.Epoch == runs[i-1].Epoch && run.Seq == runs[i-1].Seq+int64(runs[i-1].Len())
		for j := 0; j < run.Len(); j, follows = j+1, true {
			t := run.At(j)
			slot := rowEnd
			follows = follows && t >= rowEnd && t < rowEnd+width
			if width != period || !follows {
				slot = Floor(t, period)
			}
			var step int64
			if follows {
				step = slot + period - dst[len(dst)-1].To
			}
			if follows && 2*step <= 3*width {
				longest, rowEnd = max(longest, step), rowEnd+width
			} else {
				dst, rowEnd = append(dst, Chain{Span: Span{From: slot}}), Floor(t+lead, width)+width-lead
			}
			if rest := run.inStep(j, slot, width); rest > 0 {
				j, slot, rowEnd, longest = j+rest, slot+int64(rest)*width, rowEnd+int64(rest)*width, max(longest, width)
			}
			last := &dst[len(dst)-1]
			last.To, last.Last = slot+period, run.Values[j]
		}
	}
	return dst, longest / period
}

// inStep returns how many readings follow reading i of a run, which lies in some slot, each in the slot one row later.
func (f *Fact) inStep(i int, slot, width int64) int {
	if f.Times == nil && f.Step != width {
		return 0
	}
	for n, t := range f.Times[min(i+1, len(f.Times)):] {
		slot += width
		if uint64(t-slot) >= uint64(f.Period) {
			return n
		}
	}
	return f.Len() - 1 - i
}

// Bridges tells whether the source's readings stand throughout chains with a bridge.
func (s *LevelSource) Bridges(bridge int64) bool { return (bridge-1)*s.Period <= s.Reach() }

// Between is Stretches for the time outside some chains, which are in time order. The source must bridge them.
func (s *LevelSource) Between(dst []Stretch, chains []Chain, holes []Hole, a *Amendments, window Span) []Stretch {
	w := s.newSweep(dst, a, window)
	for i := range chains {
		c := &chains[i]
		holes = w.holesBefore(holes, c.From)
		w.advance(c.From)
		w.at = max(w.at, c.To)
		w.hold(c.Last, c.To)
	}
	return w.finish(holes)
}
