package model

// Gap is a full gap in one word: its first slot, counted from that of a [Train], above lengthBits for its slots.
type Gap uint32

// NewGap returns one that begins before slot 2²⁰, and has under 2¹² slots.
func NewGap(from, length int64) Gap { return Gap(from<<lengthBits | length) }

// From returns the gap's first slot.
func (g Gap) From() int64 { return int64(g >> lengthBits) }

// Length returns the number of its slots.
func (g Gap) Length() int64 { return int64(g & (1<<lengthBits - 1)) }

// To returns the slot after its last.
func (g Gap) To() int64 { return g.From() + g.Length() }

// Train is full gaps in time order, with a stored reading in each slot between them. Nearly all holes lie in long ones.
// Each gap can be found and read by itself.
type Train struct {
	Slot int64
	Gaps []Gap
}

// MostGaps limits a train, since a change copies it.
const MostGaps = 256

// A train of under fewestGaps is not worth a leaf, unless it may still grow. A change unpacks gapsTogether.
const fewestGaps, gapsTogether = 12, 8

// Hidden returns the slots of all the gaps.
func (t Train) Hidden() (slots int64) {
	gaps := t.Gaps
	for ; len(gaps) >= 4; gaps = gaps[4:] {
		slots += gaps[0].Length() + gaps[1].Length() + (gaps[2].Length() + gaps[3].Length())
	}
	for _, g := range gaps {
		slots += g.Length()
	}
	return slots
}

func (t Train) cut(i, j int) Train { return Train{t.Slot, t.Gaps[i:j]} }

// Passed returns how many gaps end by a slot. The search begins at a guess.
func (t *Train) Passed(slot int64, guess int) int {
	const step = 8
	gaps, end := t.Gaps, slot-t.Slot
	last := len(gaps) - 1
	i := max(guess-step/2, 0)
	for i > 0 && gaps[min(i-1, last)].To() > end {
		i = max(i-step, 0)
	}
	for i+step <= len(gaps) && gaps[i+step-1].To() <= end {
		i += step
	}
	for half := step / 2; half > 0 && last >= 0; half /= 2 { // with no branch on the gaps, since nothing predicts them
		over := i + half - 1 - last
		i += half &^ int((end-gaps[last+over&(over>>63)].To())>>63)
	}
	return min(i, len(gaps))
}

// newTrain returns an empty one that begins with a hole's slot.
func newTrain(first *Hole, period int64) holeTree {
	return holeTree{Train: Train{Slot: first.From / period}, epoch: first.Epoch, regularity: regularity{drift: first.driftAtFrom(period)}}
}

// before returns the readings that the epoch had taken before the train's slot.
func (n *holeTree) before(period int64) int64 { return n.Slot - n.drift/period }

// fitting returns how many of some holes could be gaps of the train.
func (n *holeTree) fitting(holes []Hole, period int64) int {
	before := n.before(period)
	for i := range holes {
		h := &holes[i]
		if from := h.Before - before; h.Epoch != n.epoch || !h.Full(period) || h.Count >= 1<<lengthBits ||
			uint64(from) >= 1<<skipBits || h.From != (n.Slot+from)*period {
			return i
		}
	}
	return len(holes)
}

// appendGaps appends the gaps from i to j-1.
func (n *holeTree) appendGaps(dst []Hole, i, j int, period int64) []Hole {
	before := n.before(period)
	for _, g := range n.Gaps[i:j] {
		dst = append(dst, Hole{}) // field by field: copying a literal stalls on its fresh stores
		h := &dst[len(dst)-1]
		h.Epoch, h.From, h.To, h.Before, h.Count = n.epoch, (n.Slot+g.From())*period, (n.Slot+g.To())*period, before+g.From(), g.Length()
	}
	return dst
}

func (n *holeTree) gap(i int, period int64) Hole {
	var room [1]Hole
	return n.appendGaps(room[:0], i, i+1, period)[0]
}

// with returns the train with some holes, which fit it, in place of the gaps from i to j-1. Some gap must be left.
func (n *holeTree) with(i, j int, holes []Hole, period int64) holeTree {
	var room [gapsTogether]Hole
	t, before := *n, n.before(period)
	for _, h := range n.appendGaps(room[:0], i, j, period) {
		t.digest, t.inGaps = t.digest-h.Digest(), t.inGaps-h.Count
	}
	t.Gaps = append(make([]Gap, 0, len(n.Gaps)-(j-i)+len(holes)), n.Gaps[:i]...)
	for _, h := range holes {
		t.Gaps = append(t.Gaps, NewGap(h.Before-before, h.Count))
		t.digest, t.inGaps = t.digest+h.Digest(), t.inGaps+h.Count
	}
	t.Gaps = append(t.Gaps, n.Gaps[j:]...)
	t.measure(period)
	return t
}

// measure sets what follows from the number of a train's gaps, and from the first and the last.
func (n *holeTree) measure(period int64) {
	n.from, n.to = (n.Slot+n.Gaps[0].From())*period, (n.Slot+n.Gaps[len(n.Gaps)-1].To())*period
	n.since, n.gaps = n.from, int32(len(n.Gaps))
}

// hidden returns the slots of the gaps from i to j-1. It looks at those or at the others, whichever are fewer.
func (n *holeTree) hidden(i, j int) int64 {
	if 2*(j-i) <= len(n.Gaps) {
		return n.cut(i, j).Hidden()
	}
	return n.inGaps - n.cut(0, i).Hidden() - n.cut(j, len(n.Gaps)).Hidden()
}

// guess returns about how many gaps lie before a time, without a look at them.
func (n *holeTree) guess(t int64) int {
	return int(float64(min(max(t, n.from), n.to)-n.from) / float64(n.to-n.from) * float64(len(n.Gaps)))
}

// passed returns how many gaps end by a time.
func (n *holeTree) passed(t, period int64) int {
	switch {
	case t <= n.from:
		return 0
	case t >= n.to:
		return len(n.Gaps)
	}
	return n.Passed(t/period, n.guess(t))
}

// touching returns the gaps from first to end-1 that touch a window, and those from i to j-1 that lie in it.
func (n *holeTree) touching(w Span, period int64) (first, i, j, end int) {
	first, j = n.passed(w.From, period), n.passed(w.To, period)
	if i, end = first, j; j < len(n.Gaps) && (n.Slot+n.Gaps[j].From())*period < w.To {
		end++
	}
	if i < j && (n.Slot+n.Gaps[i].From())*period < w.From {
		i++
	}
	return first, i, j, end
}
