package dayfile

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Audit works out every stored figure of the group again from its facts, in other ways than the writer does, and fails
// with [codec.ErrMalformed] if any differs.
func (g *Group) Audit() error {
	h, err := g.Head()
	if err != nil {
		return err
	}
	a := audit{Group: g}
	e := g.entry
	if e.Kind != Loose {
		a.present = make([]laneSet, h.Rows+1)
		a.ok(a.Chains(func(lane int, chains []model.Chain) { a.chains[lane] = chains }))
	}
	if e.HasTotals {
		a.level.Reset(make([]float64, model.Day/e.Period))
	}
	for lane := 0; lane < h.Lanes && a.err == nil; lane++ {
		a.lane(lane)
	}
	a.check("the number of readings", a.readings == e.Readings)
	a.check("the bridge", a.bridge == e.Bridge)
	if e.HasTotals && a.err == nil {
		a.totals()
	}
	if e.Kind != Loose && a.err == nil {
		a.presence()
	}
	return a.err
}

// audit is what the facts of a group have given so far, and what is stored.
type audit struct {
	*Group
	err error

	chains [MaxLanes][]model.Chain
	stored []laneFigures // of a page, for the whole day and then for each block

	runs             []model.Fact
	known            []model.Known
	values, standing []float64
	readings, bridge int64
	hourly           [dayHours]int64
	level            vector.Sums
	present          []laneSet // in each row, and after the last
}

// laneFigures is what a page has for a block.
type laneFigures struct {
	readings        vector.Row
	sums            [PageLanes]exact.Sum
	least, greatest [PageLanes]float64
}

// ok notes an error, and tells whether there has been none.
func (a *audit) ok(err error) bool {
	a.err = cmp.Or(a.err, err)
	return a.err == nil
}

func (a *audit) check(what string, right bool) {
	if !right && a.err == nil {
		a.err = a.failure(fmt.Errorf("%w: its facts do not agree with %s", codec.ErrMalformed, what))
	}
}

func equal(a, b exact.Sum) bool { return a == b || !a.Less(b) && !b.Less(a) }

// read reads a lane's facts in a span, which is later than its last.
func (a *audit) read(lane int, span model.Span) bool {
	var err error
	a.runs, err = a.Runs(a.runs[:0], lane, span)
	a.values = a.values[:0]
	for i := range a.runs {
		a.values = append(a.values, a.runs[i].Values...)
	}
	a.readings, a.known = a.readings+int64(len(a.values)), appendKnown(a.known, a.runs)
	return a.ok(err)
}

// appendKnown adds runs to some stretches of consecutively numbered readings.
func appendKnown(known []model.Known, runs []model.Fact) []model.Known {
	for i := range runs {
		k, last := runs[i].Known(), len(known)-1
		if last >= 0 && k.Epoch == known[last].Epoch && k.Before == known[last].Before+known[last].Count {
			known[last].To, known[last].Count = k.To, known[last].Count+k.Count
		} else {
			known = append(known, k)
		}
	}
	return known
}

func (a *audit) lane(lane int) {
	numbers, err := a.Numbering(lane)
	if !a.ok(err) {
		return
	}
	a.known = a.known[:0]
	if a.entry.Kind == Loose {
		a.looseLane(lane)
	} else if a.read(lane, model.Always) {
		a.beatenLane(lane)
	}
	a.check("the numbers", slices.Equal(numbers.AppendKnown(nil), a.known))
}

func (a *audit) beatenLane(lane int) {
	h := &a.head
	chains, bridge := model.AppendChains(nil, a.runs, h.Width, (h.Width-h.Start%h.Width)%h.Width)
	a.check("the chains", slices.Equal(chains, a.chains[lane]))
	if lane%PageLanes == 0 {
		a.readPage(lane / PageLanes)
	}
	if a.err != nil {
		return
	}
	a.bridge = max(a.bridge, bridge)
	a.addPresence(lane)
	var sum exact.Sum
	cut := cutter{runs: a.runs}
	for block := range h.Blocks {
		from, to := cut.until(h.Start + int64((block+1)*h.BlockRows)*h.Width)
		own := exact.Total(a.values[from:to])
		a.figures(&a.stored[1+block], lane%PageLanes, a.values[from:to], own)
		sum = sum.Add(own)
	}
	a.figures(&a.stored[0], lane%PageLanes, a.values, sum)
	if a.entry.HasTotals {
		a.addChains()
	}
}

