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
// it lands, and old roots stay valid. Children lie side by side, so a search touches little memory.
type holeTree struct {
	from, to int64 // of the first and the last hole
	regularity
	holeSums
	digest   uint64
	firstTo  int64 // where the first child ends
	packed   []byte
	children []holeTree
}

func (h Hole) digest() uint64 {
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
		n.digest += h.digest()
	}
	return n
}

func newBranch(children []holeTree) holeTree {
	n := holeTree{from: children[0].from, to: children[len(children)-1].to, firstTo: children[0].to, children: children}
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

func appendBranches(dst, nodes []holeTree) []holeTree {
	for len(nodes) > 0 {
		n := share(len(nodes), fanout)
		dst, nodes = append(dst, newBranch(slices.Clone(nodes[:n]))), nodes[n:]
	}
	return dst
}

// replace returns a tree that has other holes in place of the leaf of h, which must be the first
// hole with its end. If h is the endless tail, they go at the end.
func (n *holeTree) replace(h Hole, with []Hole, period int64) *holeTree {
	if n == nil {
		n = &holeTree{}
	}
	nodes := n.splice(make([]holeTree, 0, 1), h, with, period)
	for len(nodes) > 1 {
		nodes = appendBranches(nil, nodes)
	}
	if len(nodes) == 0 {
		return nil
	}
	return &nodes[0]
}

// splice appends the nodes that take the place of n.
func (n *holeTree) splice(dst []holeTree, h Hole, with []Hole, period int64) []holeTree {
	if n.children != nil {
		i := min(len(n.children)-len(n.endingAfter(h.To-1)), len(n.children)-1)
		children := append(make([]holeTree, 0, len(n.children)), n.children[:i]...)
		children = append(n.children[i].splice(children, h, with, period), n.children[i+1:]...)
		if len(children) > 0 && len(children) <= fanout {
			return append(dst, newBranch(children))
		}
		return appendBranches(dst, children)
	}
	holes := with
	if h.To == Forever && len(n.packed) > 0 {
		var room [leafHoles + 3]Hole
		holes = append(UnpackHoles(room[:0], n.packed, period, -1, Forever), with...)
	}
	for len(holes) > 0 {
		size := share(len(holes), leafHoles)
		if h.To == Forever {
			size = min(len(holes), leafHoles) // a tree that grows at its end keeps its leaves full
		}
		dst, holes = append(dst, newLeaf(holes[:size], period)), holes[size:]
	}
	return dst
}

// childAt returns the index of the last child that begins no later than t, or else of the first.
func (n *holeTree) childAt(t int64) int {
	i := len(n.children) - 1
	for i > 0 && n.children[i].from > t {
		i--
	}
	return i
}

// endingAfter returns the children that end after t.
func (n *holeTree) endingAfter(t int64) []holeTree {
	i := len(n.children)
	for i > 0 && n.children[i-1].to > t {
		i--
	}
	return n.children[i:]
}

// leafAfter returns the first leaf that ends after t. There must be one.
func (n *holeTree) leafAfter(t int64) *holeTree {
	for n.children != nil {
		n = &n.endingAfter(t)[0]
	}
	return n
}

// after returns the first hole that ends after t. There must be one.
func (n *holeTree) after(t, period int64) (h Hole) {
	for rest := h.unpackNext(n.leafAfter(t).packed, period); h.To <= t; {
		rest = h.unpackNext(rest, period)
	}
	return h
}

// stretch appends the holes that end after from and begin no later than to.
func (n *holeTree) stretch(dst []Hole, from, to, period int64) []Hole {
	if n == nil || n.to <= from || n.from > to {
		return dst
	}
	children := n.endingAfter(from)
	for i := 0; i < len(children) && children[i].from <= to; i++ {
		dst = children[i].stretch(dst, from, to, period)
	}
	return UnpackHoles(dst, n.packed, period, from, to)
}

// collect appends the holes that touch a window.
func (n *holeTree) collect(dst []Hole, w Span, period int64) []Hole {
	first := len(dst)
	dst = n.stretch(dst, w.From, w.To-1, period)
	for i := first; i < len(dst); i++ {
		if dst[i].From == dst[i].To { // an empty tail, which is rare
			return dst[:i+len(slices.DeleteFunc(dst[i:], func(h Hole) bool { return h.From == h.To }))]
		}
	}
	return dst
}

// digestTo sums the digests of the holes that end no later than t.
func (n *holeTree) digestTo(t, period int64) (sum uint64) {
	if n == nil || n.from > t {
		return 0
	}
	if n.to <= t {
		return n.digest
	}
	for i := range n.children {
		sum += n.children[i].digestTo(t, period)
	}
	for _, h := range UnpackHoles(nil, n.packed, period, -1, t) {
		if h.To <= t {
			sum += h.digest()
		}
	}
	return sum
}
