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
// of each group of them, and who has a reading when. It reuses its memory.
type Slots struct {
	// Sums has, for each group, the sum in each slot.
	Sums [][]float64
	// Flips has, for each slot and one more, the columns that have a reading in it and none in the slot
	// before, or the reverse.
	Flips []Set
	// Earliest and Latest bound where in its slot each reading of a column lies. They may be wider than needed.
	Earliest, Latest [MaxColumns]int32

	span    model.Span
	period  int64
	groups  []int
	cursor  *cursor
	members []groupLanes
	single  Readings
}

// groupLanes is the lanes of a block that belong to one group.
type groupLanes struct {
	keep  row // -1 in those lanes
	group int
	// present has those of them with a reading in the last row that was added, and bases the sum of their bases.
	present uint64
	bases   float64
}

// Reset prepares for whole slots of a period of at most a day. Groups has the group of each column,
// from 0 to n-1, or -1 for one that is left out. The others must have that period.
func (s *Slots) Reset(span model.Span, period int64, groups []int, n int) {
	slots := int(span.Length() / period)
	s.span, s.period, s.groups = span, period, groups
	s.Sums, s.Flips = buffers.Sized(s.Sums, n), buffers.Sized(s.Flips, slots+1)
	clear(s.Flips)
	for i := range s.Sums {
		s.Sums[i] = buffers.Sized(s.Sums[i], slots)
		clear(s.Sums[i])
	}
	for column := range groups {
		s.Earliest[column], s.Latest[column] = math.MaxInt32, -1
	}
}

// Span returns the time of all the slots.
func (s *Slots) Span() model.Span { return s.span }

// Cuts tells whether the readings of a span are needed one by one, as all are.
func (s *Slots) Cuts(model.Span) bool { return true }

func (s *Slots) widen(column int, earliest, latest int32) {
	s.Earliest[column], s.Latest[column] = min(s.Earliest[column], earliest), max(s.Latest[column], latest)
}

// AddRun adds a run of the source of some column.
func (s *Slots) AddRun(column int, f *model.Fact) {
	group, i, end := s.groups[column], f.Before(s.span.From), f.Before(s.span.To)
	for n := 1; group >= 0 && i < end; i += n {
		if f.Times == nil && f.Step == s.period {
			n = end - i
		}
		since := f.At(i) - s.span.From
		slot, offset := since/s.period, int32(since%s.period)
		vector.Sum.Each(s.Sums[group][slot:][:n], f.Values[i:])
		s.Flips[slot].Flip(column)
		s.Flips[int(slot)+n].Flip(column)
		s.widen(column, offset, offset)
	}
}

// AddPage adds the wanted lanes of a page.
func (s *Slots) AddPage(p *Page, blocks Blocks, columns *Columns) error {
	if s.cursor == nil {
		s.cursor = new(cursor)
	}
	for i := range p.blocks {
		h, lanes := &p.blocks[i], uint64(0)
		for lane := range eachLane(h.lanes & columns.lanes) {
			if s.groups[columns.of[lane]] >= 0 {
				lanes |= 1 << lane
			}
		}
		if lanes == 0 || h.span().Intersect(s.span).Empty() {
			continue
		}
		b, err := blocks.Block(i)
		if err != nil {
			return err
		}
		s.cursor.head, s.cursor.block = h, b
		if h.width == s.period && h.start%s.period == 0 && bits.OnesCount64(lanes) > 2 {
			s.addRows(lanes, columns)
		} else {
			s.addLanes(lanes, columns)
		}
		s.cursor.head, s.cursor.block = nil, nil
	}
	return nil
}

// addLanes adds some lanes of the cursor's block, one by one.
func (s *Slots) addLanes(lanes uint64, columns *Columns) {
	c, one := s.cursor, &s.single
	for lane := range eachLane(lanes) {
		column := int(columns.of[lane])
		if c.head.loose != nil {
			for runs := c.block.runs[c.head.rank(lane)]; len(runs) > 0; runs = runs[1:] {
				s.AddRun(column, &runs[0])
			}
			continue
		}
		one.Times, one.Values = one.Times[:0], one.Values[:0]
		for tile, last := c.tilesOf(s.span); tile <= last; tile++ {
			c.appendLane(one, tile, lane)
		}
		if len(one.Times) > 0 {
			s.AddRun(column, &model.Fact{Time: one.Times[0], Times: one.Times, Values: one.Values})
		}
	}
}

// addRows adds some lanes of the cursor's block, whose rows are the slots.
func (s *Slots) addRows(lanes uint64, columns *Columns) {
	c := s.cursor
	h, b := c.head, c.block
	s.gatherMembers(lanes, columns)
	origin := int((h.start - s.span.From) / s.period) // the slot of the block's first row
	var sums [tileRows]int32
	var present [tileRows]uint64
	end := 0
	for tile, last := c.tilesOf(s.span); tile <= last; tile++ {
		first := origin + tile*tileRows
		from, to := max(-first, 0), min(c.rowsOf(tile), len(s.Flips)-1-first)
		c.prefetch(tile+1, tileRows-1)
		c.decode(&b.tiles[tile], to)
		for i := range s.members {
			m := &s.members[i]
			sumRows(sums[:], present[:], c.rows[1+from:1+to], &m.keep)
			out := s.Sums[m.group][first+from : first+to]
			for r := range out {
				if present[r] != m.present {
					s.flip(m, present[r], first+from+r, columns)
				}
				if sum := (float64(sums[r]) + m.bases) * h.factor; h.power == 1 {
					out[r] += sum
				} else {
					out[r] += sum / h.power
				}
			}
		}
		end = first + to
	}
	for i := range s.members {
		s.flip(&s.members[i], 0, end, columns)
	}
	for lane := range eachLane(lanes) {
		s.widen(int(columns.of[lane]), b.phases[lane], b.phases[lane])
	}
	for _, j := range b.jitters {
		if lanes>>j.lane&1 != 0 {
			s.widen(int(columns.of[j.lane]), b.phases[j.lane], b.phases[j.lane]+j.reach)
		}
	}
}

func (s *Slots) gatherMembers(lanes uint64, columns *Columns) {
	s.members = s.members[:0]
	for lane := range eachLane(lanes) {
		group, i := s.groups[columns.of[lane]], len(s.members)-1
		for i >= 0 && s.members[i].group != group {
			i--
		}
		if i < 0 {
			i, s.members = len(s.members), append(s.members, groupLanes{group: group})
		}
		s.members[i].keep[lane] = -1
	}
}

// flip notes that other lanes of a group have a reading from some slot on.
func (s *Slots) flip(m *groupLanes, present uint64, slot int, columns *Columns) {
	base := s.cursor.head.base
	for changed := m.present ^ present; changed != 0; changed &= changed - 1 {
		lane := bits.TrailingZeros64(changed) % Lanes
		s.Flips[slot].Flip(int(columns.of[lane]))
		m.bases += base[lane] * float64(2*int(present>>lane&1)-1)
	}
	// Bases are whole numbers, so below 2^53 their sum loses nothing as they come and go.
	if m.present = present; s.cursor.head.largeBases {
		m.bases = 0
		for lane := range eachLane(present) {
			m.bases += base[lane]
		}
	}
}
