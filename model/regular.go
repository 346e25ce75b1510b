package model

import "encoding/binary"

// Most of a source's history is regular: each slot has a stored reading, or lies in a gap that has a reading for
// each of its slots. There the stored readings alone tell what is missing, and a scan need not visit the holes.
//
// An anchor's drift is its time, less a period for each reading that its epoch had taken. It stays the same
// through a regular stretch, and rises with a pause, a tail, and a gap with fewer readings than slots.

func (h *Hole) driftAtFrom(period int64) int64 { return h.From - h.Before*period }
func (h *Hole) driftAtTo(period int64) int64   { return h.To - (h.Before+h.Count)*period }

// regularity describes the end of some holes.
type regularity struct {
	drift int64 // at the end of the last
	since int64 // the earliest edge of a hole that has that drift
}

// follow takes in later holes, which begin at some time.
func (s *regularity) follow(later regularity, from int64) {
	if later.since > from || later.drift != s.drift {
		*s = later
	}
}

func (h *Hole) regularity(period int64) regularity {
	if drift := h.driftAtTo(period); drift != h.driftAtFrom(period) {
		return regularity{drift, h.To}
	}
	return regularity{h.driftAtFrom(period), h.From}
}

// driftWalk goes from anchor to anchor, and notes the stretches of a window in which the drift changes.
type driftWalk struct {
	window    Span
	period    int64
	at, drift int64
	least     int64 // of the drifts of regular stretches in the window
	spans     []Span
}

func (w *driftWalk) anchor(at, drift int64) {
	switch in := w.window.Intersect(Span{w.at, at}); {
	case in.Empty():
	case drift == w.drift:
		w.least = min(w.least, drift)
	default:
		w.spans = append(w.spans, in)
	}
	w.at, w.drift = at, drift
}

func (w *driftWalk) forest(f forest) {
	for i := f.at(w.window.From); i < len(f) && w.at < w.window.To; i++ {
		switch n := &f[i]; {
		case n.since <= max(n.from, w.window.From) || n.to <= w.window.From:
			w.anchor(n.since, n.drift)
			w.anchor(n.to, n.drift)
		case n.children != nil:
			w.forest(n.children)
		default:
			w.leaf(n.packed)
		}
	}
}

func (w *driftWalk) leaf(b []byte) {
	var h Hole
	for len(b) >= 4 && w.at < w.window.To {
		b = h.unpackNext(b, w.period)
		w.anchor(h.From, h.driftAtFrom(w.period))
		w.anchor(h.To, h.driftAtTo(w.period))
		var slots int64 // of the plain gaps that follow, with the runs before them
		for ; len(b) >= 4 && binary.LittleEndian.Uint32(b) != 0; b = b[4:] {
			word := int64(binary.LittleEndian.Uint32(b))
			slots += word>>lengthBits + word&(1<<lengthBits-1)
		}
		h.To += slots * w.period
		w.anchor(h.To, w.drift)
	}
}

// Irregular appends spans that cover all of a window that is not regular, in the order of their beginnings.
// They may overlap, and cover more. Life is the source's start and end.
func (t *Timeline) Irregular(dst []Span, life, window Span) []Span {
	alive := window.Intersect(life)
	if alive.Empty() || len(t.closed) == 0 {
		return append(dst, window)
	}
	t.mustHave(alive)
	first := len(dst)
	w := driftWalk{window: alive, period: t.period, at: alive.From, drift: -Forever, least: Forever}
	w.spans = append(dst, Span{window.From, alive.From})
	w.forest(t.closed)
	w.anchor(t.from, t.from-t.before*t.period)
	if w.least < life.From { // a gap that began in an earlier term counts as a tail
		if h := t.After(life.From); h.From < life.From {
			w.spans[first].To = min(max(h.To, alive.From), window.To)
		}
	}
	return append(w.spans, Span{max(min(t.from, alive.To), alive.From), window.To})
}
