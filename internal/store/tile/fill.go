package tile

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// filler is the sink that fills a table.
type filler struct {
	group groupSheet
	walk
	table *Table
	columnRoom
	counter counter

	// placing is that of the sheet in hand.
	*placing
	placings [len(Set{})]placing
	// scaling is of the squeezed lanes. For sums, it is only set if floats can add them.
	scaling  vector.Scaling
	inFloats bool
	slotted  bool // the rows are the table's slots
	// For Last: the squeezed phases, and the lanes that are unsteady.
	latest    vector.Latest
	wandering uint64
}

// placing says where the lanes of a sheet belong in a table. The wanted ones are squeezed side by side, and then lie in strips.
type placing struct {
	columns []int16
	// squeezed has the wanted lanes, unless they lie side by side already.
	squeezed uint64
	strips   []strip
	// page is the table's page that has each wanted lane in the same lane, or -1.
	page int
}

// strip is some squeezed lanes whose columns follow one another.
type strip struct{ first, n, column int }

// fewStrips is the most that are quicker each by itself, through all blocks.
const fewStrips = 4

// AddGroup adds each lane of a group to its column, unless that is -1. Last is quickest if the newest days come first.
func (t *Table) AddGroup(g *dayfile.Group, columns []int16) error {
	f := t.fill()
	if g.Entry().Kind == dayfile.Loose {
		return f.addLoose(g, columns)
	}
	s := &f.group
	if err := s.open(g); err != nil {
		return err
	}
	switch {
	case !f.begin(&s.shape, t.edges, t.Stat):
		return nil
	case t.Stat == Count && len(f.decoded) > 0:
		return f.addCounts(columns)
	case g.Entry().Kind == dayfile.Columns:
		return f.addColumns(columns)
	}
	lanes := lanesOf(columns)
	if err := f.fetch(s, &lanes); err != nil {
		return err
	}
	for page := range lanes.pages() {
		s.turn(page)
		if err := f.addSheet(s, lanes[page], pageOf(columns, page)); err != nil {
			return err
		}
	}
	return nil
}

// AddPage is AddGroup for format 2.
func (t *Table) AddPage(p *Page, blocks Blocks, columns []int16) error {
	f := t.fill()
	return p.eachBlock(blocks, lanesOf(columns)[0], t.span, func(b *block, lanes uint64) error {
		if b.loose != nil {
			b.eachRun(t.addLooseLanes(b.head, lanes, columns), columns, t.AddRun)
			return b.err
		}
		for lane := range eachLane(lanes) {
			if b.width != t.Period || b.start%b.width != 0 { // an edge may cut a slot and no row
				t.Unslotted.add(int(columns[lane]), 1)
			}
		}
		if !f.begin(&b.shape, t.edges, t.Stat) {
			return nil
		}
		return f.addSheet(b, lanes, columns)
	})
}

// addLooseLanes adds lanes of a loose block from its directory, which has no exact sums. It returns those that are left.
func (t *Table) addLooseLanes(h *head, lanes uint64, columns []int16) uint64 {
	for lane := range eachLane(lanes) {
		l := &h.loose[h.rank(lane)]
		figures := dayfile.LooseBlock{First: h.first, Last: h.last, Readings: int64(l.count), Least: l.least, Greatest: l.greatest}
		if t.Stat != Sum && t.addLooseBlock(int(columns[lane]), &figures) {
			lanes &^= 1 << lane
		}
	}
	return lanes
}

func (t *Table) fill() *filler {
	if t.filler == nil {
		t.filler = new(filler)
	}
	t.filler.table, t.filler.scaling.Ahead = t, t.Stride
	return t.filler
}

// fetch reads together what the walk needs of some lanes of a group.
func (w *walk) fetch(s *groupSheet, lanes *Set) error {
	if w.whole {
		return nil
	}
	if w.figured {
		s.wantFigures(w.stat, lanes)
	}
	rows := w.decoded
	if w.stat == Last {
		rows = w.withRowsBeforeCuts()
	}
	s.wantRows(rows, lanes)
	return s.fetch()
}

// addSheet adds some lanes of a sheet, of the shape with which the walk has begun.
func (f *filler) addSheet(s sheet, lanes uint64, columns []int16) error {
	f.take(s, lanes)
	f.place(&f.placings[0], columns)
	if f.stat != Count {
		f.setScaling()
	}
	if f.stat == Last {
		f.latest.Phases, f.wandering = f.phase, f.unsteady()
		vector.Squeeze(&f.latest.Phases, f.wanted)
	}
	return f.run(f)
}

// place sets a placing for the wanted lanes, and takes it in hand.
func (f *filler) place(p *placing, columns []int16) {
	f.placing, p.squeezed = p, 0
	if f.wanted&(f.wanted+1) != 0 {
		p.squeezed = f.wanted
	}
	f.findStrips(columns)
	p.page = -1
	if column := p.strips[0].column; p.squeezed == 0 && len(p.strips) == 1 && column%Lanes == 0 {
		p.page = column / Lanes
	}
	f.slotted = f.width == f.table.Period && f.start%f.width == 0
	if f.splits && !f.slotted {
		f.mark(&f.table.Unslotted, f.wanted)
	}
}

func (f *filler) findStrips(columns []int16) {
	first, n := int(columns[bits.TrailingZeros64(f.wanted)]), bits.OnesCount64(f.wanted)
	f.columns, f.strips = columns, f.strips[:0]
	if int(columns[bits.Len64(f.wanted)-1]) == first+n-1 {
		f.strips = append(f.strips, strip{0, n, first})
		return
	}
	for i, next, lanes := 0, -1, f.wanted; lanes != 0; i, lanes = i+1, lanes&(lanes-1) {
		column := int(columns[bits.TrailingZeros64(lanes)])
		if column != next {
			f.strips = append(f.strips, strip{i, 0, column})
		}
		f.strips[len(f.strips)-1].n++
		next = column + 1
	}
}

