package expr

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

// A listed series has its points in a column from the decoder on, and through the operators that take many series: arithmetic,
// comparisons, joins, functions and aggregations. The other operators, the unseen series and the result have them spread out.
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

func (s *Series) hasPoint() bool {
	if s.column != nil {
		return s.column.HasPoint()
	}
	return bounds.HasPoint(s.Points)
}

// newColumn returns a column whose points may be anything.
func (e *evaluation) newColumn(steps int) *bounds.Column {
	return new(bounds.ColumnIn(take(&e.floats, bounds.ColumnFloats*steps)))
}

// take returns memory for so many items, which may hold anything. It comes from an arena while that lasts.
func take[T any](arena *[]T, n int) []T {
	if n > len(*arena) {
		return make([]T, n)
	}
	room := (*arena)[:n:n]
	*arena = (*arena)[n:]
	return room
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

// pack has a listed series keep its points in a column.
func (e *evaluation) pack(s *Series) {
	if !s.isUnseen() {
		s.column, s.Points = e.columnOf(s), nil
	}
}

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
