package judge

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strconv"

	"github.com/lacuna-archive/lacuna/client"
)

// course is a level over time: it has each step's bounds from that step's time to the next one's.
type course []step

// step is a level that lasts. Its figures are NaN where there is certainly no level.
type step struct {
	from int64
	cell
}

func (c course) at(t int64) *cell {
	return &c[sort.Search(len(c), func(i int) bool { return c[i].from > t })-1].cell
}

// levels is what one state of one source says of its level.
type levels struct {
	known course
	// examples are the levels in some histories that the state allows. Honest bounds contain them all.
	examples [3]course
	// lived is each bucket's time between the source's start and end, and holed the part that lies in holes.
	lived, holed []int64
}

// lookBack is how long before a level question's buckets the source's windows begin.
func (s *source) lookBack() int64 { return max(0, s.hold-s.period) }

// distrustPauses returns the holes that count in the level of a source without a hold: the gaps that
// are full, and a tail in every other slot of its life that has no stored reading.
func (s *source) distrustPauses(holes []hole, readings []atom, end int64) []hole {
	var taken []hole
	for _, a := range readings {
		taken = append(taken, hole{from: floor(a.time, s.period), to: floor(a.time, s.period) + s.period})
	}
	for _, h := range holes {
		if h.first > 0 && (h.last-h.first+1)*s.period == h.to-h.from {
			taken = append(taken, h)
		}
	}
	slices.SortFunc(taken, func(a, b hole) int { return cmp.Compare(a.from, b.from) })
	var all []hole
	free := s.start
	for _, h := range append(taken, hole{from: end}) {
		if free < h.from {
			all = append(all, hole{from: free, to: h.from})
		}
		if free = h.to; h.first > 0 {
			all = append(all, h)
		}
	}
	return all
}

// course works out the level from one time to another, as over=last on the window that ends with
// each slot. It can change only while a reading or a hole's edge passes through that window.
func (s *source) course(readings []atom, holes []hole, l limits, from, to int64) course {
	changes := []int64{from}
	change := func(t int64) {
		if from < t && t < to {
			changes = append(changes, t)
		}
	}
	for _, a := range readings {
		change(floor(a.time, s.period))
		change(floor(a.time, s.period) + s.period + s.lookBack())
	}
	for _, h := range holes {
		for later := int64(0); later <= s.lookBack(); later += s.period {
			change(h.from + later)
			change(min(h.to, to) + later)
		}
	}
	slices.Sort(changes)
	var c course
	for _, t := range slices.Compact(changes) {
		slot := floor(t, s.period)
		c = append(c, step{t, s.cells(readings, holes, l, "last", []int64{slot - s.lookBack(), slot + s.period})[0]})
	}
	return c
}

// example is the level in a history in which every absent reading had one value. Those of a gap
// lie in its first slots, and tails are either full or empty.
func (s *source) example(readings []atom, holes []hole, value float64, fullTails bool, from, to int64) course {
	var filled []hole
	for _, h := range holes {
		if h.first > 0 {
			h.to = h.from + (h.last-h.first+1)*s.period
		} else if h.to = min(h.to, ceil(to, s.period)); !fullTails || h.to <= h.from {
			continue
		}
		filled = append(filled, hole{first: 1, last: (h.to - h.from) / s.period, from: h.from, to: h.to})
	}
	return s.course(readings, filled, limits{value, value}, from, to)
}

// level fills in a view for a level question. The readings and holes are all those that touch a window.
func (s *source) level(v *view, readings []atom, holes []hole, end int64, edges []int64) {
	from, to := edges[0], edges[len(edges)-1]
	v.levels = &levels{}
	for i := range len(edges) - 1 {
		overlap := func(from, to int64) int64 { return max(0, min(to, edges[i+1])-max(from, edges[i])) }
		var holed int64
		for _, h := range holes {
			holed += overlap(h.from, h.to)
		}
		v.levels.lived, v.levels.holed = append(v.levels.lived, overlap(s.start, end)), append(v.levels.holed, holed)
	}
	if v.report.HoldUnknown = s.hold == 0; s.hold == 0 {
		holes = s.distrustPauses(holes, readings, end)
	}
	v.report.Counts = s.counts(holes, len(v.readings), from-s.lookBack(), to)
	for i := range len(edges) - 1 {
		stored := len(between(readings, edges[i], edges[i+1]))
		v.cells = append(v.cells, cell{Counts: s.counts(holes, stored, edges[i]-s.lookBack(), edges[i+1])})
	}
	v.levels.known = s.course(readings, holes, v.limits, from, to)
	v.levels.examples = [...]course{
		s.example(readings, holes, v.limits.lo, false, from, to),
		s.example(readings, holes, v.limits.lo, true, from, to),
		s.example(readings, holes, v.limits.hi, true, from, to),
	}
}

