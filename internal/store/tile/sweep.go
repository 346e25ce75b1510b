package tile

import "github.com/lacuna-archive/lacuna/internal/base/vector"

// Most pages are narrow, and most questions need no row twice. Their rows are tallied as they are decoded, and never stored.

// sweep is [walk.cross] for such a leg. It leaves a leg alone that would have to go back across several cuts.
func (w *walk) sweep(to sink, l *leg) bool {
	s, c := w.narrowSheet, l.cuts.from
	if l.rows.from >= l.rows.to {
		return false
	}
	if s.head.HasCheckpoint(s.head.TileOf(l.rows.from)) {
		w.sweepForwards(to, l)
		return true
	}
	if l.cuts.to > c+1 || l.rows.to != min(l.blocks.to*w.blockRows, w.rows) {
		return false
	}
	var rest *vector.Tally
	if l.rest == firstBucket {
		w.open.used, rest = true, &w.open.Tally
		s.addBlocks(w.open, w.stat, l.blocks)
	}
	w.spare.used = true
	for tile, first := s.head.TileOf(l.rows.to-1), w.wanted; ; tile, first = tile-1, 0 {
		origin, rows := s.enter(tile, first != 0, true)
		if s.err != nil {
			break
		}
		row := l.rows.from - origin
		s.tile.Lay(max(row, -1), rows-1)
		if row >= -1 {
			w.splitAt(to, c, s.sweep.To(&s.tile, row, first, w.wanted&^w.cuts[c].early, &w.spare.Tally, rest))
			break
		}
		s.sweep.To(&s.tile, -1, first, w.wanted, &w.spare.Tally, rest)
	}
	w.close(to, w.open, c)
	w.open, w.spare = w.spare, w.open
	return true
}

func (w *walk) sweepForwards(to sink, l *leg) {
	s, c := w.narrowSheet, l.cuts.from
	rest := w.setAside(l)
	// What lies before the leg's rows goes nowhere.
	tally, from := &w.open.Tally, rest
	if l.rest == firstBucket || l.rows.from > l.blocks.from*w.blockRows {
		tally, from = &w.probe.Tally, nil
	}
	for tile, begins := s.head.TileOf(l.rows.from), true; ; tile, begins = tile+1, false {
		origin, rows := s.enter(tile, begins, false)
		if s.err != nil {
			break
		}
		end := min(rows, l.rows.to-origin)
		s.tile.Lay(-1, end-1)
		var late uint64 // the lanes of the row in hand that are yet to be taken
		for ; c < l.cuts.to && w.cuts[c].row < origin+end; c++ {
			early := w.cuts[c].early
			w.open.used = w.open.used || tally == &w.open.Tally
			w.splitAt(to, c, s.sweep.To(&s.tile, w.cuts[c].row-origin, late, early, tally, from))
			w.close(to, w.open, c)
			tally, from, late = &w.open.Tally, rest, w.wanted&^early
		}
		ends := origin+end == l.rows.to
		if !ends || c < l.cuts.to || l.rest != lastBucket {
			w.open.used = true
			s.sweep.To(&s.tile, end-1, late, w.wanted, tally, from)
		}
		if ends {
			break
		}
	}
	for ; c < l.cuts.to; c++ {
		w.close(to, w.open, c)
	}
	w.takeBack(to, l)
}

// enter reads a tile for the sweep, which is at its end if it goes back, and otherwise before it. One that begins takes the checkpoint there.
func (s *groupSheet) enter(tile int, begins, back bool) (origin, rows int) {
	origin, rows = s.head.RowsOf(tile)
	at := tile
	s.sweep.Row = -1
	if back {
		s.sweep.Row, at = rows-1, tile+1
	}
	if !begins {
		s.check(s.group.Tile(&s.tile, s.index, tile))
	} else if packed, err := s.group.TileAndCheckpoint(&s.tile, s.index, tile, at); s.check(err) {
		s.unpack(&s.room[0], packed)
		vector.ToNarrow(&s.sweep.Heights, &s.room[0])
	}
	return origin, rows
}
