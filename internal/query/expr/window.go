package expr

import (
	"context"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/model"
)

// windows is a function of a range vector, at some instants.
type windows struct {
	function  bounds.WindowFunction
	length    int64
	ends      Instants
	parameter []bounds.Point
	// at are the instants themselves, before an offset or a pin made ends of them.
	at    Instants
	holes holeRule
}

// windowed is the node of a function of a range vector that no native question answers.
func (c *compiler) windowed(name string, arguments []parser.Expr, s scope) node {
	if c.holes == guessHoles {
		return c.fail(unsupported("an estimate of "+name,
			"estimates are for levels; leave out the estimate, or the range"))
	}
	var ranged, parameter parser.Expr = nil, &parser.NumberLiteral{}
	for _, argument := range arguments {
		if isScalar(argument) {
			parameter = argument
		} else {
			ranged = Unwrap(argument)
		}
	}
	var apply func(*windows) (vector, error)
	function, _ := bounds.WindowFunctionNamed(name)
	var moved shift
	var length int64
	if selector, ok := ranged.(*parser.MatrixSelector); ok {
		if name == "present_over_time" {
			counted := c.node(&parser.Call{Func: parser.Functions["count_over_time"], Args: arguments}, s)
			return c.filtering(counted, nil, func(p bounds.Point, _ []bounds.Point) bounds.Point { return p.At(1) })
		}
		p := c.planRange(selector)
		c.leaves = append(c.leaves, &leaf{plan: p, scope: s, reduced: function.Gist != 0})
		moved, length, apply = p.shift, p.window, func(w *windows) (vector, error) {
			if w.function.Gist != 0 && w.ends.Count <= mostGists {
				pruned := *p // a stream of readings needs all labels, to tell series apart
				pruned.pruning = c.prunings[selector]
				return c.ofGists(&pruned, w)
			}
			return c.ofReadings(p, w)
		}
	} else {
		sub := ranged.(*parser.SubqueryExpr)
		moved, length = c.subqueryShift(sub), c.length(sub.Range.Milliseconds(), sub.RangeExpr)
		if countsSamples(name) {
			c.checkOneResolution(name, sub, s)
		}
		apply = c.subquery(sub, moved, length, s)
	}
	scalar := c.node(parameter, s.reduced())
	n := node(func(at Instants) (vector, error) {
		v, err := scalar(at)
		if err != nil {
			return nil, err
		}
		w := &windows{function, length, moved.of(at), v[0].Points, at, c.holes}
		for i := 0; name == "predict_linear" && i < at.Count; i++ { // it looks ahead of the instant, not of the window
			w.parameter[i] = bounds.Add(w.parameter[i], bounds.Exactly(float64(at.At(i)-w.ends.At(i))/1000))
		}
		return apply(w)
	})
	if name == "last_over_time" || name == "first_over_time" {
		return n
	}
	return n.then(vector.withoutNames)
}

// visits returns the work for one series, in points, if each window has so many samples.
func (w *windows) visits(samples int) int { return w.ends.Count * (4 + samples/samplesInPoint) }

// of returns the function of each window of a series, or nil once ctx has ended.
func (w *windows) of(ctx context.Context, h *history) []bounds.Point {
	points, caller := make([]bounds.Point, w.ends.Count), bounds.NewCaller()
	var window bounds.Window
	for i := range points {
		if h.cut(&window, w.ends.At(i)-w.length, w.ends.At(i)); i%64 == 0 && ctx.Err() != nil {
			return nil
		}
		points[i] = w.call(caller, &window, i)
	}
	return points
}

// call returns the function of the window at a step.
func (w *windows) call(caller *bounds.Caller, window *bounds.Window, step int) bounds.Point {
	if w.holes == ignoreHoles {
		window.Doubts, window.Missing = window.Doubts[:0], 0
	}
	return caller.Call(w.function, window, w.parameter[step])
}

// history is what is known of one series: the readings and holes of a source, or the points of a subquery.
type history struct {
	labels  labels.Labels
	missing int64
	samples []promql.FPoint
	// holes are in time order, and apart.
	holes []hole
	// terms has the holes of each source, in time order too. They say what a window lacks, unless it is a subquery's.
	terms []termHoles
	// points are a subquery's, at some instants, if any has lost something to rounding.
	points []bounds.Point
	at     Instants
}

// hole is a doubt that a window may take part of. It has at most one sample in each of its periods.
type hole struct {
	bounds.Doubt
	period int64
}

func (h *history) fromPoints(points []bounds.Point, at Instants) {
	h.samples, h.holes, h.points, h.at = h.samples[:0], h.holes[:0], nil, at
	for i, p := range points {
		if p.HasLost() {
			h.points = points
		}
		switch t := at.At(i); {
		case p.Presence == bounds.Certain && p.Known():
			h.samples = append(h.samples, promql.FPoint{T: t, F: p.Lower})
			if p.Missing > 0 { // exact, but not complete
				h.holes = append(h.holes, hole{bounds.Doubt{Point: p, First: t, Last: t}, 1})
			}
		case p.Presence != bounds.Absent:
			h.holes = append(h.holes, hole{bounds.Doubt{Point: p, First: t, Last: t, Count: 1}, 1})
		}
	}
}

// cut sets a window to the part of the history in (from, to].
func (h *history) cut(w *bounds.Window, from, to int64) {
	samples := h.samples[sort.Search(len(h.samples), func(i int) bool { return h.samples[i].T > from }):]
	w.Samples = samples[:sort.Search(len(samples), func(i int) bool { return samples[i].T > to })]
	if h.points != nil {
		w.Points, w.Step = h.points[h.at.upTo(from):h.at.upTo(to)], h.at.Step
	}
	h.cutHoles(w, from, to)
}

// cutHoles is cut, but for the samples.
func (h *history) cutHoles(w *bounds.Window, from, to int64) {
	w.From, w.To, w.Doubts, w.Missing = from, to, w.Doubts[:0], 0
	for _, hole := range h.holes[sort.Search(len(h.holes), func(i int) bool { return h.holes[i].Last > from }):] {
		if hole.First > to {
			break
		}
		hole.First, hole.Last = max(hole.First, from+1), min(hole.Last, to)
		slots := int(model.Floor(hole.Last, hole.period)-model.Floor(hole.First, hole.period))/int(hole.period) + 1
		hole.Count = min(hole.Count, slots)
		if len(h.terms) == 0 {
			w.Missing += hole.Missing
		}
		if hole.Count > 0 {
			w.Doubts = append(w.Doubts, hole.Doubt)
		}
	}
	window := model.Span{From: from + 1, To: to + 1}
	terms := h.terms[sort.Search(len(h.terms), func(i int) bool { return h.terms[i].end() > window.From }):]
	for i := 0; i < len(terms) && terms[i].holes[0].From < window.To; i++ {
		w.Missing += terms[i].Absent(terms[i].holes, window).Missing()
	}
}
