package expr

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// maxChanges is how often a subquery's default resolution may change in a range. Each evaluates a window again.
// Time without sources is no change, since the windows on its two sides share nothing.
const maxChanges = 32

// subquery evaluates its expression at each multiple of its resolution that any window holds.
func (c *compiler) subquery(e *parser.SubqueryExpr, moved shift, length int64, s scope) func(*windows) (vector, error) {
	paces, above := c.paces(e, length), s.when
	s.inner, s.shift.offset, s.shift.pinned = true, s.shift.offset+moved.offset, s.shift.pinned || moved.pinned
	s.when = func(whole Instants) (Instants, float64) {
		at, visits := above(whole)
		resolution := paces.finest(moved.of(at))
		return moved.of(at).inside(length, resolution),
			visits + float64(at.Count)*float64(length/resolution+1)/samplesInPoint
	}
	asked, _ := above(c.At)
	c.assumed = append(c.assumed, fmt.Sprint(paces.samplings(moved.of(asked))))
	c.leaves = append(c.leaves, &leaf{scope: s})
	operand, pruned := c.node(e.Expr, s), c.prunings[e].pruned
	return func(w *windows) (all vector, _ error) {
		samplings, changes := paces.samplings(w.ends)
		if changes > maxChanges {
			return nil, wire.TooLargef("the shortest period of a subquery's sources changes over %d times in the range: "+
				"name its resolution, as in [1h:30s]", maxChanges)
		}
		first, rows := 0, map[string][]int{}
		for _, sampling := range samplings {
			some := &windows{w.function, w.length, w.ends.after(first).head(sampling.steps), w.parameter[first:]}
			v, err := c.sample(operand, some, sampling.resolution)
			if err != nil || len(samplings) == 1 {
				return v, err
			}
			if all, err = c.extend(all, rows, v, first, w.ends.Count); err != nil {
				return nil, err
			}
			first += sampling.steps
		}
		if pruned { // then like labels do not make one series
			return all, nil
		}
		return all.merged()
	}
}

// extend puts the points of some series, from one step on, into as many of a vector that have the same labels. Rows
// has the indexes of those.
func (e *evaluation) extend(all vector, rows map[string][]int, pieces vector, first, steps int) (vector, error) {
	used, had := map[string]int{}, len(all)
	at := make([]int, len(pieces))
	for i, piece := range pieces {
		key := string(piece.Labels.Bytes(nil))
		if used[key] == len(rows[key]) {
			rows[key], all = append(rows[key], len(all)), append(all, Series{Labels: piece.Labels})
		}
		at[i] = rows[key][used[key]]
		used[key]++
	}
	if err := e.reserve(had, len(all)-had, steps); err != nil {
		return nil, err
	}
	for i, piece := range pieces {
		if at[i] >= had {
			all[at[i]].Points = make([]bounds.Point, steps)
		}
		copy(all[at[i]].Points[first:], piece.Points)
	}
	return all, nil
}

// sample applies a function to windows of an operand's points, at one resolution.
func (e *evaluation) sample(operand node, w *windows, resolution int64) (vector, error) {
	inside := w.ends.inside(w.length, resolution)
	if inside.Count == 0 {
		return nil, nil
	}
	v, err := operand(inside)
	if err == nil {
		err = e.reserve(0, len(v), w.ends.Count)
	}
	if err != nil {
		return nil, err
	}
	return v, e.inRuns(len(v), inside.Count+w.visits(int(w.length/resolution)), func(from, to int) error {
		var h history
		for i := from; i < to; i++ {
			h.fromPoints(v[i].Points, inside)
			if v[i].Points = w.of(e.ctx, &h); v[i].Points == nil {
				return e.ctx.Err()
			}
		}
		return nil
	})
}

// paces are the resolutions that a subquery may have, the finest first. A window has the first that applies to it.
type paces []pace

// pace is a resolution, and the ends of the windows to which it applies.
type pace struct {
	resolution int64
	ends       []model.Span // in order, and apart
}

var anyTime = model.Span{From: math.MinInt64, To: math.MaxInt64}

// paces returns a subquery's. If it names no resolution, each window has the shortest period of the sources that
// live in it, since a level changes only from one slot to the next.
func (c *compiler) paces(e *parser.SubqueryExpr, length int64) (all paces) {
	if e.Step != 0 || e.StepExpr != nil {
		return paces{{c.length(e.Step.Milliseconds(), e.StepExpr), []model.Span{anyTime}}}
	}
	ends := map[int64][]model.Span{}
	parser.Inspect(e.Expr, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			moved, window := c.reachOf(selector, path, length)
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
	for _, period := range slices.Sorted(maps.Keys(ends)) {
		all = append(all, pace{period, model.Union(ends[period], len(ends[period]))})
	}
	return append(all, pace{int64(wire.Minute), []model.Span{anyTime}})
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
