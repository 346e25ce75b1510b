package tile

import (
	"math/bits"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Sieve wants only the furthest values of each share, and not their times.
type Sieve interface {
	// Drops tells whether it can do without so many readings, given the furthest of them. If so, it has counted them.
	Drops(share int16, furthest float64, readings int64) bool
	// Take takes some values, which last until it returns.
	Take(share int16, values []float64)
}

type sifting struct {
	sheet  groupSheet
	block  total
	values [tileRows]float64
	bases  [Lanes]int64
	// kept has the rows of each block in which some lanes were not dropped, and lanes has those.
	kept  []stretch
	lanes []uint64
}

var siftings = sync.Pool{New: func() any { return new(sifting) }}

// Sift gives a sieve the readings of a group of rows, in the rows that overlap a span. Furthest is Min or Max.
// A lane's share may be -1, for none.
func Sift(g *dayfile.Group, shares []int16, span model.Span, furthest Stat, to Sieve) error {
	w := siftings.Get().(*sifting)
	defer siftings.Put(w)
	s := &w.sheet
	if err := s.open(g); err != nil {
		return err
	}
	lanes, rows := lanesOf(shares), s.rowsIn(span)
	if rows.from == rows.to {
		return nil
	}
	s.wantFigures(furthest, &lanes)
	if err := s.fetch(); err != nil {
		return err
	}
	for page := range lanes.pages() {
		s.turn(page)
		s.page.Bases.Unpack(w.bases[:s.page.Lanes], 0)
		w.dropBlocks(lanes[page], pageOf(shares, page), rows, furthest, to)
		var own Set
		own[page], s.wanted = lanes[page], s.wanted[:0]
		s.wantRows(w.kept, &own)
		s.check(s.fetch())
		for i := 0; i < len(w.kept) && s.err == nil; i++ {
			w.give(w.lanes[i], pageOf(shares, page), w.kept[i], to)
		}
		if s.err != nil {
			return s.err
		}
	}
	return nil
}

// dropBlocks offers each whole block of some lanes to be dropped, and keeps the rest.
func (w *sifting) dropBlocks(lanes uint64, shares []int16, rows stretch, furthest Stat, to Sieve) {
	s, t := &w.sheet, &w.block
	w.kept, w.lanes = w.kept[:0], w.lanes[:0]
	for block := rows.from / s.blockRows; block*s.blockRows < rows.to; block++ {
		all := stretch{block * s.blockRows, min((block+1)*s.blockRows, s.rows)}
		in := stretch{max(all.from, rows.from), min(all.to, rows.to)}
		t.Tally = vector.Tally{}
		s.addBlocks(t, furthest, stretch{block, block + 1})
		left := lanes & vector.Above(&t.Count, 0)
		for lane := range eachLane(left) {
			if in == all && to.Drops(shares[lane], s.value(w.bases[lane], t.Figure[lane]), int64(t.Count[lane])) {
				left &^= 1 << lane
			}
		}
		if left != 0 {
			w.kept, w.lanes = append(w.kept, in), append(w.lanes, left)
		}
	}
}

func (w *sifting) give(lanes uint64, shares []int16, rows stretch, to Sieve) {
	s := &w.sheet
	for r := rows.from; r < rows.to && s.err == nil; r = s.decoded.to {
		s.heights(r, rows)
		from, end := r-s.origin, min(rows.to, s.decoded.to)-s.origin
		wanted := uint64(1)<<end - uint64(1)<<from
		for lane := range eachLane(lanes) {
			scale := vector.Scale{Base: float64(w.bases[lane] * s.factor), Unit: float64(s.factor), Divisor: exact.Power(s.places)}
			present, values := vector.LaneValues(&w.values, &s.room, lane, scale)&wanted, w.values[from:end]
			if present != wanted {
				for values = values[:0]; present != 0; present &= present - 1 {
					values = append(values, w.values[bits.TrailingZeros64(present)])
				}
			}
			to.Take(shares[lane], values)
		}
	}
}
