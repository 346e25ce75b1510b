package tile

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file fills tables from groups that keep their readings lane by lane. A block within one bucket is added by its
// figures, and any other as runs.

type columnRoom struct {
	column   dayfile.Column
	times    []int64
	sums     [Lanes]exact.Sum
	extremes [Lanes]float64
}

// addColumns adds the open group of columns.
func (f *filler) addColumns(columns []int16) error {
	s := &f.group
	lanes := lanesOf(columns)
	if len(f.decoded) > 0 {
		s.wanted = append(s.wanted, dayfile.ChainsRecord)
	}
	if f.figured {
		s.wantFigures(f.stat, &lanes)
	}
	s.wantValues(f.decoded, &lanes)
	if err := s.fetch(); err != nil {
		return err
	}
	for page := range lanes.pages() {
		s.turn(page)
		f.phase = row{} // any will do, unless the walk sets it
		f.take(s, lanes[page])
		f.placing = &f.placings[0]
		f.columns = pageOf(columns, page)
		if f.whole {
			f.addFigures(stretch{0, s.head.Blocks}, f.addFigure(dayfile.WholeDay, f.wanted))
		}
		for _, l := range slices.Backward(f.legs) {
			if l.cuts.from < l.cuts.to {
				f.addReadings(l.blocks.from, f.wanted)
			} else {
				f.addFigures(l.blocks, f.wanted)
			}
		}
		if s.err != nil {
			return s.err
		}
	}
	return nil
}

func (f *filler) addFigures(blocks stretch, lanes uint64) {
	for block := blocks.to - 1; block >= blocks.from && lanes != 0; block-- {
		f.addReadings(block, f.addFigure(block, lanes))
	}
}

// addFigure adds a block, or the whole day, that lies in one bucket. It leaves the lanes whose last readings are needed.
func (f *filler) addFigure(block int, lanes uint64) (left uint64) {
	s, t, counts := &f.group, f.table, &f.probe.Count
	rows := stretch{0, s.rows}
	if block == dayfile.WholeDay {
		s.unpack(counts, s.page.Readings)
		lanes &= vector.Above(counts, 0)
	} else {
		rows = stretch{block * s.blockRows, (block + 1) * s.blockRows}
		lanes &= f.presentIn(block)
	}
	if lanes == 0 {
		return 0
	}
	switch f.stat {
	case Sum:
		s.check(s.group.ColumnSums(&f.sums, s.index, block))
	case Min, Max:
		s.check(s.group.ColumnExtremes(&f.extremes, figureOf[f.stat], s.index, block))
	}
	first := t.bucketOf(s.timeOf(rows.from)) * t.Stride
	for lane := range eachLane(lanes) {
		at := first + int(f.columns[lane])
		if f.stat == Last && t.Time[at] < s.timeOf(rows.to) {
			left |= 1 << lane
		} else {
			t.addWhole(at, int(counts[lane]), f.extremes[lane], &f.sums[lane])
		}
	}
	return left
}

// addWhole adds some readings at an index, by their extreme or their sum. They are not its last.
func (t *Table) addWhole(at, n int, extreme float64, sum *exact.Sum) {
	t.add(at, n, extreme, -1)
	if t.Stat == Sum {
		t.Sums.Add(at, *sum)
	}
}

// addReadings adds some lanes of a block as runs. It leaves out jitter that makes no difference.
func (f *filler) addReadings(block int, lanes uint64) {
	s, c := &f.group, &f.column
	jittering := s.known | f.unsteady()
	for lane := range eachLane(lanes) {
		if !s.check(s.group.Column(c, s.index*Lanes+lane, block)) {
			return
		}
		values := c.Values
		for _, filled := range c.Filled {
			n := filled.To - filled.From
			run := model.Fact{Time: s.timeOf(filled.From) + int64(f.phase[lane]), Step: s.width, Values: values[:n]}
			if values = values[n:]; jittering>>lane&1 != 0 {
				f.times = buffers.Sized(f.times, n)
				shiftTimes(&run, f.times, s.offsets(lane)[filled.From:])
			}
			f.table.AddRun(int(f.columns[lane]), &run)
		}
	}
}

// addLoose adds a loose group.
func (f *filler) addLoose(g *dayfile.Group, columns []int16) error {
	t := f.table
	var runs, marks []model.Fact
	for lane, column := range columns {
		if column < 0 {
			continue
		}
		blocks, err := g.LooseBlocks(lane)
		for i := len(blocks) - 1; i >= 0 && err == nil; i-- {
			span := model.Span{From: blocks[i].First, To: blocks[i].Last + 1}.Intersect(t.span)
			if span.Empty() || t.addLooseBlock(int(column), &blocks[i]) {
				continue
			}
			runs, marks, err = g.Facts(runs[:0], marks[:0], lane, span)
			for j := range runs {
				t.AddRun(int(column), &runs[j])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addLooseBlock adds a block by its figures, and tells whether those are enough.
func (t *Table) addLooseBlock(column int, b *dayfile.LooseBlock) bool {
	span := model.Span{From: b.First, To: b.Last + 1}.Whole(max(t.Period, 1))
	bucket := t.bucketOf(span.From)
	if bucket < 0 || bucket+1 == len(t.edges) || t.edges[bucket+1] < span.To {
		return false
	}
	at := bucket*t.Stride + column
	if t.Stat == Last && t.Time[at] <= b.Last {
		return false
	}
	t.addWhole(at, int(b.Readings), [Last + 1]float64{Min: b.Least, Max: b.Greatest}[t.Stat], &b.Sum)
	return true
}
