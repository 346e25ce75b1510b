package vector

import (
	"math/bits"
)

// Tally sums up some heights of each lane of a page. A height of 0 is no reading.
type Tally struct {
	Figure Row // their sum, which may wrap, or their least or greatest, which is 0 for none
	Count  Row
	_      [16]int32 // for kernels to read
}

// sign returns what heights are multiplied by, so that the one to keep is the greatest without a sign.
func (by Combiner) sign() int32 {
	if by == Least {
		return -1
	}
	return 1
}

func (by Combiner) joinHeights(a, b int32) int32 {
	if by == Sum {
		return a + b
	}
	return int32(max(uint32(a*by.sign()), uint32(b*by.sign()))) * by.sign()
}

// AddRows adds some lanes of one or more rows. For Sum, it takes the same from rest, unless that is nil.
func (t *Tally) AddRows(by Combiner, rows []Row, lanes uint64, rest *Tally) {
	switch {
	case accelerated && hasWide && by == Sum:
		wideSumRowsKernel(t, rest, &rows[0], len(rows), lanes)
		return
	case accelerated && hasWide:
		widePickRowsKernel(t, &rows[0], len(rows), lanes, by == Least)
		return
	case accelerated && by == Sum:
		sumRowsKernel(t, rest, &rows[0], len(rows), lanes)
		return
	case accelerated:
		pickRowsKernel(t, &rows[0], len(rows), lanes, by.sign())
		return
	}
	for ; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes)
		var figure, count int32
		for r := range rows {
			if height := rows[r][lane]; height != 0 {
				figure, count = by.joinHeights(figure, height), count+1
			}
		}
		t.Figure[lane], t.Count[lane] = by.joinHeights(t.Figure[lane], figure), t.Count[lane]+count
		if rest != nil && by == Sum {
			rest.Figure[lane], rest.Count[lane] = rest.Figure[lane]-figure, rest.Count[lane]-count
		}
	}
}

// AddFigures adds one or more lists that [AppendLanes] wrote for a page, and returns what follows. [ReadLanes] must
// have accepted them, and they need the capacity of [Overrun]. Lanes beyond the page's mean nothing afterwards.
func (t *Tally) AddFigures(by Combiner, lists []byte, n, lanes int) (rest []byte) {
	if accelerated {
		_ = lists[:len(lists)+Overrun]
		return lists[joinListsKernel(&t.Figure, &lists[0], n, padded(lanes)/Block, by.sign(), 0, by != Sum):]
	}
	var list Row
	for range n {
		lists, _ = ReadLanes(list[:], lists, lanes)
		for lane, figure := range list[:lanes] {
			t.Figure[lane] = by.joinHeights(t.Figure[lane], figure)
		}
	}
	return lists
}

// AddCounts is AddFigures for lists of how many rows have no reading, each of so many.
func (t *Tally) AddCounts(lists []byte, n, lanes, rows int) (rest []byte) {
	if accelerated {
		_ = lists[:len(lists)+Overrun]
		return lists[joinListsKernel(&t.Count, &lists[0], n, padded(lanes)/Block, -1, int32(n*rows), false):]
	}
	var list Row
	for range n {
		lists, _ = ReadLanes(list[:], lists, lanes)
		for lane, absent := range list[:lanes] {
			t.Count[lane] += int32(rows) - absent
		}
	}
	return lists
}

// RaiseLanes adds to some lanes of a row.
func RaiseLanes(r *Row, lanes uint64, by int32) {
	if accelerated {
		raiseLanesKernel(r, lanes, by)
		return
	}
	for ; lanes != 0; lanes &= lanes - 1 {
		r[bits.TrailingZeros64(lanes)] += by
	}
}

// Squeeze moves some lanes of a row side by side to its beginning.
func Squeeze(r *Row, lanes uint64) {
	if accelerated {
		squeezeKernel(r, lanes)
		return
	}
	for i := 0; lanes != 0; i, lanes = i+1, lanes&(lanes-1) {
		r[i] = r[bits.TrailingZeros64(lanes)]
	}
}

// SqueezeBits is Squeeze for a bit in each lane.
func SqueezeBits(set, lanes uint64) (squeezed uint64) {
	if accelerated {
		return squeezeBitsKernel(set, lanes)
	}
	for i := 0; lanes != 0; i, lanes = i+1, lanes&(lanes-1) {
		squeezed |= set >> bits.TrailingZeros64(lanes) & 1 << i
	}
	return squeezed
}

