package expr

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

// A series has its points in a column from the decoder on, and through the operators that take many series: arithmetic,
// comparisons, joins, functions and aggregations, and on to the text of the answer. The other operators have them spread out.
// See journal/columns-of-floats.md.

func (s *Series) steps() int {
	if s.column != nil {
		return s.column.Len()
	}
	return len(s.Points)
}

func (s *Series) presence(step int) bounds.Presence {
	if s.column != nil {
		return s.column.Presence(step)
	}
	return s.Points[step].Presence
}

func (s *Series) isAbsent(step int) bool {
	if s.column != nil {
		return s.column.IsAbsent(step)
	}
	return s.Points[step].Presence == bounds.Absent
}

// get sets a point to that of a step.
func (s *Series) get(step int, p *bounds.Point) {
	if s.column != nil {
		s.column.Get(step, p)
	} else {
		*p = s.Points[step]
	}
}

func (s *Series) at(step int) (p bounds.Point) {
	s.get(step, &p)
	return p
}

func (s *Series) put(step int, p bounds.Point) {
	if s.column != nil {
		s.column.Put(step, &p)
	} else {
		s.Points[step] = p
	}
}

func (s *Series) drop(step int) {
	if s.column != nil {
		s.column.Drop(step)
	} else {
		s.Points[step] = bounds.Point{}
	}
}

func (s *Series) hasPossible() bool {
	for _, p := range s.eachOdd {
		if p.Presence == bounds.Possible {
			return true
		}
	}
	return false
}

func (s *Series) hasPoint() bool { return s.hasPointIn(0, s.steps()) }

func (s *Series) hasPointIn(from, to int) bool {
	if s.column != nil {
		return s.column.HasPointIn(from, to)
	}
	return bounds.HasPoint(s.Points[from:to])
}

// eachOdd yields, in no order, at least those points that are neither absent nor usual. They must not be changed.
func (s *Series) eachOdd(yield func(int, *bounds.Point) bool) {
	if s.column != nil {
		s.column.EachOdd(yield)
	}
	for step := range s.Points {
		if s.Points[step].Presence != bounds.Absent && !yield(step, &s.Points[step]) {
			return
		}
	}
}

// eachPresent yields, in order, the steps whose points are not absent.
func (s *Series) eachPresent(yield func(step int) bool) {
	if s.column != nil {
		s.column.EachPresent(yield)
	}
	for step := range s.Points {
		if s.Points[step].Presence != bounds.Absent && !yield(step) {
			return
		}
	}
}

// Column returns the points of a series of a result. It may use the memory of a spare column.
func (s *Series) Column(spare *bounds.Column) *bounds.Column {
	if s.column != nil {
		return s.column
	}
	spare.Reset(len(s.Points))
	spare.SetPoints(s.Points)
	return spare
}

// Census counts the points of a series that are not absent, those of them that are not settled, and those that are only possible.
func (s *Series) Census() (all, uncertain, possible int) {
	for _, p := range s.eachOdd {
		all++
		if !p.IsSure() && !p.Settled() {
			uncertain++
		}
		if p.Presence == bounds.Possible {
			possible++
		}
	}
	if s.column != nil {
		all = s.column.Count()
	}
	return all, uncertain, possible
}

// shorten keeps only so many steps.
func (s *Series) shorten(steps int) {
	if s.column != nil {
		s.column.Shorten(steps)
	} else {
		s.Points = s.Points[:steps]
	}
}

// newColumn returns a column whose points may be anything.
func (e *evaluation) newColumn(steps int) *bounds.Column {
	if e.arena != nil {
		room, column := e.arena.floats.take(bounds.ColumnFloats*steps), e.arena.columns.take(1)
		if room != nil && column != nil {
			column[0] = bounds.ColumnIn(room)
			return &column[0]
		}
	}
	return bounds.NewColumn(steps)
}

// setAbsent gives a series without points so many absent ones. A single point is no larger than a column of it.
func (e *evaluation) setAbsent(s *Series, steps int) {
	if steps == 1 {
		s.Points = e.absentPoints(steps)
		return
	}
	s.column = e.newColumn(steps)
	s.column.SetAbsent()
}

// columnOf returns the points of a series as a column, which may be its own.
func (e *evaluation) columnOf(s *Series) *bounds.Column {
	if s.column != nil {
		return s.column
	}
	column := e.newColumn(len(s.Points))
	column.SetPoints(s.Points)
	return column
}

// pack has a series keep its points in a column.
func (e *evaluation) pack(s *Series) { s.column, s.Points = e.columnOf(s), nil }

// spread has a series keep its points one by one, in some memory.
func (s *Series) spread(room func(steps int) []bounds.Point) {
	if s.column != nil {
		s.Points = room(s.column.Len())
		s.column.Spread(s.Points)
		s.column = nil
	}
}

func newPoints(steps int) []bounds.Point { return make([]bounds.Point, steps) }

// spreadAll spreads the points of each series.
func (e *evaluation) spreadAll(v vector) (vector, error) {
	if !slices.ContainsFunc(v, func(s Series) bool { return s.column != nil }) {
		return v, nil
	}
	return v, e.each(len(v), v[0].steps()/4+1, func(i int) { v[i].spread(e.roomFor) })
}

// copied returns a series with its own copy of the points.
func (e *evaluation) copied(s Series) Series {
	if s.column == nil {
		s.Points = slices.Clone(s.Points)
		return s
	}
	column := e.newColumn(s.column.Len())
	column.Copy(s.column)
	s.column = column
	return s
}

// certainSteps tells for each step whether the series certainly has a point.
func (s *Series) certainSteps() []bool {
	certain := slices.Repeat([]bool{true}, s.steps())
	for step := range s.Points {
		certain[step] = s.Points[step].Presence == bounds.Certain
	}
	if s.column != nil {
		for step := range s.column.EachUnusual {
			certain[step] = s.column.Presence(step) == bounds.Certain
		}
	}
	return certain
}
