// Package tile scans the store's files, and gathers what they have in tables of buckets, in slots or in series.
// It also reads and writes the pages of format 2; package dayfile does that for format 3.
//
// Most readings lie in rows: time is cut into rows that have at most one reading of each source, and 64 sources lie side
// by side, each in a lane. A scan moves through all lanes at once. It sees either format as a sheet of heights.
package tile

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// shape is what some sheets have in common. Row r begins at start + r × width, which are whole periods.
// A value is (base + height) × factor / 10^places.
type shape struct {
	start, width, period int64
	rows, blockRows      int
	places               int
	factor               int64
}

func (s *shape) timeOf(row int) int64 { return s.start + int64(row)*s.width }

func (s *shape) value(base int64, height int32) float64 {
	return float64((base+int64(height))*s.factor) / exact.Power(s.places)
}

// rowsIn returns the rows that overlap a span.
func (s *shape) rowsIn(span model.Span) stretch {
	in := span.Intersect(model.Span{From: s.start, To: s.timeOf(s.rows)})
	if in.Empty() {
		return stretch{}
	}
	return stretch{int((in.From - s.start) / s.width), int((in.To-1-s.start)/s.width) + 1}
}

// stretch is some rows or blocks, from one to before another.
type stretch struct{ from, to int }

// sheet is the heights of up to 64 lanes, in blocks of rows. The heights of a block add up within 31 bits.
// After a failure, what its methods give means nothing.
type sheet interface {
	// scale gives each lane's base and greatest height.
	scale(bases *[Lanes]int64, greatest *row)
	// times tells that a reading lies from phase to phase + reach after the start of its row.
	times(phase, reach *row) (jittering uint64)
	// offsets returns how far after its phase a lane that jitters has its reading in each row.
	offsets(lane int) []int32
	// addAll adds all rows to an empty tally, and addBlocks some blocks to any.
	addAll(t *total, stat Stat)
	addBlocks(t *total, stat Stat, blocks stretch)
	// heights returns some rows that include a wanted one, and the number of the first. Soon tells which others are
	// worth decoding. They last until the next call.
	heights(wanted int, soon stretch) (first int, _ []row)
	failure() error
}

// groupSheet is a page of a group of rows. It comes first in what holds it, so that its rows fill whole cache lines.
type groupSheet struct {
	room   [tileRows]row
	narrow [tileRows]vector.NarrowRow
	tile   vector.Tile
	sweep  vector.Sweep

	shape
	group *dayfile.Group
	head  *dayfile.Head
	page  *dayfile.Page
	index int
	err   error

	counts, figures blockLists
	// decoded is the rows that room has, or else narrow: a page uses only one. They are of one tile, which begins at row origin.
	decoded stretch
	origin  int
	wanted  []dayfile.Record
	// jitter has the offsets of the lanes that are known.
	jitter [Lanes][]int32
	known  uint64
}

// blockLists is a record with a list for each block.
type blockLists struct {
	bytes  []byte
	begins []int32 // empty until it is read
}

var figureOf = [...]dayfile.Figure{Sum: dayfile.Sums, Min: dayfile.Least, Max: dayfile.Greatest}

// open turns to a group of rows or columns.
func (s *groupSheet) open(g *dayfile.Group) error {
	h, err := g.Head()
	if err != nil {
		return err
	}
	s.group, s.head, s.wanted = g, h, s.wanted[:0]
	s.shape = shape{h.Start, h.Width, g.Entry().Period, h.Rows, h.BlockRows, h.Places, h.Factor}
	return nil
}

// turn moves to a page.
func (s *groupSheet) turn(page int) {
	s.index, s.page, s.err, s.decoded, s.known = page, &s.head.Pages[page], nil, stretch{}, 0
	s.counts.begins, s.figures.begins = s.counts.begins[:0], s.figures.begins[:0]
}

// wantFigures notes, for fetch, the records that addBlocks reads for the pages that have some lanes.
func (s *groupSheet) wantFigures(stat Stat, lanes *Set) {
	for f := dayfile.Sums; f <= dayfile.Least; f++ {
		for page := range s.head.Pages {
			if lanes[page] != 0 && (f == dayfile.Absent || stat.hasFigure() && f == figureOf[stat]) {
				s.wanted = append(s.wanted, s.head.FigureRecord(f, page))
			}
		}
	}
}

