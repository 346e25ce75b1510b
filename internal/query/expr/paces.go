package expr

import (
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// paces are the resolutions that a subquery may have, the finest first. A window has the first that applies to it.
type paces []pace

// pace is a resolution, and the instants at which it applies. These are the whole expression's: no offset has moved them.
type pace struct {
	resolution int64
	ends       []model.Span // in order, and apart
}

var anyTime = model.Span{From: math.MinInt64, To: math.MaxInt64}

// defaults is what the subqueries without a resolution have in common. At each instant they all take the shortest period
// of the sources that live in any of their windows, since a level changes only from one slot to the next. With a resolution
// for each, a quotient of two sums would be out by the ratio of their periods.
type defaults struct {
	// instants has, for each period, when a source of it lives in some window.
	instants map[int64][]model.Span
	// pins are those of the subqueries around them, or no pin. Instants under different ones cannot be compared.
	pins map[shift]bool
}

// paces returns a subquery's, which stands in a scope.
func (c *compiler) paces(e *parser.SubqueryExpr, s scope) (all paces) {
	if namesResolution(e) {
		return paces{{c.length(e.Step.Milliseconds(), e.StepExpr), []model.Span{anyTime}}}
	}
	if c.defaults == nil {
		c.findDefaults()
	}
	instants := maps.Clone(c.defaults.instants)
	c.addLives(instants, e, s.shift.offset) // it is not among them if a native question was expected to answer it
	if len(c.defaults.pins) > 1 && len(instants) > 1 {
		c.fail(unsupported("a default resolution both inside and outside a subquery with @, for sources of several periods,",
			"name each subquery's resolution, as in [1h:30s]"))
	}
	for _, period := range slices.Sorted(maps.Keys(instants)) {
		all = append(all, pace{period, model.Union(slices.Clone(instants[period]), len(instants[period]))})
	}
	return append(all, pace{int64(wire.Minute), []model.Span{anyTime}})
}

func namesResolution(e *parser.SubqueryExpr) bool { return e.Step != 0 || e.StepExpr != nil }

func (c *compiler) findDefaults() {
	c.defaults = &defaults{instants: map[int64][]model.Span{}, pins: map[shift]bool{}}
	unsampled := map[parser.Expr]bool{} // every instant counts in these
	parser.Inspect(c.Expr, func(node parser.Node, path []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && c.planCall(call) != nil {
			unsampled[Unwrap(call.Args[len(call.Args)-1])] = true
		}
		e, ok := node.(*parser.SubqueryExpr)
		if !ok || namesResolution(e) || unsampled[e] {
			return nil
		}
		var offset int64
		var pin shift
		for _, node := range path {
			if outer, ok := node.(*parser.SubqueryExpr); ok {
				moved := c.subqueryShift(outer)
				if offset += moved.offset; moved.pinned {
					pin = shift{pinned: true, pin: moved.pin}
				}
			}
		}
		c.defaults.pins[pin] = true
		c.addLives(c.defaults.instants, e, offset)
		return nil
	})
}

// addLives adds, for each period, the instants at which a subquery's window has a source of it. The subqueries around it
// have an offset.
func (c *compiler) addLives(instants map[int64][]model.Span, e *parser.SubqueryExpr, offset int64) {
	moved := c.subqueryShift(e)
	for period, ends := range c.endsWithSources(e) {
		spans := slices.Clone(instants[period])
		for _, span := range ends {
			switch end := moved.pin - moved.offset; {
			case span == anyTime || moved.pinned && span.From <= end && end < span.To:
				spans = append(spans, anyTime)
			case !moved.pinned:
				spans = append(spans, model.Span{From: span.From + moved.offset + offset, To: span.To + moved.offset + offset})
			}
		}
		if len(spans) > 0 {
			instants[period] = spans
		}
	}
}

// endsWithSources returns, for each period, the ends of a subquery's windows in which a source of it lives.
func (c *compiler) endsWithSources(e *parser.SubqueryExpr) map[int64][]model.Span {
	ends := map[int64][]model.Span{}
	parser.Inspect(e.Expr, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			moved, window := c.reachOf(selector, path, max(e.Range.Milliseconds(), 1))
			for period, lives := range c.livesOf(selector) {
				for _, life := range lives {
					seen := model.Span{From: life.From + moved.offset, To: min(life.To, wire.MaxTime) + moved.offset + window - 1}
					if !moved.pinned {
						ends[period] = append(ends[period], seen)
					} else if seen.From <= moved.pin && moved.pin < seen.To {
						ends[period] = append(ends[period], anyTime)
					}
				}
			}
		}
		return nil
	})
	return ends
}

