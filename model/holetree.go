package model

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
)

// fanout is the most holes in a leaf, and the most children of any other node.
const fanout = 32

// holeTree is an immutable B-tree of holes. A change copies one path, so it costs the same wherever
// it lands, and old roots stay valid. Leaves are packed, at about three bytes a gap.
type holeTree struct {
	from, to int64  // of the first and the last hole
	total    Counts // for a window that covers every hole
	digest   uint64
	packed   []byte
	children []*holeTree
}

func (h Hole) digest() uint64 {
	sum := uint64(0x9e3779b97f4a7c15)
	for _, v := range [...]int64{h.Epoch, h.From, h.To, h.Before, h.Count} {
		hi, lo := bits.Mul64(sum^uint64(v)^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
		sum = hi ^ lo
	}
	return sum
}

// AppendHoles packs holes that are in time order and end before Forever. A gap that fills its slots
// and follows an unbroken run takes two numbers: the slots before it and the slots in it.
func AppendHoles(dst []byte, holes []Hole, period int64) []byte {
	var prev Hole
	for _, h := range holes {
		skip, slots := (h.From-prev.To)/period, (h.To-h.From)/period
		dst = binary.AppendUvarint(dst, uint64(skip))
		if h.Epoch == prev.Epoch && h.Count == slots && h.Before == prev.Before+prev.Count+skip {
			dst = binary.AppendUvarint(dst, uint64(slots)<<1)
		} else {
			dst = binary.AppendUvarint(dst, uint64(slots)<<1|1)
			dst = binary.AppendUvarint(dst, uint64(h.Epoch-prev.Epoch))
			dst = binary.AppendUvarint(dst, uint64(h.Before))
			dst = binary.AppendUvarint(dst, uint64(h.Count))
		}
		prev = h
	}
	return dst
}

// UnpackHoles appends the holes that AppendHoles packed, up to the first that begins after limit.
// Other bytes give meaningless holes.
func UnpackHoles(dst []Hole, b []byte, period, limit int64) []Hole {
	var h Hole
	at := 0
	next := func() (v int64) {
		for shift := 0; at < len(b); shift += 7 {
			c := b[at]
			at++
			v |= int64(c&0x7f) << (shift & 63)
			if c < 0x80 {
				break
			}
		}
		return v
	}
	for at < len(b) {
		skip := next()
		if h.From = h.To + skip*period; h.From > limit {
			break
		}
		slots := next()
		h.To = h.From + slots>>1*period
		if slots&1 == 0 {
			h.Before, h.Count = h.Before+h.Count+skip, slots>>1
		} else {
			h.Epoch += next()
			h.Before = next()
			h.Count = next()
		}
		dst = append(dst, h)
	}
	return dst
}

func newLeaf(holes []Hole, period int64) *holeTree {
	var room [8 * fanout]byte
	last := holes[len(holes)-1]
	n := &holeTree{from: holes[0].From, to: last.To}
	n.packed = slices.Clone(AppendHoles(room[:0], holes, period))
	for _, h := range holes {
		n.total.Add(h.Counts(period, h.Span()))
		n.digest += h.digest()
	}
	return n
}

func newBranch(children []*holeTree) *holeTree {
	last := children[len(children)-1]
	n := &holeTree{from: children[0].from, to: last.to, children: children}
	for _, c := range children {
		n.total.Add(c.total)
		n.digest += c.digest
	}
	return n
}

// share returns the size of the next node when n items remain to be spread evenly.
func share(n int) int { return n / ((n + fanout - 1) / fanout) }

func branches(nodes []*holeTree) (parents []*holeTree) {
	for len(nodes) > 0 {
		n := share(len(nodes))
		parents, nodes = append(parents, newBranch(nodes[:n:n])), nodes[n:]
	}
	return parents
}

// replace returns a tree that has other holes in place of h, which must not be empty. If h is the
// endless tail, they go at the end.
func (n *holeTree) replace(h Hole, with []Hole, period int64) *holeTree {
	if n == nil {
		n = &holeTree{}
	}
	nodes := n.splice(h, with, period)
	for len(nodes) > 1 {
		nodes = branches(nodes)
	}
	if len(nodes) == 0 {
		return nil
	}
	return nodes[0]
}

func (n *holeTree) splice(h Hole, with []Hole, period int64) (nodes []*holeTree) {
	if n.children != nil {
		i := sort.Search(len(n.children)-1, func(i int) bool { return n.children[i].to >= h.To })
		return branches(slices.Concat(n.children[:i], n.children[i].splice(h, with, period), n.children[i+1:]))
	}
	var room [fanout + 3]Hole
	holes := UnpackHoles(room[:0], n.packed, period, Forever)
	if i := slices.Index(holes, h); i >= 0 {
		holes = slices.Replace(holes, i, i+1, with...)
	} else {
		holes = append(holes, with...)
	}
	for len(holes) > 0 {
		size := share(len(holes))
		nodes, holes = append(nodes, newLeaf(holes[:size], period)), holes[size:]
	}
	return nodes
}

// endingAfter returns the children that end after t.
func (n *holeTree) endingAfter(t int64) []*holeTree {
	return n.children[sort.Search(len(n.children), func(i int) bool { return n.children[i].to > t }):]
}

// after returns the first hole that ends after t. There must be one.
func (n *holeTree) after(t, period int64) Hole {
	for n.children != nil {
		n = n.endingAfter(t)[0]
	}
	var room [fanout]Hole
	holes := UnpackHoles(room[:0], n.packed, period, Forever)
	return holes[slices.IndexFunc(holes, func(h Hole) bool { return h.To > t })]
}

// stretch appends the holes that end after from and begin no later than to.
func (n *holeTree) stretch(dst []Hole, from, to, period int64) []Hole {
	if n == nil || n.to <= from || n.from > to {
		return dst
	}
	if n.children != nil {
		for _, c := range n.endingAfter(from) {
			dst = c.stretch(dst, from, to, period)
		}
		return dst
	}
	first := len(dst)
	dst = UnpackHoles(dst, n.packed, period, to)
	keep := first
	for keep < len(dst) && dst[keep].To <= from {
		keep++
	}
	return slices.Delete(dst, first, keep)
}

// collect appends the holes that touch a window.
func (n *holeTree) collect(dst []Hole, w Span, period int64) []Hole {
	first := len(dst)
	dst = n.stretch(dst, w.From, w.To-1, period)
	return dst[:first+len(slices.DeleteFunc(dst[first:], func(h Hole) bool { return h.From == h.To }))]
}

func (n *holeTree) count(c *Counts, w Span, period int64) {
	switch {
	case n == nil || n.to <= w.From || n.from >= w.To:
	case w.From <= n.from && n.to <= w.To:
		c.Add(n.total)
	case n.children != nil:
		for _, child := range n.endingAfter(w.From) {
			child.count(c, w, period)
		}
	default:
		var room [fanout]Hole
		for _, h := range UnpackHoles(room[:0], n.packed, period, w.To-1) {
			if h.To > w.From {
				c.Add(h.Counts(period, w))
			}
		}
	}
}

// digestTo sums the digests of the holes that end no later than t.
func (n *holeTree) digestTo(t, period int64) (sum uint64) {
	if n == nil || n.from > t {
		return 0
	}
	if n.to <= t {
		return n.digest
	}
	for _, c := range n.children {
		sum += c.digestTo(t, period)
	}
	var room [fanout]Hole
	for _, h := range UnpackHoles(room[:0], n.packed, period, t) {
		if h.To <= t {
			sum += h.digest()
		}
	}
	return sum
}
