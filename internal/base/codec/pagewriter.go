package codec

import (
	"encoding/binary"
	"math"

	"github.com/lacuna-archive/lacuna/model"
)

const minute = 60_000

// tileWidths divide a day, and each other or an hour. The last holds a reading in every millisecond.
var tileWidths = []int64{
	model.Day, 12 * model.Hour, 8 * model.Hour, 4 * model.Hour, 2 * model.Hour, model.Hour,
	30 * minute, 20 * minute, 10 * minute, 4 * minute, 2 * minute, minute, 20_000, 10_000, 2000, 1000, 100,
}

// PageWriter builds the pages of one day, and reuses its memory from one to the next.
type PageWriter struct {
	Day int64 // the time at which the day begins

	firstID     model.SourceID
	width       int64
	first, last int64
	dir         [dirLists][]int64
	cells       []draftCell // by source, then time
	cellsEnd    []int       // for each source
	firsts      []int64     // each source's first integer
	data        []byte      // of the cells
	numbers     []byte
	numbersAt   []int64
	floats      []byte

	values      []float64
	ints, times []int64
	assembly
}

// draftCell is a cell that has readings. Its integers are not yet counted from a base.
type draftCell struct {
	summary
	tile, lastTime int64
	n              int
	from, to       int // its bytes
	odd            bool
}

// Len returns the number of sources in the page so far.
func (w *PageWriter) Len() int { return len(w.cellsEnd) }

// Add adds a source, which is later than the others and has at least one fact. Its runs are in time
// order and lie in the day. Add returns false if the source needs a new page: Finish this one first.
func (w *PageWriter) Add(id model.SourceID, runs, marks []model.Fact) bool {
	var period int64
	if len(runs) > 0 {
		period = runs[0].Period
	} else {
		period = marks[0].Period
	}
	beat, count := usualRhythm(runs, period, w.Day)
	widths := tileWidths
	for len(widths) > 1 && widths[0] > chunkLen*beat.step {
		widths = widths[1:]
	}
	if w.Len() == 0 {
		w.firstID, w.first, w.last = id, model.Forever, -1
		for w.width = widths[0]; !w.addCells(runs, beat, count); w.width = widths[0] {
			widths = widths[1:]
		}
	} else if w.Len() == PageSources || id.Metric() != w.firstID.Metric() ||
		widths[0] > 2*w.width && count > chunkLen || !w.addCells(runs, beat, count) {
		return false
	}
	w.set(dirSource, int64(id-w.firstID))
	w.set(dirPeriod, period)
	w.numbersAt = append(w.numbersAt, int64(len(w.numbers)))
	w.numbers = appendNumbers(w.numbers, runs, marks, w.Day, period, beat.step)
	return true
}

func (w *PageWriter) set(list int, v int64) { w.dir[list] = append(w.dir[list], v) }

// usualRhythm takes the step and phase from the longest run, and counts the readings.
func usualRhythm(runs []model.Fact, period, day int64) (r rhythm, count int) {
	var longest model.Fact
	for i := range runs {
		if count += runs[i].Len(); runs[i].Len() > longest.Len() {
			longest = runs[i]
		}
	}
	switch n := int64(longest.Len()); {
	case n > 1 && longest.Times == nil:
		r.step = longest.Step
	case n > 1:
		r.step = max(((longest.Last()-longest.Time)/(n-1)+period/2)/period, 1) * period
	case count > 1:
		r.step = max((runs[count-1].Time-runs[0].Time)/int64(count-1)/period, 1) * period
	default:
		r.step = period
	}
	r.phase = max(longest.Time-day, 0) % r.step
	return r, count
}