func (f *filler) setScaling() {
	s := &f.scaling
	f.sheet.scale(&f.bases, &f.greatest)
	largest := s.SetBases(&f.bases, &f.greatest, f.wanted)
	s.Factor, s.Power = float64(f.factor), exact.Power(f.places)
	if f.stat == Sum {
		var scale float64
		scale, f.inFloats = f.table.Sums.Room(float64(largest)*s.Factor*float64(f.longest), f.places)
		s.Factor *= scale
	}
}

// mark adds the columns of some lanes to a set.
func (f *filler) mark(set *Set, lanes uint64) {
	if f.squeezed != 0 {
		lanes = vector.SqueezeBits(lanes, f.squeezed)
	}
	for _, s := range f.strips {
		set.add(s.column, lanes>>s.first&(1<<s.n-1))
	}
}

func (f *filler) split(edge int, early, late uint64) {
	switch {
	case !f.slotted:
	case f.page >= 0:
		c := &f.table.Cut[edge]
		c.Early[f.page] |= early
		c.Late[f.page] |= late
	default:
		f.mark(&f.table.Cut[edge].Early, early)
		f.mark(&f.table.Cut[edge].Late, late)
	}
}

func (f *filler) pour(bucket int, t *total, end cut) {
	at, values := bucket*f.table.Stride, f.table.Value
	switch {
	case f.stat == Count:
		values = nil
	case f.stat == Last:
		f.pourLast(at, t, end)
		values = nil
	case f.stat == Sum && (t.carries || !f.inFloats):
		f.pourLarge(at, t)
		values = nil
	}
	if f.squeezed != 0 {
		vector.Squeeze(&t.Count, f.squeezed)
		vector.Squeeze(&t.Figure, f.squeezed)
	}
	for _, s := range f.strips {
		own := values[min(at+s.column, len(values)):]
		t.Pour(combiners[f.stat], f.table.Count[at+s.column:][:s.n], own, s.first, &f.scaling)
	}
}

func (f *filler) pourBlocks(bucket int, blocks stretch) bool {
	s, t := &f.group, f.table
	if f.sheet != sheet(s) || f.squeezed != 0 || len(f.strips) > fewStrips || f.stat == Last || f.stat == Sum && !f.inFloats {
		return false
	}
	lists := vector.Lists{N: blocks.to - blocks.from, Lanes: s.page.Lanes, Rows: s.blockRows, By: combiners[f.stat]}
	if f.stat != Count && s.load(&s.figures, figureOf[f.stat]) {
		lists.Figures = s.figures.from(blocks.from)
	}
	if !s.load(&s.counts, dayfile.Absent) {
		return true
	}
	lists.Absent = s.counts.from(blocks.from)
	for _, own := range f.strips {
		at := margin + bucket*t.Stride + own.column - own.first%vector.Block
		lists.Pour(t.counts[at:], t.values[at:], own.first, own.first+own.n, t.Stride, &f.scaling)
	}
	return true
}

// pourLarge adds sums lane by lane.
func (f *filler) pourLarge(at int, t *total) {
	for lane := range eachLane(f.wanted) {
		i, n := at+int(f.columns[lane]), t.integer(lane, f.bases[lane])
		if f.inFloats {
			f.table.Value[i] += float64(n) * f.scaling.Factor
		} else {
			f.table.Sums.AddProduct(i, n, f.factor, f.places)
		}
	}
}

// pourLast finds the last readings of the lanes for which the table has no later ones.
func (f *filler) pourLast(at int, t *total, end cut) {
	times := f.table.Time[at:]
	unknown := func(r int, lanes uint64) uint64 { // the rows that one lane needs serve the others too
		for after := f.timeOf(r); lanes != 0 && times[f.columns[bits.TrailingZeros64(lanes)]] >= after; {
			lanes &= lanes - 1
		}
		return lanes
	}
	f.lastBefore(end, vector.Above(&t.Count, 0)&f.wanted, unknown, func(r int, heights *row, lanes uint64) {
		if steady := lanes &^ f.wandering; bits.OnesCount64(steady) > 2*fewLanes {
			f.pourRow(at, r, heights, steady)
			lanes &^= steady
		}
		for begins := f.timeOf(r); lanes != 0; lanes &= lanes - 1 {
			lane := bits.TrailingZeros64(lanes) % Lanes
			time, column := begins+int64(f.phase[lane]), int(f.columns[lane])
			if f.wandering>>lane&1 != 0 {
				time += int64(f.sheet.offsets(lane)[r])
			}
			if time >= times[column] {
				times[column], f.table.Value[at+column] = time, f.value(f.bases[lane], heights[lane])
			}
		}
	})
}

// pourRow keeps those of some steady lanes' readings in a row that are the latest so far.
func (f *filler) pourRow(at, r int, heights *row, lanes uint64) {
	l := &f.latest
	l.Heights = *heights
	l.Begins, l.Lanes = f.timeOf(r), lanes
	if f.squeezed != 0 {
		vector.Squeeze(&l.Heights, f.squeezed)
		l.Lanes = vector.SqueezeBits(lanes, f.squeezed)
	}
	for _, s := range f.strips {
		l.Pour(f.table.Time[at+s.column:][:s.n], f.table.Value[at+s.column:], s.first, &f.scaling)
	}
}
