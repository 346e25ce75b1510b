package model

import (
	"math/bits"
	"slices"
)

// The most holes in a leaf, and the most children of any other node.
const (
	leafHoles = 48
	fanout    = 16
)

// holeTree is an immutable B-tree of holes. A change copies one path, so it costs the same wherever
// it lands, and old roots stay valid. A node has children, or is a train, or has any holes packed.
type holeTree struct {
	from, to int64 // of the first and the last hole
	Train
	epoch int64 // of a train
	regularity
	holeSums
	children forest
	packed   []byte
	digest   uint64
}

// forest is trees of one height, in time order. They lie side by side, so a search touches little memory.
type forest []holeTree

// Digest returns what the hole adds to a [Timeline.Digest].
func (h Hole) Digest() uint64 {
	sum := uint64(0x9e3779b97f4a7c15)
	for _, v := range [...]int64{h.Epoch, h.From, h.To, h.Before, h.Count} {
		hi, lo := bits.Mul64(sum^uint64(v)^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
		sum = hi ^ lo
	}
	return sum
}

func newLeaf(holes []Hole, period int64) holeTree {
	var room [8 * leafHoles]byte
	n := holeTree{from: holes[0].From, to: holes[len(holes)-1].To, packed: slices.Clone(AppendHoles(room[:0], holes, period))}
	n.regularity = holes[0].regularity(period)
	for _, h := range holes {
		n.follow(h.regularity(period), h.From)
		n.add(h.sums(period))
		n.digest += h.Digest()
	}
	return n
}

func newBranch(children forest) holeTree {
	n := holeTree{from: children[0].from, to: children.end(), children: children}
	n.regularity = children[0].regularity
	for i := range children {
		c := &children[i]
		n.follow(c.regularity, c.from)
		n.add(c.holeSums)
		n.digest += c.digest
	}
	return n
}

// share returns the size of the next node, when n items remain to be spread evenly over nodes of at most limit.
func share(n, limit int) int { return n / ((n + limit - 1) / limit) }

func appendBranches(dst, nodes forest) forest {
	for len(nodes) > 0 {
		n := share(len(nodes), fanout)
		dst, nodes = append(dst, newBranch(slices.Clone(nodes[:n]))), nodes[n:]
	}
	return dst
}

// appendLeaves appends those of some holes. A tree that grows at its end keeps its leaves full.
func appendLeaves(dst forest, holes []Hole, period int64, atEnd bool) forest {
	size := func(n, limit int) int {
		if atEnd {
			return min(n, limit)
		}
		return share(n, limit)
	}
	pack := func(n int) {
		for n > 0 {
			k := size(n, leafHoles)
			dst, holes, n = append(dst, newLeaf(holes[:k], period)), holes[k:], n-k
		}
	}
	for i := 0; i < len(holes); {
		if !holes[i].Full(period) {
			i++
			continue
		}
		train := newTrain(&holes[i], period)
		n := train.fitting(holes[i:min(i+2*MostGaps, len(holes))], period)
		if n < fewestGaps && (!atEnd || i+n < len(holes)) {
			i += max(n, 1)
			continue
		}
		pack(i)
		n = size(n, MostGaps)
		dst, holes, i = append(dst, train.with(0, 0, holes[:n], period)), holes[n:], 0
	}
	pack(len(holes))
	return dst
}

// end returns that of the last hole, or -1.
func (f forest) end() int64 {
	if len(f) == 0 {
		return -1
	}
	return f[len(f)-1].to
}

// beside appends the holes that are kept together with h, which must be the first hole with its end.
func (f forest) beside(dst []Hole, h Hole, period int64) []Hole {
	n := f.leafAfter(h.To - 1)
	if n.Gaps == nil {
		return n.stretch(dst, -1, Forever, period)
	}
	i, j := n.together(h, period)
	return n.appendGaps(dst, i, j, period)
}

func (n *holeTree) together(h Hole, period int64) (i, j int) {
	i = n.passed(h.From, period) / gapsTogether * gapsTogether
	return i, min(i+gapsTogether, len(n.Gaps))
}

// replace returns a forest that has other holes in place of those beside h. If h is the endless tail, they go at the end.
func (f forest) replace(h Hole, with []Hole, period int64) forest {
	for f = f.splice(h, with, period); len(f) > fanout; {
		f = appendBranches(nil, f)
	}
	return f
}

// splice is replace, but keeps the height.
func (f forest) splice(h Hole, with []Hole, period int64) forest {
	var room [3]holeTree
	nodes, end := room[:0], min(len(f)-len(f.endingAfter(h.To-1))+1, len(f))
	kept := end - 1
	switch {
	case len(f) > 0 && f[kept].children != nil:
		if children := f[kept].children.splice(h, with, period); len(children) > 0 && len(children) <= fanout {
			nodes = append(nodes, newBranch(children))
		} else {
			nodes = appendBranches(nodes, children)
		}
	case h.To == Forever:
		kept, nodes = f.extend(nodes, with, period)
	case f[kept].Gaps != nil:
		nodes = f[kept].spliceTrain(nodes, h, with, period)
	default:
		nodes = appendLeaves(nodes, with, period, false)
	}
	return slices.Concat(f[:kept], nodes, f[end:])
}

// extend appends the leaves that have some further holes, and take the place of all but so many.
func (f forest) extend(dst forest, with []Hole, period int64) (kept int, _ forest) {
	if kept = len(f); kept > 0 && f[kept-1].Gaps != nil {
		switch n := &f[kept-1]; {
		case len(n.Gaps)+len(with) <= MostGaps && n.fitting(with, period) == len(with):
			return kept - 1, append(dst, n.with(len(n.Gaps), len(n.Gaps), with, period))
		case len(n.Gaps) < fewestGaps:
			kept--
		}
	}
	if kept > 0 && f[kept-1].Gaps == nil {
		kept--
	}
	if kept < len(f) {
		var room [leafHoles + fewestGaps + 3]Hole
		with = append(f[kept:].stretch(room[:0], -1, Forever, period), with...)
	}
	return kept, appendLeaves(dst, with, period, true)
}

func (n *holeTree) spliceTrain(dst forest, h Hole, with []Hole, period int64) forest {
	i, j := n.together(h, period)
	if left := len(n.Gaps) - (j - i) + len(with); left > 0 && left <= MostGaps && n.fitting(with, period) == len(with) {
		return append(dst, n.with(i, j, with, period))
	}
	holes := append(n.appendGaps(make([]Hole, 0, len(n.Gaps)+len(with)), 0, i, period), with...)
	return appendLeaves(dst, n.appendGaps(holes, j, len(n.Gaps), period), period, false)
}

// at returns the index of the last tree that begins no later than t, or else of the first.
func (f forest) at(t int64) int {
	i := len(f) - 1
	for i > 0 && f[i].from > t {
		i--
	}
	return max(i, 0)
}

// endingAfter returns the trees that end after t.
func (f forest) endingAfter(t int64) forest {
	i := len(f)
	for i > 0 && f[i-1].to > t {
		i--
	}
	return f[i:]
}

// leafAfter returns the first leaf that ends after t. There must be one.
func (f forest) leafAfter(t int64) *holeTree {
	n := &f.endingAfter(t)[0]
	for n.children != nil {
		n = &n.children.endingAfter(t)[0]
	}
	return n
}

// after returns the first hole that ends after t. There must be one.
func (f forest) after(t, period int64) (h Hole) {
	n := f.leafAfter(t)
	if n.Gaps != nil {
		return n.gap(n.passed(t, period), period)
	}
	for rest := h.unpackNext(n.packed, period); h.To <= t; {
		rest = h.unpackNext(rest, period)
	}
	return h
}

// stretch appends the holes that end after from and begin no later than to. It calls itself directly: through
// a second function, the compiler would move every caller's room for dst to the heap.
func (f forest) stretch(dst []Hole, from, to, period int64) []Hole {
	f = f.endingAfter(from)
	for i := 0; i < len(f) && f[i].from <= to; i++ {
		if n := &f[i]; n.children != nil {
			dst = n.children.stretch(dst, from, to, period)
		} else {
			dst = n.stretch(dst, from, to, period)
		}
	}
	return dst
}

// stretch is that of a leaf.
func (n *holeTree) stretch(dst []Hole, from, to, period int64) []Hole {
	if n.Gaps == nil {
		return UnpackHoles(dst, n.packed, period, from, to)
	}
	first, _, _, end := n.touching(Span{from, min(to, n.to) + 1}, period)
	return n.appendGaps(dst, first, max(end, first), period)
}

// collect appends the holes that touch a window.
func (f forest) collect(dst []Hole, w Span, period int64) []Hole {
	first := len(dst)
	dst = f.stretch(dst, w.From, w.To-1, period)
	for i := first; i < len(dst); i++ {
		if dst[i].From == dst[i].To { // an empty tail, which is rare
			return dst[:i+len(slices.DeleteFunc(dst[i:], func(h Hole) bool { return h.From == h.To }))]
		}
	}
	return dst
}

// digestTo sums the digests of the holes that end no later than t.
func (f forest) digestTo(t, period int64) (sum uint64) {
	for i := 0; i < len(f) && f[i].from <= t; i++ {
		switch n := &f[i]; {
		case n.to <= t:
			sum += n.digest
		case n.children != nil:
			sum += n.children.digestTo(t, period)
		default:
			sum += n.digest - n.digestAfter(t, period)
		}
	}
	return sum
}

// digestAfter sums those of a leaf's other holes.
func (n *holeTree) digestAfter(t, period int64) (sum uint64) {
	var room [leafHoles]Hole
	for _, h := range UnpackHoles(room[:0], n.packed, period, t, Forever) {
		sum += h.Digest()
	}
	for i := n.passed(t, period); i < len(n.Gaps); i += len(room) {
		for _, h := range n.appendGaps(room[:0], i, min(i+len(room), len(n.Gaps)), period) {
			sum += h.Digest()
		}
	}
	return sum
}
