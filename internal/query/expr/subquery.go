package expr

import (
	"cmp"
	"context"
	"fmt"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/wire"
)

// maxChanges is how often a subquery's default resolution may change in a range. Each evaluates a window again.
// Time without sources is no change, since the windows on its two sides share nothing.
const maxChanges = 32

// subquery evaluates its expression at each multiple of its resolution that any window holds.
func (c *compiler) subquery(e *parser.SubqueryExpr, moved shift, length int64, s scope) func(*windows) (vector, error) {
	paces, above, unshifted := c.paces(e, s), s.when, shift{offset: -s.shift.offset}
	s.inner, s.shift.offset, s.shift.pinned = true, s.shift.offset+moved.offset, s.shift.pinned || moved.pinned
	s.sampled, s.regrouped = true, false
	s.when = func(whole Instants) (Instants, float64) {
		at, visits := above(whole)
		resolution := paces.finest(unshifted.of(at))
		return moved.of(at).inside(length, resolution),
			visits + float64(at.Count)*float64(length/resolution+1)/samplesInPoint
	}
	asked, _ := above(c.At)
	c.assumed = append(c.assumed, fmt.Sprint(paces.samplings(unshifted.of(asked))))
	c.leaves = append(c.leaves, &leaf{scope: s})
	operand, pruned := c.columns(e.Expr, s), c.prunings[e].repeats
	return func(w *windows) (all vector, _ error) {
		samplings, changes := paces.samplings(unshifted.of(w.at))
		if changes > maxChanges {
			return nil, wire.TooLargef("the shortest period of a subquery's sources changes over %d times in the range: "+
				"name its resolution, as in [1h:30s]", maxChanges)
		}
		first, rows := 0, map[string][]int{}
		for _, sampling := range samplings {
			some := *w
			some.ends, some.parameter, some.at = w.ends.after(first).head(sampling.steps), w.parameter[min(first, len(w.parameter)):], w.at.after(first).head(sampling.steps)
			v, err := c.sample(operand, &some, first, sampling.resolution)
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
		key := string(everyLabel.keyOf(nil, piece))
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
		piece.spread(newPoints)
		if at[i] >= had {
			all[at[i]].Points = make([]bounds.Point, steps)
		}
		if piece.isUnseen() {
			if at[i] >= had {
				all[at[i]].unseen = opening(piece.unseen.open, make([]float64, steps))
			}
			copy(all[at[i]].unseen.most[first:], piece.unseen.most)
		}
		copy(all[at[i]].Points[first:], piece.Points)
	}
	return all, nil
}

// sample applies a function to windows of an operand's points, at one resolution. The first window is that of some step.
func (e *evaluation) sample(operand node, w *windows, first int, resolution int64) (vector, error) {
	inside := w.ends.inside(w.length, resolution)
	if inside.Count == 0 {
		return nil, nil
	}
	outer := e.lacking
	if outer != nil {
		e.lacking = make(points.Steps, inside.Count)
	}
	v, err := operand(inside)
	for i := 0; outer != nil && i < w.ends.Count; i++ {
		if e.lacking.HasAny(inside.upTo(w.ends.At(i)-w.length), inside.upTo(w.ends.At(i))) {
			outer.Add(first+i, first+i+1)
		}
	}
	e.lacking = outer
	if err != nil {
		return nil, err
	}
	gaps, err := e.throughTime(v)
	if err := cmp.Or(err, e.reserve(0, len(v), w.ends.Count)); err != nil {
		return nil, err
	}
	var spans []stepRange
	if gaps != nil {
		spans = w.spansIn(inside)
	}
	return v, e.inRuns(len(v), inside.Count+w.visits(int(w.length/resolution)), func(from, to int) error {
		subquery, spare := w.ofSubquery(), new(bounds.Column)
		for i := from; i < to; i++ {
			s, results := &v[i], e.newColumn(w.ends.Count)
			if s.isUnseen() {
				s.unseen = s.inWindows(spans)
			}
			results.SetAbsent()
			err := subquery.Apply(e.ctx, results, s.Column(spare), inside.First, inside.Step)
			if err != nil {
				return err
			}
			s.Points, s.column = nil, results
			if gaps != nil {
				s.dropWithin(gaps[i], spans)
			}
		}
		return nil
	})
}

// Unfold turns the request for a subquery by itself, at one instant, into that for its expression at its own instants.
func (g *Engine) Unfold(ctx context.Context, r Request) (Request, error) {
	e, now := Unwrap(r.Expr).(*parser.SubqueryExpr), r.At.First
	c := g.begin(ctx, r).newCompiler()
	length := c.length(e.Range.Milliseconds(), e.RangeExpr)
	at := c.subqueryShift(e).of(r.At).inside(length, c.paces(e, scope{}).finest(r.At))
	if c.err == nil && at.Count > wire.MaxSteps+1 {
		c.fail(wire.TooLargef("the subquery has %d steps, limit %d: give it a longer resolution, as in [1d:5m]", at.Count-1, wire.MaxSteps))
	}
	// start() and end() remain the instant that was asked about.
	parser.Inspect(e.Expr, func(node parser.Node, _ []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok && selector.StartOrEnd != 0 {
			selector.Timestamp, selector.StartOrEnd = &now, 0
		} else if inner, ok := node.(*parser.SubqueryExpr); ok && inner.StartOrEnd != 0 {
			inner.Timestamp, inner.StartOrEnd = &now, 0
		}
		return nil
	})
	r.Expr, r.At, r.Settling = e.Expr, at, LeaveOut
	return r, c.err
}