// Above returns the lanes in which a row is above a limit.
func Above(r *Row, limit int32) (lanes uint64) {
	if accelerated {
		return aboveKernel(r, limit)
	}
	for lane, x := range r {
		lanes |= uint64(int64(limit)-int64(x)) >> 63 << lane
	}
	return lanes
}

// Scaling says that a height stands for (base + height) × Factor / Power. Nothing but the division may round.
type Scaling struct {
	Bases         [Lanes + 3]float64
	Factor, Power float64
	// Ahead is how many numbers after those of one [Tally.Pour] the next are likely to lie.
	Ahead int
}

// SetBases takes the bases of some lanes, which are below 2⁵¹ in size, and squeezes them. Given their greatest heights, it returns a size that
// no base and height together exceed.
func (s *Scaling) SetBases(bases *[Lanes]int64, greatest *Row, lanes uint64) (size int64) {
	if accelerated && lanes&(lanes+1) == 0 {
		return int64(basesKernel(&s.Bases[0], bases, greatest, lanes))
	}
	for i := 0; lanes != 0; i, lanes = i+1, lanes&(lanes-1) {
		lane := bits.TrailingZeros64(lanes) % Lanes
		base := bases[lane]
		s.Bases[i%Lanes], size = float64(base), max(size, max(base, -base)+int64(greatest[lane]))
	}
	return size
}

// Value returns what a lane's height stands for.
func (s *Scaling) Value(lane int, height int32) float64 {
	return (s.Bases[lane] + float64(height)) * s.Factor / s.Power
}

// Pour adds the lanes from some on to as many counts, and unless they are nil joins them with as many values.
// A sum is not divided. Both slices need capacity for three more, which stay as they are.
func (t *Tally) Pour(by Combiner, counts, values []float64, first int, s *Scaling) {
	n := len(counts)
	_, _ = t.Count[first+n-1], counts[:n+3]
	switch {
	case accelerated && hasWide:
		widePourKernel(&counts[0], firstOf(values, n), t, s, first, n, by)
		return
	case accelerated && values == nil:
		pourCountsKernel(&counts[0], &t.Count[first], n)
		return
	case accelerated:
		pourKernel(&counts[0], &values[:n+3][0], &t.Figure[first], &s.Bases[first], n, s.Factor, s.Power, by)
		return
	}
	for i := range counts {
		lane := first + i
		counts[i] += float64(t.Count[lane])
		switch {
		case values == nil:
		case by == Sum:
			values[i] += (s.Bases[lane]*float64(t.Count[lane]) + float64(t.Figure[lane])) * s.Factor
		case t.Count[lane] != 0:
			values[i] = by.Join(values[i], s.Value(lane, t.Figure[lane]))
		}
	}
}

// firstOf returns the first of n values, or nil for none.
func firstOf(values []float64, n int) *float64 {
	if values == nil {
		return nil
	}
	return &values[:n][0]
}

// Lists is N lists of each kind, as [Tally.AddCounts] and [Tally.AddFigures] take them. The figures may be nil.
type Lists struct {
	Absent, Figures []byte
	N, Lanes, Rows  int
	By              Combiner
}

// Pour is [Tally.Pour] for the lanes of each list from one to before another. Their counts and values lie some stride apart,
// and begin and end with whole blocks of lanes.
func (l Lists) Pour(counts, values []float64, first, end, stride int, s *Scaling) {
	skipped := first &^ (Block - 1)
	if last := (l.N-1)*stride + padded(end) - skipped - 1; accelerated {
		_, _, _ = counts[last], values[last], l.Absent[:len(l.Absent)+Overrun]
		var wanted Row
		RaiseLanes(&wanted, 1<<end-1<<first, -1)
		pourListsKernel(&l, &counts[0], &values[0], skipped, end, stride, s, &wanted)
		return
	}
	for i := range l.N {
		var t Tally
		var own []float64
		at := i*stride + first - skipped
		l.Absent = t.AddCounts(l.Absent, 1, l.Lanes, l.Rows)
		if l.Figures != nil {
			l.Figures, own = t.AddFigures(l.By, l.Figures, 1, l.Lanes), values[at:]
		}
		t.Pour(l.By, counts[at:][:end-first], own, first, s)
	}
}
