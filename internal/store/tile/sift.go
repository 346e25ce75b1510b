package tile

import (
	"math"
	"math/bits"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Sieve wants only the furthest values of each share, and not their times.
type Sieve interface {
	// Bound returns the furthest value that it can do without, which may be an infinity.
	Bound(share int16) float64
	// Drop counts so many readings that are not beyond that.
	Drop(share int16, readings int64)
	// Take takes some values, which last until it returns.
	Take(share int16, values []float64)
	// TakeEqual takes so many readings of one value.
	TakeEqual(share int16, value float64, readings int64)
}

type sifting struct {
	sheet  groupSheet
	block  total
	values [tileRows]float64
	bases  [Lanes]int64
	// bounds has what each lane can do without, times the sign.
	bounds row
	sign   int32
	// kept has the rows of each block in which some lanes were not dropped, and lanes has those.
	kept  []stretch
	lanes []uint64
	// The readings of a lane with few heights are only counted by height. Counts is all 0 between pages.
	counted  uint64
	greatest row
	counts   vector.BeyondCounts
}

// A lane is counted if its heights are below [vector.FewHeights], and the group has rowsPerHeight for each.
const rowsPerHeight = 8

var siftings = sync.Pool{New: func() any { return new(sifting) }}

// Sift gives a sieve the readings of a group of rows, in the rows that overlap a span. Furthest is Min or Max.
// A lane's share may be -1, for none.
func Sift(g *dayfile.Group, shares []int16, span model.Span, furthest Stat, to Sieve) error {
	w := siftings.Get().(*sifting)
	err := w.sift(g, shares, span, furthest, to)
	if err == nil { // else it may have counts left
		siftings.Put(w)
	}
	return err
}

func (w *sifting) sift(g *dayfile.Group, shares []int16, span model.Span, furthest Stat, to Sieve) error {
	s := &w.sheet
	if err := s.open(g); err != nil {
		return err
	}
	w.sign = 1
	if furthest == Min {
		w.sign = -1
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
		s.scale(&w.bases, &w.greatest)
		w.dropBlocks(lanes[page], pageOf(shares, page), rows, furthest, to)
		var own Set
		own[page], s.wanted = lanes[page], s.wanted[:0]
		s.wantRows(w.kept, &own)
		s.check(s.fetch())
		narrow := w.findCounted()
		for i := 0; i < len(w.kept) && s.err == nil; i++ {
			if narrow {
				w.countNarrow(w.lanes[i], w.kept[i])
			} else {
				w.give(w.lanes[i], pageOf(shares, page), w.kept[i], to)
			}
		}
		w.giveCounts(pageOf(shares, page), to)
		if s.err != nil {
			return s.err
		}
	}
	return nil
}

// dropBlocks drops each whole block of some lanes that has nothing beyond their bounds, and keeps the rest.
func (w *sifting) dropBlocks(lanes uint64, shares []int16, rows stretch, furthest Stat, to Sieve) {
	s, t, sign := &w.sheet, &w.block, w.sign
	var dropped row
	bounds := &w.bounds
	for lane := range eachLane(lanes) {
		bounds[lane] = w.boundOf(lane, to.Bound(shares[lane]), sign)
	}
	w.kept, w.lanes = w.kept[:0], w.lanes[:0]
	for block := rows.from / s.blockRows; block*s.blockRows < rows.to; block++ {
		all := stretch{block * s.blockRows, min((block+1)*s.blockRows, s.rows)}
		in := stretch{max(all.from, rows.from), min(all.to, rows.to)}
		t.Tally = vector.Tally{}
		s.addBlocks(t, furthest, stretch{block, block + 1})
		var near uint64
		if in == all {
			near = ^vector.Beyond(&t.Figure, bounds, sign)
			vector.AddLanes(&dropped, &t.Count, near)
		}
		if left := lanes & vector.Above(&t.Count, 0) &^ near; left != 0 {
			w.kept, w.lanes = append(w.kept, in), append(w.lanes, left)
		}
	}
	for lane := range eachLane(lanes) {
		to.Drop(shares[lane], int64(dropped[lane]))
	}
}

// boundOf returns a height of a lane that is not beyond a value, times a sign. It is the furthest such, unless rounding hides that.
func (w *sifting) boundOf(lane int, value float64, sign int32) int32 {
	s, base := &w.sheet, w.bases[lane]
	nearest := math.Round(value*exact.Power(s.places)/float64(s.factor)) - float64(base)
	height := int32(min(max(nearest, 0), float64(w.greatest[lane])))
	for range 2 {
		if s.value(base, height)*float64(sign) <= value*float64(sign) {
			return height * sign
		}
		height -= sign
	}
	return math.MinInt32
}

// findCounted chooses the counted lanes among those that are kept, with their heights beyond the bounds, and tells whether those all are.
func (w *sifting) findCounted() (all bool) {
	var kept uint64
	for _, lanes := range w.lanes {
		kept |= lanes
	}
	w.counted = kept &^ vector.Above(&w.greatest, int32(min(vector.FewHeights-1, w.sheet.rows/rowsPerHeight)))
	w.counted &= vector.Above(&w.greatest, 0)
	for lane := range eachLane(w.counted) {
		from, end := int32(1), w.greatest[lane]+1
		bound := max(w.bounds[lane], -end)
		if w.sign > 0 {
			from = max(from, bound+1)
		} else {
			end = -bound
		}
		w.counts.Least[lane], w.counts.Sizes[lane] = uint16(from), uint16(max(end-from, 0))
	}
	return w.counted == kept
}

func (w *sifting) countNarrow(lanes uint64, rows stretch) {
	s := &w.sheet
	for r := rows.from; r < rows.to && s.err == nil; r = s.decoded.to {
		first, decoded := s.narrowHeights(r, rows)
		w.counts.Add(lanes, decoded[r-first:min(rows.to, s.decoded.to)-first])
	}
}

func (w *sifting) giveCounts(shares []int16, to Sieve) {
	for lane := range eachLane(w.counted) {
		counts, from, dropped := w.counts.Of(lane)[:w.greatest[lane]+1], int32(w.counts.Least[lane]), w.counts.Outside[lane]
		_, _, all := vector.Describe(counts[1:])
		dropped, w.counts.Outside[lane] = dropped+all, 0
		end := from + int32(w.counts.Sizes[lane])
		for height := from; height < end; height++ {
			if n := counts[height]; n > 0 {
				dropped -= n
				to.TakeEqual(shares[lane], w.sheet.value(w.bases[lane], height), int64(n))
			}
		}
		to.Drop(shares[lane], int64(dropped))
		clear(w.counts.Of(lane))
	}
}

func (w *sifting) give(lanes uint64, shares []int16, rows stretch, to Sieve) {
	s := &w.sheet
	for r := rows.from; r < rows.to && s.err == nil; r = s.decoded.to {
		s.heights(r, rows)
		from, end := r-s.origin, min(rows.to, s.decoded.to)-s.origin
		wanted := uint64(1)<<end - uint64(1)<<from
		for i := from; i < end && lanes&w.counted != 0; i++ {
			vector.ToNarrow(&s.narrow[i], &s.room[i])
		}
		w.counts.Add(lanes&w.counted, s.narrow[from:end])
		for lane := range eachLane(lanes &^ w.counted) {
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