// wantRows is wantFigures for the heights of some rising stretches of rows.
func (s *groupSheet) wantRows(rows []stretch, lanes *Set) {
	h, begin := s.head, len(s.wanted)
	for _, r := range rows {
		first, last := h.TileOf(r.from), h.TileOf(r.to-1)
		from, to := h.TileRecord(0, first), h.TileRecord(0, last)
		if h.HasCheckpoint(first) {
			from--
		} else {
			to = max(to, from+1)
		}
		for ; from <= to; from++ {
			s.wanted = append(s.wanted, from)
		}
	}
	ofFirst := s.wanted[begin:]
	for page := range h.Pages {
		shift := h.TileRecord(page, 0) - h.TileRecord(0, 0)
		for i := 0; i < len(ofFirst) && lanes[page] != 0; i++ {
			s.wanted = append(s.wanted, ofFirst[i]+shift)
		}
	}
	s.wanted = append(s.wanted[:begin], s.wanted[begin+len(ofFirst):]...)
}

// wantValues is wantRows for a group of columns.
func (s *groupSheet) wantValues(rows []stretch, lanes *Set) {
	last := dayfile.Record(-1)
	for lane := range lanes.All {
		first := s.head.ValuesRecord(lane, 0)
		for i := 0; i < len(rows) && first != last; i++ {
			for block := rows[i].from / s.blockRows; block*s.blockRows < rows[i].to; block++ {
				s.wanted = append(s.wanted, s.head.ValuesRecord(lane, block))
			}
		}
		last = first
	}
}

// fetch reads what is wanted.
func (s *groupSheet) fetch() error { return s.group.Fetch(s.wanted) }

func (s *groupSheet) failure() error { return s.err }

// check notes an error, and tells whether all is well.
func (s *groupSheet) check(err error) bool {
	if err != nil {
		s.err = cmp.Or(s.err, err)
	}
	return s.err == nil
}

func (s *groupSheet) unpack(dst *row, packed []byte) {
	if _, ok := vector.ReadLanes(dst[:], packed, s.page.Lanes); !ok {
		s.check(codec.ErrMalformed)
	}
}

func (s *groupSheet) scale(bases *[Lanes]int64, greatest *row) {
	s.page.Bases.Unpack(bases[:s.page.Lanes], 0)
	s.unpack(greatest, s.page.Greatest)
}

func (s *groupSheet) times(phase, reach *row) uint64 {
	s.unpack(phase, s.page.Phase)
	s.unpack(reach, s.page.Reach)
	return s.page.Jitters
}

func (s *groupSheet) offsets(lane int) []int32 {
	if s.known>>lane&1 == 0 {
		offsets, err := s.group.Offsets(s.index*Lanes + lane)
		s.check(err)
		s.jitter[lane], s.known = buffers.Sized(s.jitter[lane], s.rows), s.known|1<<lane
		copy(s.jitter[lane], offsets)
	}
	return s.jitter[lane]
}

func (s *groupSheet) addAll(t *total, stat Stat) {
	s.unpack(&t.Count, s.page.Readings)
	switch stat {
	case Min:
		s.unpack(&t.Figure, s.page.Least)
	case Max:
		s.unpack(&t.Figure, s.page.Greatest)
	case Sum:
		if width := s.page.SumHigh[0]; width > 0 {
			s.unpack(&t.Figure, s.page.SumHigh)
			t.carry(1 << 24)
		}
		s.unpack(&t.Figure, s.page.SumLow)
	}
}

func (s *groupSheet) addBlocks(t *total, stat Stat, blocks stretch) {
	if s.load(&s.counts, dayfile.Absent) {
		t.AddCounts(s.counts.from(blocks.from), blocks.to-blocks.from, s.page.Lanes, s.blockRows)
	}
	if stat.hasFigure() && s.load(&s.figures, figureOf[stat]) {
		t.AddFigures(combiners[stat], s.figures.from(blocks.from), blocks.to-blocks.from, s.page.Lanes)
	}
}