// cutter cuts a lane's readings at rising times.
type cutter struct {
	runs         []model.Fact
	passed, done int // the readings of earlier runs, and those before the last cut
}

// until returns which readings lie between the last cut and a time.
func (c *cutter) until(time int64) (from, to int) {
	for ; len(c.runs) > 0 && c.runs[0].Last() < time; c.runs = c.runs[1:] {
		c.passed += c.runs[0].Len()
	}
	from, c.done = c.done, c.passed
	if len(c.runs) > 0 {
		c.done += c.runs[0].Before(time)
	}
	return min(from, c.done), c.done
}

func describes(values []float64, readings int64, least, greatest float64) bool {
	low, high := vector.Extremes(values)
	return readings == int64(len(values)) && (readings == 0 || least == low && greatest == high)
}

// looseLane takes a block at a time, since a lane may have too many readings to hold.
func (a *audit) looseLane(lane int) {
	for _, b := range a.loose.of(lane) {
		if a.read(lane, model.Span{From: b.First, To: b.Last + 1}) {
			a.check("a loose block's figures", describes(a.values, b.Readings, b.Least, b.Greatest) && equal(b.Sum, exact.Total(a.values)))
		}
	}
}

func (a *audit) figures(f *laneFigures, i int, values []float64, sum exact.Sum) {
	a.check("a lane's figures", describes(values, int64(f.readings[i]), f.least[i], f.greatest[i]) && equal(f.sums[i], sum))
}

// unpack reads the numbers of a page, and returns what follows them.
func (a *audit) unpack(dst *vector.Row, b []byte, page int) []byte {
	rest, ok := vector.ReadLanes(dst[:], b, a.head.Pages[page].Lanes)
	a.check("the size of a record", ok)
	return rest
}

// readPage reads the stored figures of a page.
func (a *audit) readPage(page int) {
	h, p := &a.head, &a.head.Pages[page]
	var records [figureCount][]byte
	for f := range figureCount {
		var err error
		records[f], err = a.Figures(f, page)
		a.ok(err)
	}
	a.stored = buffers.Sized(a.stored, 1+h.Blocks)
	for block := WholeDay; block < h.Blocks && a.err == nil; block++ {
		f := &a.stored[1+block]
		if block == WholeDay {
			a.unpack(&f.readings, p.Readings, page)
		} else {
			records[Absent] = a.unpack(&f.readings, records[Absent], page)
			for i, absent := range f.readings {
				f.readings[i] = int32(h.BlockRows) - absent
			}
		}
		if a.entry.Kind == Columns {
			a.ok(cmp.Or(a.ColumnSums(&f.sums, page, block), a.ColumnExtremes(&f.least, Least, page, block), a.ColumnExtremes(&f.greatest, Greatest, page, block)))
			continue
		}
		var low, high, least, greatest vector.Row
		from := &records
		if block == WholeDay {
			from = &[figureCount][]byte{Sums: p.SumLow, Least: p.Least, Greatest: p.Greatest}
			a.unpack(&high, p.SumHigh, page)
		}
		from[Sums], from[Least], from[Greatest] = a.unpack(&low, from[Sums], page), a.unpack(&least, from[Least], page), a.unpack(&greatest, from[Greatest], page)
		for i := range p.Lanes {
			f.sums[i] = scale{h.Places, h.Factor}.sum(int64(low[i]) + int64(high[i])<<lowBits + int64(f.readings[i])*p.Bases.At(i))
			f.least[i], f.greatest[i] = h.value(page*PageLanes+i, least[i]), h.value(page*PageLanes+i, greatest[i])
		}
	}
	if a.entry.Kind == Rows && a.err == nil {
		a.checkpoints(page)
	}
}

// checkpoints compares each checkpoint of a page with where the tiles before it lead.
func (a *audit) checkpoints(page int) {
	h, lanes := &a.head, a.head.Pages[page].Lanes
	var rows [TileRows]vector.Row
	var stored, reached vector.Row
	for tile := 0; a.err == nil; tile++ {
		if h.HasCheckpoint(tile) {
			b, err := a.Checkpoint(page, tile)
			a.ok(err)
			a.unpack(&stored, b, page)
			a.check("a checkpoint", tile == 0 || slices.Equal(stored[:lanes], reached[:lanes]))
			reached = stored
		}
		if tile == h.Tiles || !a.ok(a.Tile(a.room.someTile(), page, tile)) {
			return
		}
		_, n := h.RowsOf(tile)
		a.room.tile.Heights(rows[:n], &reached)
		reached = rows[n-1]
	}
}
