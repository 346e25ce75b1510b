package model

import (
	"encoding/binary"
	"slices"
)

// Inner holes are stored as the leaves that they would be in a tree, so most come back by a copy.

// AppendLeaves packs some holes, which are in time order and end before Forever.
func AppendLeaves(dst []byte, holes []Hole, period int64) []byte {
	for _, n := range appendLeaves(nil, holes, period, true) {
		for _, v := range [...]int64{int64(len(n.packed)), int64(len(n.Gaps)), n.Slot, n.Slot - n.epoch/period, n.before(period)} {
			dst = binary.AppendVarint(dst, v)
		}
		dst = append(binary.LittleEndian.AppendUint64(dst, n.digest), n.packed...)
		for _, g := range n.Gaps {
			dst = binary.LittleEndian.AppendUint32(dst, uint32(g))
		}
	}
	return dst
}

// leafUnpacker is the memory for the gaps of some packed leaves.
type leafUnpacker struct{ room []Gap }

func newLeafUnpacker(pieces ...[]byte) leafUnpacker {
	size := 0
	for _, packed := range pieces {
		size += len(packed)
	}
	return leafUnpacker{make([]Gap, size/4)}
}

// unpack appends what AppendLeaves has packed. Other bytes fail, or give meaningless holes.
func (u *leafUnpacker) unpack(dst forest, b []byte, period int64) (_ forest, ok bool) {
	for ok = len(b) > 0; len(b) > 0; {
		var v [5]int64
		b = varints(b, &v)
		packed, gaps, slot := v[0], v[1], v[2]
		if min(packed, gaps) != 0 || max(packed, gaps) == 0 || gaps > MostGaps || packed > int64(len(b))-8-4*gaps {
			return nil, false
		}
		digest, body := binary.LittleEndian.Uint64(b), b[8:][:packed+4*gaps]
		b = b[8+len(body):]
		if packed > 0 {
			var room [leafHoles]Hole
			holes := UnpackHoles(room[:0], body, period, -1, Forever)
			if len(holes) == 0 {
				return nil, false
			}
			dst = append(dst, newLeaf(holes, period))
			continue
		}
		dst = append(dst, holeTree{})
		n := &dst[len(dst)-1]
		n.Slot, n.epoch, n.drift, n.digest = slot, (slot-v[3])*period, (slot-v[4])*period, digest
		n.Gaps, u.room = u.room[:gaps:gaps], u.room[gaps:]
		n.inGaps = unpackGaps(n.Gaps, body)
		n.measure(period)
	}
	return dst, ok
}

func unpackGaps(dst []Gap, b []byte) (hidden int64) {
	for i := 0; i < len(dst) && len(b) >= 4; i, b = i+1, b[4:] {
		g := Gap(binary.LittleEndian.Uint32(b))
		dst[i], hidden = g, hidden+g.Length()
	}
	return hidden
}

// UnpackLeaves appends the holes that AppendLeaves has packed.
func UnpackLeaves(dst []Hole, b []byte, period int64) (_ []Hole, ok bool) {
	var room [4]holeTree
	u := newLeafUnpacker(b)
	leaves, ok := u.unpack(room[:0], b, period)
	return leaves.stretch(dst, -1, Forever, period), ok
}

// Insert gives the timeline the inner holes of some pieces, each as AppendLeaves has packed them, in time order. Of a piece's
// holes it may have the last already. It returns the digest of those that it lacked.
func (t *Timeline) Insert(pieces [][]byte) (digest uint64, ok bool) {
	own, u := t.closed.leaves(nil), newLeafUnpacker(pieces...)
	all := make(forest, 0, len(own)+2*len(pieces)+1)
	var piece forest
	var loose []Hole // from leaves of its own that a piece cuts
	for _, packed := range pieces {
		piece, ok = u.unpack(piece[:0], packed, t.period)
		if !ok {
			return 0, false
		}
		for ; len(own) > 0 && own[0].from <= piece.end(); own = own[1:] {
			if len(loose) == 0 && own[0].to < piece[0].from {
				all = append(all, own[0])
			} else {
				loose = own[0].stretch(loose, -1, Forever, t.period)
			}
		}
		if len(loose) > 0 && loose[0].To <= piece.end() {
			if i := slices.Index(loose, piece[len(piece)-1].last(t.period)); i >= 0 {
				digest -= loose[i].Digest()
				loose = slices.Delete(loose, i, i+1)
			}
			before := 0
			for before < len(loose) && loose[before].To <= piece[0].from {
				before++
			}
			all, loose = appendLeaves(all, loose[:before], t.period, false), loose[before:]
		}
		for i := range piece {
			digest += piece[i].digest
		}
		all = append(all, piece...)
	}
	all = append(appendLeaves(all, loose, t.period, false), own...)
	for len(all) > fanout {
		all = appendBranches(nil, all)
	}
	t.closed = all
	return digest, true
}

// leaves appends all that the trees have.
func (f forest) leaves(dst forest) forest {
	if len(f) == 0 || f[0].children == nil {
		return append(dst, f...)
	}
	for i := range f {
		dst = f[i].children.leaves(dst)
	}
	return dst
}

// last returns a leaf's last hole.
func (n *holeTree) last(period int64) (h Hole) {
	if n.Gaps != nil {
		return n.gap(len(n.Gaps)-1, period)
	}
	for b := n.packed; len(b) > 0; {
		b = h.unpackNext(b, period)
	}
	return h
}