// reachOf returns the one shift and window that cover all that a selector reads for a subquery's window. path leads
// from the subquery's expression to the selector.
func (c *compiler) reachOf(e *parser.VectorSelector, path []parser.Node, length int64) (moved shift, window int64) {
	window = length
	descend := func(next shift, length int64) {
		if next.pinned {
			moved, window = next, length
		} else {
			moved.offset, window = moved.offset+next.offset, window+length-1
		}
	}
	own := max(c.Lookback, 1)
	for _, node := range path {
		switch node := node.(type) {
		case *parser.SubqueryExpr:
			descend(c.subqueryShift(node), node.Range.Milliseconds())
		case *parser.MatrixSelector:
			own = node.Range.Milliseconds()
		}
	}
	descend(c.selectorShift(e), own)
	return moved, window
}

// livesOf returns, for each period, the time in which a selector's sources of that period may have a level.
func (c *compiler) livesOf(e *parser.VectorSelector) map[int64][]model.Span {
	s := c.selector(e.LabelMatchers)
	if s.lives == nil {
		s.lives = map[int64][]model.Span{}
		c.fail(c.eachSource(s.Selector, func(source *catalog.Source) {
			lives := s.lives[source.Period]
			life := model.Span{From: source.Start, To: min(source.End, wire.MaxTime) + source.Reach()}
			if source.Start < source.End && (len(lives) == 0 || lives[len(lives)-1] != life) { // most are alike
				s.lives[source.Period] = append(lives, life)
			}
		}))
		for period, lives := range s.lives {
			s.lives[period] = model.Union(lives, len(lives))
		}
	}
	return s.lives
}

// from returns the first span that ends after a time.
func (p pace) from(t int64) (model.Span, bool) {
	if i := sort.Search(len(p.ends), func(i int) bool { return p.ends[i].To > t }); i < len(p.ends) {
		return p.ends[i], true
	}
	return model.Span{}, false
}

// finest returns a resolution that is no coarser than that of any of some windows.
func (all paces) finest(ends Instants) int64 {
	finest := int64(model.Forever)
	for _, p := range all {
		if span, found := p.from(ends.First); found && span.From <= max(ends.last(), ends.First) {
			if finest = min(finest, p.resolution); span.From <= ends.First && ends.last() < span.To {
				break
			}
		}
	}
	return finest
}

// sampling is some windows in a row that have one resolution.
type sampling struct {
	resolution int64
	steps      int
}

// samplings divides some windows by their resolution, and counts how often that changes between windows with sources.
// It stops once that is over maxChanges.
func (all paces) samplings(ends Instants) (found []sampling, changes int) {
	for wasIdle := true; ends.Count > 0 && changes <= maxChanges; {
		i, until := all.at(ends.First)
		steps, idle := ends.upTo(min(until-1, ends.last())), i == len(all)-1
		if n := len(found); n > 0 && found[n-1].resolution == all[i].resolution {
			found[n-1].steps += steps
		} else if found = append(found, sampling{all[i].resolution, steps}); !idle && !wasIdle {
			changes++
		}
		ends, wasIdle = ends.after(steps), idle
	}
	return found, changes
}

// at returns the index of the pace of the window that ends at a time, and until when later windows have it too.
func (all paces) at(t int64) (index int, until int64) {
	until = anyTime.To
	for i, p := range all {
		span, found := p.from(t)
		if found && span.From <= t {
			return i, min(until, span.To)
		}
		if found {
			until = min(until, span.From)
		}
	}
	panic("the last pace applies at any time")
}
