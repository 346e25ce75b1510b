package tile

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Slots gathers, from pages and runs in any order, the readings of some sources slot by slot: the sum
// of each group of them. It reuses its memory.
type Slots struct {
	// Sums has, for each group, the sum in each slot.
	Sums []vector.Sums

	span   model.Span
	period int64
	groups []int
}

// ResetSums prepares for whole slots of a period of at most a day. Groups has the group of each column,
// from 0 to n-1, or -1 for one that is left out. The others must have that period.
func (s *Slots) ResetSums(span model.Span, period int64, groups []int, n int) {
	s.span, s.groups = span, groups
	s.period, s.Sums = period, buffers.Sized(s.Sums, n)
	for i := range s.Sums {
		zeros := buffers.Sized(s.Sums[i].Units, int(span.Length()/period))
		clear(zeros)
		s.Sums[i].Reset(zeros)
	}
}

// Span returns the time of the slots.
func (s *Slots) Span() model.Span { return s.span }

// AddRun adds a run of the source of some column.
func (s *Slots) AddRun(column int, f *model.Fact) {
	group, i, end := s.groups[column], f.Before(s.span.From), f.Before(s.span.To)
	for group >= 0 && i < end {
		since := f.At(i) - s.span.From
		slot, offset := since/s.period, int32(since%s.period)
		n := 1
		if f.Times == nil && f.Step == s.period {
			n = end - i
		}
		// Uneven readings go together for as long as they fill one slot after another.
		for begins := f.At(i) - int64(offset); f.Times != nil && i+n < end; n++ {
			next := f.Times[i+n] - begins - int64(n)*s.period
			if next < 0 || next >= s.period {
				break
			}
		}
		s.Sums[group].AddEach(int(slot), f.Values[i:i+n])
		i += n
	}
}

// AddPage is AddGroup for format 2.
func (s *Slots) AddPage(p *Page, blocks Blocks, columns []int16) error {
	var wanted uint64
	for lane, column := range columns {
		if column >= 0 && s.groups[column] >= 0 {
			wanted |= 1 << lane
		}
	}
	return p.eachBlock(blocks, wanted, s.span, func(b *block, lanes uint64) error {
		if b.loose != nil || b.width != s.period || b.start%s.period != 0 {
			b.eachRun(lanes, columns, s.AddRun)
			return b.err
		}
		for lanes != 0 && b.load() {
			group, members := s.groups[columns[bits.TrailingZeros64(lanes)]], uint64(0)
			for lane := range eachLane(lanes) {
				if s.groups[columns[lane]] == group {
					members |= 1 << lane
				}
			}
			s.addRows(&s.Sums[group], b, members)
			lanes &^= members
		}
		return b.err
	})
}

// addRows adds some lanes of a block whose rows are the slots.
func (s *Slots) addRows(to *vector.Sums, b *block, lanes uint64) {
	var keep row
	for lane := range eachLane(lanes) {
		keep[lane] = -1
	}
	var sums [blockRows + 1]int32
	var present [blockRows + 1]uint64
	var steps [blockRows]int64
	rows := b.rowsIn(s.span)
	first, n := int((b.timeOf(rows.from)-s.span.From)/s.period), rows.to-rows.from
	sumRows(sums[1:], present[1:], b.room[1+rows.from:][:n], &keep)
	for r := range n {
		steps[r] = int64(sums[r+1] - sums[r])
		for lane := range eachLane(present[r+1] ^ present[r]) {
			steps[r] += b.bases.At(lane) * (1 - 2*int64(present[r]>>lane&1))
		}
	}
	b.addRunning(to, first, steps[:n])
}