// groupCourse combines sources at each instant from one time to another.
func groupCourse(sources []course, across string, from, to int64) course {
	changes := []int64{from}
	for _, c := range sources {
		for _, s := range c {
			if from < s.from && s.from < to {
				changes = append(changes, s.from)
			}
		}
	}
	slices.Sort(changes)
	var all course
	cells := make([]*cell, len(sources))
	for _, t := range slices.Compact(changes) {
		for i, c := range sources {
			cells[i] = c.at(t)
		}
		g := combine(cells, across)
		// Here the counts of an instant say only whether a source takes part: certainly, or in what is stored.
		if slices.ContainsFunc(cells, (*cell).certain) {
			g.AtLeast = 1
		}
		if across == "sum" || across == "count" {
			if g.AtLeast = 1; g.Stored == 0 {
				g.observed = 0
			}
			if g.Stored+g.Missing == 0 {
				g.lower, g.upper = 0, 0
			}
		}
		all = append(all, step{t, g})
	}
	return all
}

// spell is a level, and for how many milliseconds it lasts.
type spell struct {
	level  float64
	length int64
}

// overTime reduces one figure of a course over the time from one moment to another that has it.
func (c course) overTime(then string, from, to int64, figure func(*cell) float64) float64 {
	if then == "last" {
		return figure(c.at(to - 1))
	}
	var spells []spell
	var length int64
	var area float64
	c.each(from, to, func(level *cell, ms int64) {
		if x := figure(level); !math.IsNaN(x) {
			spells, length, area = append(spells, spell{x, ms}), length+ms, area+x*float64(ms)
		}
	})
	slices.SortFunc(spells, func(a, b spell) int { return cmp.Compare(a.level, b.level) })
	switch {
	case length == 0:
		return math.NaN()
	case then == "avg":
		return area / float64(length)
	case then == "integral":
		return area / 1000
	case then == "min":
		return spells[0].level
	}
	percent, err := strconv.ParseInt(then[1:], 10, 64)
	if err != nil { // max
		percent = 100
	}
	i, passed := 0, spells[0].length
	for ; passed*100 < percent*length; passed += spells[i].length {
		i++
	}
	return spells[i].level
}

// each visits the steps that overlap a span, with the length of the overlap.
func (c course) each(from, to int64, visit func(level *cell, ms int64)) {
	for i := range c {
		end := to
		if i+1 < len(c) {
			end = min(to, c[i+1].from)
		}
		if ms := end - max(from, c[i].from); ms > 0 {
			visit(&c[i].cell, ms)
		}
	}
}

// levelFigures returns a group's cells in a level question.
func levelFigures(views []*view, starts []int64, q *client.Query, edges []int64) []cell {
	begins, to := max(edges[0], slices.Min(starts)), edges[len(edges)-1]
	combined := func(of func(*levels) course) course {
		var sources []course
		for _, v := range views {
			sources = append(sources, of(v.levels))
		}
		return groupCourse(sources, q.Across, begins, to)
	}
	known := combined(func(l *levels) course { return l.known })
	var examples []course
	for i := range views[0].levels.examples {
		if views[0].levels.examples[i] != nil {
			examples = append(examples, combined(func(l *levels) course { return l.examples[i] }))
		}
	}
	cells := make([]cell, len(edges)-1)
	for i := range cells {
		c := &cells[i]
		*c = blankCell()
		var lived, holed int64
		for _, v := range views {
			n := v.cells[i].Counts
			c.Stored, c.Missing, c.InTail = c.Stored+n.Stored, c.Missing+n.Missing, c.InTail+n.InTail
			lived, holed = lived+v.levels.lived[i], holed+v.levels.holed[i]
		}
		c.coverage = 1 - float64(holed)/float64(max(lived, 1))
		if from := max(edges[i], begins); from < edges[i+1] {
			c.reduceLevel(known, examples, q.Then, from, edges[i+1])
		}
	}
	return cells
}

// reduceLevel sets the figures of a cell whose counts are set.
func (c *cell) reduceLevel(known course, examples []course, then string, from, to int64) {
	lower, upper := func(c *cell) float64 { return c.lower }, func(c *cell) float64 { return c.upper }
	c.observed = known.overTime(then, from, to, func(c *cell) float64 { return c.observed })
	c.lower, c.upper = known.overTime(then, from, to, lower), known.overTime(then, from, to, upper)
	open, seen := false, false
	known.each(from, to, func(level *cell, _ int64) {
		open, seen = open || level.optional(), seen || level.Stored > 0
		c.magnitude = max(c.magnitude, level.magnitude)
	})
	if then == "integral" {
		c.magnitude *= float64(to-from) / 1000
	}
	if c.Missing > 0 && !seen {
		c.observed = math.NaN()
	}
	// An instant that may or may not have a level waives tightness, but not the truth.
	if open && !math.IsNaN(c.lower) {
		c.lower, c.upper = math.Inf(-1), math.Inf(1)
	}
	for _, example := range examples {
		switch x := example.overTime(then, from, to, lower); {
		case math.IsNaN(c.tightLower):
			c.tightLower, c.tightUpper = x, x
		case !math.IsNaN(x):
			c.tightLower, c.tightUpper = min(c.tightLower, x), max(c.tightUpper, x)
		}
	}
}