// addCells encodes a source's readings, unless one of its cells would be too long for a chunk.
func (w *PageWriter) addCells(runs []model.Fact, beat rhythm, count int) bool {
	w.values, w.ints = w.values[:0], sized(w.ints, count)
	for i := range runs {
		w.values = append(w.values, runs[i].Values...)
	}
	cells, data := len(w.cells), len(w.data)
	places, factor := toInts(w.ints, w.values)
	for {
		w.cells, w.data = w.cells[:cells], w.data[:data]
		if !w.cut(runs, beat, places == rawPlaces) {
			w.cells, w.data = w.cells[:cells], w.data[:data]
			return false
		}
		if w.describe(w.cells[cells:], places == rawPlaces) {
			break
		}
		places = rawPlaces
	}
	w.cellsEnd = append(w.cellsEnd, len(w.cells))
	lastTime := w.Day
	if count > 0 {
		lastTime = runs[len(runs)-1].Last()
		w.first, w.last = min(w.first, runs[0].Time), max(w.last, lastTime)
	}
	w.set(dirStep, beat.step)
	w.set(dirPhase, beat.phase)
	w.set(dirCount, int64(count))
	w.set(dirPlaces, int64(places))
	w.set(dirFactor, factor)
	w.set(dirLastTime, lastTime-w.Day)
	return true
}

// cut appends a cell for each tile in which the runs have readings.
func (w *PageWriter) cut(runs []model.Fact, beat rhythm, raw bool) bool {
	var prev draftCell
	for at, done := 0, 0; len(runs) > 0; {
		first := runs[0].At(at)
		c := draftCell{tile: (first - w.Day) / w.width, from: len(w.data)}
		start := w.Day + c.tile*w.width
		if runs, at = w.take(&c, runs, at, start+w.width, beat.step); c.n > chunkLen {
			return false
		}
		if done == 0 {
			prev.last, prev.lastTime = w.ints[0], first-beat.step
		}
		c.odd = len(w.times) > 0 || first != start+beat.phase || int64(c.n)*beat.step != w.width || prev.lastTime != first-beat.step
		if c.odd {
			w.data = appendClock(w.data, start, prev.lastTime, first, beat.step, c.n, w.times)
		}
		if raw {
			w.data = appendRaw(w.data, w.values[done:done+c.n])
		} else {
			w.data, c.summary = appendChunk(w.data, prev.last, w.ints[done:done+c.n])
		}
		c.to, done = len(w.data), done+c.n
		w.cells, prev = append(w.cells, c), c
	}
	return true
}

// take counts into c the readings before end, from index at of the first run on, and returns
// where the next begin. It leaves their times in w.times unless they are one step apart.
func (w *PageWriter) take(c *draftCell, runs []model.Fact, at int, end, step int64) ([]model.Fact, int) {
	w.times = w.times[:0]
	for len(runs) > 0 && runs[0].At(at) < end {
		f := &runs[0]
		to := f.Before(end)
		alone := c.n == 0 && f.Times == nil && f.Step == step && (len(runs) == 1 || runs[1].Time >= end)
		if c.n += to - at; c.n > chunkLen {
			return nil, 0
		}
		for ; at < to && !alone; at++ {
			w.times = append(w.times, f.At(at))
		}
		if c.lastTime, at = f.At(to-1), to; to == f.Len() {
			runs, at = runs[1:], 0
		}
	}
	if len(w.times) == 1 || evenStep(w.times) == step {
		w.times = w.times[:0]
	}
	return runs, at
}

// describe adds a source's totals to the directory, unless they are too large for its integers.
func (w *PageWriter) describe(cells []draftCell, raw bool) bool {
	var s summary
	var first int64
	n := int64(len(w.values))
	switch {
	case n == 0:
	case raw:
		least, top := Extremes(w.values, math.Inf(1), math.Inf(-1))
		s.least = int64(len(w.floats))
		s = summary{least: s.least, top: s.least, last: s.least, sum: s.least * n}
		for _, v := range [...]float64{reduce(Sum, w.values), least, top, w.values[n-1]} {
			w.floats = binary.LittleEndian.AppendUint64(w.floats, math.Float64bits(v))
		}
	default:
		s.least, s.top = cells[0].least, cells[0].top
		for _, c := range cells {
			s = summary{s.sum + c.sum, min(s.least, c.least), max(s.top, c.top), c.last}
		}
		if s.top-s.least >= 1<<(maxWidth-1)/n || max(s.top, -s.least) >= 1<<62/n {
			return false
		}
		first = w.ints[0] - s.least
	}
	w.set(dirBase, s.least)
	w.set(dirTop, s.top-s.least)
	w.set(dirTotal, s.sum-s.least*n)
	w.set(dirLast, s.last-s.least)
	w.firsts = append(w.firsts, first)
	return true
}
