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

// HoleRoom is memory for holes that are unpacked. Five years of a source take 60 KB, and fresh memory costs more than they do.
type HoleRoom struct {
	gaps  []Gap
	trees forest
	// These are for one call.
	own, piece, all forest
	loose           []Hole
}

// Reset spoils the timelines that have used it, and makes it free for others.
func (r *HoleRoom) Reset() {
	clear(r.trees)
	r.gaps, r.trees = r.gaps[:0], r.trees[:0]
}

// take returns so many more items of some memory, which it replaces if that is full.
func take[S ~[]T, T any](room *S, n int) S {
	if cap(*room)-len(*room) < n {
		*room = make(S, 0, max(n, 2*cap(*room)))
	}
	from := len(*room)
	*room = (*room)[:from+n]
	return (*room)[from : from+n : from+n]
}

// unpack appends what AppendLeaves has packed. Other bytes fail, or give meaningless holes.
func (r *HoleRoom) unpack(dst forest, b []byte, period int64) (_ forest, ok bool) {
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
		n.Gaps = take(&r.gaps, int(gaps))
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

// UnpackLeaves appends the holes that AppendLeaves has packed. It resets the room.
func (r *HoleRoom) UnpackLeaves(dst []Hole, b []byte, period int64) (_ []Hole, ok bool) {
	r.Reset()
	r.piece, ok = r.unpack(r.piece[:0], b, period)
	return r.piece.stretch(dst, -1, Forever, period), ok
}

// Insert gives the timeline the inner holes of some pieces, each as AppendLeaves has packed them, in time order. Of a piece's
// holes it may have the last already. It returns the digest of those that it lacked.
func (t *Timeline) Insert(r *HoleRoom, pieces [][]byte) (digest uint64, ok bool) {
	r.own = t.closed.leaves(r.own[:0])
	own, piece, all := r.own, r.piece, r.all[:0]
	loose := r.loose[:0] // from leaves of its own that a piece cuts
	for _, packed := range pieces {
		piece, ok = r.unpack(piece[:0], packed, t.period)
		if !ok {
			return 0, false
		}
		for ; len(own) > 0 && own[0].from <= piece.end(); own = own[1:] {
			if len(loose) == 0 && own[0].to < piece[0].from {
				all = append(all, own[0])
			} else {
				r.loose = own[0].stretch(append(r.loose[:0], loose...), -1, Forever, t.period)
				loose = r.loose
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
	r.piece, r.all = piece, append(appendLeaves(all, loose, t.period, false), own...)
	t.closed = r.plant(r.all)
	return digest, true
}

// plant returns the trees that have some leaves.
func (r *HoleRoom) plant(leaves forest) forest {
	level := take(&r.trees, len(leaves))
	copy(level, leaves)
	for len(level) > fanout {
		above := take(&r.trees, (len(level)+fanout-1)/fanout)[:0]
		for children := range slices.Chunk(level, fanout) {
			above = append(above, newBranch(children))
		}
		level = above
	}
	return level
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
