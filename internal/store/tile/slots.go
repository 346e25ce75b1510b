package tile

import (
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Set has a bit for each column of a table.
type Set [MaxColumns / Lanes]uint64

// Flip adds a column that is absent, or removes one that is present.
func (s *Set) Flip(column int) { s[column/Lanes%len(s)] ^= 1 << (column % Lanes) }

// Has tells whether a column is in the set.
func (s *Set) Has(column int) bool { return s[column/Lanes%len(s)]>>(column%Lanes)&1 != 0 }

// Slots gathers, from pages and runs in any order, the readings of some sources slot by slot: the sum
// of each group of them, and who has a reading when. It is complete after Finish, and reuses its memory.
type Slots struct {
	// Sums has, for each group, the sum in each slot.
	Sums []vector.Sums
	// Flips has, for each slot and one more, the columns that have a reading in it and none in the slot
	// before, or the reverse.
	Flips []Set
	// Earliest and Latest bound where in its slot each reading of a column lies. They may be wider than needed.
	Earliest, Latest [MaxColumns]int32

	wholeRows
	grouper
	period int64
	// steps has, for each member and each row of a block, how the sum of its heights and bases differs from the
	// row before. The last is for the lanes that are not wanted.
	steps  [][blockRows]float64
	single Readings
}

// Reset prepares for whole slots of a period of at most a day. Groups has the group of each column,
// from 0 to n-1, or -1 for one that is left out. The others must have that period.
func (s *Slots) Reset(span model.Span, period int64, groups []int, n int) {
	s.ResetSums(span, period, groups, n)
	s.Flips = buffers.Sized(s.Flips, int(span.Length()/period)+1)
	clear(s.Flips)
	for column := range groups {
		s.Earliest[column], s.Latest[column] = math.MaxInt32, -1
	}
}

// ResetSums is Reset for the sums alone.
func (s *Slots) ResetSums(span model.Span, period int64, groups []int, n int) {
	s.reset(span)
	s.setGroups(groups)
	s.period, s.Sums, s.Flips = period, buffers.Sized(s.Sums, n), s.Flips[:0]
	for i := range s.Sums {
		zeros := buffers.Sized(s.Sums[i].Units, int(span.Length()/period))
		clear(zeros)
		s.Sums[i].Reset(zeros)
	}
}

func (s *Slots) widen(column int, earliest, latest int32) {
	s.Earliest[column], s.Latest[column] = min(s.Earliest[column], earliest), max(s.Latest[column], latest)
}

// AddRun adds a run of the source of some column.
func (s *Slots) AddRun(column int, f *model.Fact) {
	group, i, end := s.groups[column], f.Before(s.span.From), f.Before(s.span.To)
	for group >= 0 && i < end {
		since := f.At(i) - s.span.From
		slot, offset := since/s.period, int32(since%s.period)
		earliest, latest, n := offset, offset, 1
		if f.Times == nil && f.Step == s.period {
			n = end - i
		}
		// Uneven readings go together for as long as they fill one slot after another.
		for begins := f.At(i) - int64(offset); f.Times != nil && i+n < end; n++ {
			next := f.Times[i+n] - begins - int64(n)*s.period
			if next < 0 || next >= s.period {
				break
			}
			earliest, latest = min(earliest, int32(next)), max(latest, int32(next))
		}
		if s.Sums[group].AddEach(int(slot), f.Values[i:i+n]); len(s.Flips) > 0 {
			s.Flips[slot].Flip(column)
			s.Flips[int(slot)+n].Flip(column)
			s.widen(column, earliest, latest)
		}
		i += n
	}
}

// AddPage adds the wanted lanes of a page. The columns must stay as they are until Finish.
func (s *Slots) AddPage(p *Page, blocks Blocks, columns *Columns) error {
	return s.addPage(p, blocks, columns, s.groupingOf(columns).wanted, s.addBlock)
}

// Finish adds what is left of the pages.
func (s *Slots) Finish() {
	s.run(len(s.queue), s.addBlock)
	s.forgetGroupings()
}

// largestInRows lets the units of a whole row, and their changes, add up as floats.
const largestInRows = 1 << 51 / Lanes

func (s *Slots) addBlock(q *queued) {
	switch h := q.head; {
	case h.loose != nil:
		q.eachLoose(s.AddRun)
	case h.width == s.period && h.start%s.period == 0 && h.largest <= largestInRows:
		s.addRows(q)
	default:
		s.addLanes(q)
	}
}

// addLanes adds the lanes of a block one by one.
func (s *Slots) addLanes(q *queued) {
	one := &s.single
	for lane := range eachLane(q.lanes & q.head.lanes) {
		one.Times, one.Values = one.Times[:0], one.Values[:0]
		for tile := q.first; tile <= q.last; tile++ {
			s.appendLane(one, tile, lane)
		}
		if len(one.Times) > 0 {
			s.AddRun(int(q.columns.of[lane]), &model.Fact{Time: one.Times[0], Times: one.Times, Values: one.Values})
		}
	}
}

// addRows adds a block whose rows are the slots. It decodes no row: a group's sum moves by the changes of
// its lanes, and by a lane's base where that comes or goes.
func (s *Slots) addRows(q *queued) {
	h, b, g := q.head, q.block, s.groupingOf(q.columns)
	s.steps = buffers.Sized(s.steps, len(g.members)+1)
	origin := int((h.start - s.span.From) / s.period) // the slot of the block's first row
	begin, end := q.first*tileRows, q.last*tileRows+s.rowsOf(q.last)
	from, to := max(-origin, begin), min(len(s.Sums[0].Units)-origin, end)
	for tile := q.first; tile <= q.last; tile++ {
		s.fetchAhead(q, tile)
		rows := min(to-tile*tileRows, tileRows)
		changes, masks := s.widenChanges(&b.tiles[tile], rows)
		for i := range g.members {
			sumChanges(s.steps[i][tile*tileRows:][:rows], masks, b.stride, changes, g.members[i].lanes)
		}
	}
	var checkpoint [Lanes]int64
	if q.first > 0 {
		g.sumList(checkpoint[:], &b.tiles[q.first].row, b.data, &s.rows[0])
	}
	s.addFlips(q, g, origin, from, to)
	for i := range g.members {
		steps, before := &s.steps[i], float64(checkpoint[i])
		for _, step := range steps[begin:from] {
			before += step
		}
		sums, own := &s.Sums[g.members[i].group], steps[from:to]
		if scale, ok := sums.Room(h.largest*float64(bits.OnesCount64(g.members[i].lanes)), h.places); ok {
			addRunning(sums.Units[origin+from:origin+to], own, before, h.factor*scale)
			continue
		}
		for r, step := range own {
			before += step
			sums.Add(origin+from+r, vector.SumOfUnits(before*h.factor, h.places))
		}
	}
}

// addFlips notes who comes and goes in a block's rows from one to another. Origin is the slot of its first row.
func (s *Slots) addFlips(q *queued, g *grouping, origin, from, to int) {
	h, b, columns := q.head, q.block, &q.columns.of
	var present uint64
	for _, f := range b.flips {
		lane, row := f.lane(), max(f.row(), from)
		if row >= to {
			break
		}
		present ^= 1 << lane
		s.steps[g.memberOf[lane]][row] += h.base[lane] * float64(2*int(present>>lane&1)-1)
		if len(s.Flips) > 0 && q.lanes>>lane&1 != 0 {
			s.Flips[origin+row].Flip(int(columns[lane]))
		}
	}
	if len(s.Flips) == 0 {
		return
	}
	var open Set
	q.columns.addTo(&open, present&q.lanes)
	for i := range open {
		s.Flips[origin+to][i] ^= open[i]
	}
	for lane := range eachLane(q.lanes & h.lanes) {
		s.widen(int(columns[lane]), b.phases[lane], b.phases[lane])
	}
	for _, j := range b.jitters {
		if q.lanes>>j.lane&1 != 0 {
			s.widen(int(columns[j.lane]), b.phases[j.lane], b.phases[j.lane]+j.reach)
		}
	}
}