func (l *blockLists) from(block int) []byte { return l.bytes[l.begins[block]:] }

// load reads a record of figures, if it has not yet, and tells whether all is well.
func (s *groupSheet) load(l *blockLists, f dayfile.Figure) bool {
	if len(l.begins) > 0 {
		return s.err == nil
	}
	var err error
	l.bytes, err = s.group.Figures(f, s.index)
	s.check(err)
	var ok bool
	if l.begins, ok = vector.FindLists(l.begins, l.bytes, s.head.Blocks, s.page.Lanes); !ok {
		s.check(codec.ErrMalformed)
	}
	return s.err == nil
}

func (s *groupSheet) checkpoint(dst *row, tile int) {
	packed, err := s.group.Checkpoint(s.index, tile)
	if s.check(err) {
		s.unpack(dst, packed)
	}
}

// placeCheckpoint puts that of a tile in some place among the rows.
func (s *groupSheet) placeCheckpoint(place, tile int, narrow bool) {
	s.checkpoint(&s.room[place], tile)
	if narrow {
		vector.ToNarrow(&s.narrow[place], &s.room[place])
	}
}

func (s *groupSheet) heights(wanted int, soon stretch) (int, []row) {
	s.decode(wanted, soon, false)
	return s.decoded.from, s.room[s.decoded.from-s.origin : s.decoded.to-s.origin]
}

// narrowHeights is heights for lanes whose greatest allows that.
func (s *groupSheet) narrowHeights(wanted int, soon stretch) (int, []vector.NarrowRow) {
	s.decode(wanted, soon, true)
	return s.decoded.from, s.narrow[s.decoded.from-s.origin : s.decoded.to-s.origin]
}

// decode goes forwards from the tile before or from a checkpoint, or else backwards from the next checkpoint.
func (s *groupSheet) decode(wanted int, soon stretch, narrow bool) {
	if wanted >= s.decoded.from && wanted < s.decoded.to {
		return
	}
	tile := s.head.TileOf(wanted)
	first, n := s.head.RowsOf(tile)
	from, to := 0, min(max(soon.to, wanted+1)-first, n)
	known, back := tileRows-1, false // the place of the row from which to go
	switch {
	case s.decoded.to == first && first > 0:
		known = first - 1 - s.origin
	case s.head.HasCheckpoint(tile):
		s.placeCheckpoint(known, tile, narrow)
	default:
		from, to, back = max(min(soon.from, wanted)-first, 0), n, true
		known = n - 1
		s.placeCheckpoint(known, tile+1, narrow)
	}
	switch {
	case back && from == known: // the checkpoint is that row
	case !s.check(s.group.Tile(&s.tile, s.index, tile)):
	case narrow && back:
		s.tile.NarrowHeightsBack(&s.narrow, from, &s.narrow[known])
	case narrow:
		s.tile.NarrowHeights(s.narrow[:to], &s.narrow[known])
	case back:
		s.tile.HeightsBack(&s.room, from, &s.room[known])
	default:
		s.tile.Heights(s.room[:to], &s.room[known])
	}
	s.origin, s.decoded = first, stretch{first + from, first + to}
}

// lanesOf returns the lanes of a group that have a column or share.
func lanesOf(places []int16) (lanes Set) {
	for page := range (len(places) + Lanes - 1) / Lanes {
		var word uint64
		own := pageOf(places, page)
		for ; len(own)%4 != 0; own = own[:len(own)-1] {
			word = word<<1 | uint64(^uint16(own[len(own)-1])>>15)
		}
		for ; len(own) >= 4; own = own[:len(own)-4] { // the product gathers four signs
			p := (*[4]int16)(own[len(own)-4:])
			four := uint64(uint16(p[0])) | uint64(uint16(p[1]))<<16 | uint64(uint16(p[2]))<<32 | uint64(uint16(p[3]))<<48
			word = word<<4 | ^four&0x8000_8000_8000_8000*(1<<45|1<<30|1<<15|1)>>60
		}
		lanes[page] = word
	}
	return lanes
}

func pageOf(places []int16, page int) []int16 {
	return places[page*Lanes : min(len(places), (page+1)*Lanes)]
}
