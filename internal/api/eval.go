package api

import (
	"context"
	"iter"
	"math"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/wire"
)

// What the reply to an expression holds, as figures and as text, for a series and for a point, and for a label in its map.
const evaluatedSeriesBytes, evaluatedPointBytes, evaluatedLabelBytes = 1 << 10, 200, 80

func (s *server) engine() *expr.Engine {
	return &expr.Engine{Archive: s.Queries, Kept: s.Kept, Inventory: countedInventory{s.Keeper}, Now: s.Keeper.Now, Later: s.Keeper.Later}
}

func (s *server) eval(w http.ResponseWriter, r *http.Request) error {
	v, now, err := s.questionParameters(w, r)
	if err != nil {
		return err
	}
	x, err := wire.ParseExpression(v, now)
	if err != nil {
		return err
	}
	return s.evaluate(w, r, x, false)
}

func (s *server) present(w http.ResponseWriter, r *http.Request) error {
	v, err := formParameters(w, r)
	if err != nil {
		return err
	}
	x, err := wire.ParseNow(v)
	if err != nil {
		return err
	}
	// The match becomes part of an expression, so it must be nothing but matchers.
	held := s.Account.Open(r.Context(), asker(r))
	defer held.Release()
	if _, err := s.Queries.ParseMatchers(r.Context(), asker(r), v.Get("match"), held); err != nil {
		return err
	}
	return s.evaluate(w, r, x, true)
}

func (s *server) evaluate(w http.ResponseWriter, r *http.Request, x wire.Expression, lacunasLabels bool) error {
	parsed, err := expr.Parse(r.Context(), x.Expr)
	if err != nil {
		return err
	}
	open, err := s.openLabels(r, parsed)
	if err != nil {
		return err
	}
	now := s.Keeper.Now().UnixMilli()
	request := expr.Request{
		Expr: parsed, Asker: asker(r), Bound: expr.Variant(x.Bound), Estimate: x.Estimate,
		MustMatch: !asksForAbsence(parsed), OpenLabels: open, ShowsMissing: true, LacunasLabels: lacunasLabels,
	}
	switch {
	case x.Step != 0 && x.Wait != 0: // the last steps are what it waits for
		request.At, request.End = expr.Range(x.From, x.To, int64(x.Step)), x.To
	case x.Step != 0:
		request.At, request.End, request.Settling = expr.Range(x.From, x.To, int64(x.Step)), x.To, expr.LeaveOut
	case x.Time != 0:
		request.At = expr.Instant(x.Time)
	default:
		request.At, request.Settling = expr.Instant(now), expr.Present
	}
	return s.answer(w, r, goal{wait: x.Wait, anyChange: true}, func(ctx context.Context) (found finding, _ error) {
		result, err := s.engine().EvaluateEnded(ctx, request)
		if err != nil {
			return found, err
		}
		if request.Settling == expr.Present { // later tries are about the same instant
			request.At, request.Settling = result.At, expr.AsAsked
		}
		if x.Wait != 0 {
			found.reason, now = reasonFor(x, expr.Chooses(parsed), result), s.Keeper.Now().UnixMilli()
		}
		found.send = func(r *http.Request, waited *wire.Waited) error {
			s.warnOfMatchers(r, parsed, result)
			return sendEvaluation(w, r, x, result, now, waited)
		}
		return found, nil
	})
}

func sendEvaluation(w http.ResponseWriter, r *http.Request, x wire.Expression, result *expr.Result, now int64, waited *wire.Waited) error {
	eachSeries := evaluatedSeriesBytes + evaluatedPointBytes*int64(result.At.Count)
	reserved, pairs := int64(len(result.Series)+1)*eachSeries, int64(0)
	for i := range result.Series {
		pairs += int64(result.Series[i].Labels.Len())
	}
	if err := memory.Grow(r.Context(), reserved+pairs*evaluatedLabelBytes); err != nil {
		return err
	}
	reply := evaluation(x, result)
	reply.Sites, _ = query.SitesOf(r.Context())
	reply.Waited = waited
	if x.Step == 0 && x.Time == 0 {
		reply.Age = wire.Duration(now - result.At.First)
	}
	text := &reservedText{ctx: r.Context(), reserved: reserved / 2}
	if err := reply.WriteJSON(text, evaluatedSeries(x, result)); err != nil {
		return err
	}
	return text.send(w)
}

// asksForAbsence reports whether an expression has a use for a selector that matches nothing. In any other,
// that is a typing mistake, which must not give an empty, exact answer.
func asksForAbsence(e parser.Expr) (found bool) {
	parser.Inspect(e, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.Call:
			found = found || node.Func.Name == "absent" || node.Func.Name == "absent_over_time"
		case *parser.BinaryExpr:
			found = found || node.Op == parser.LOR
		}
		return nil
	})
	return found
}

var presences = [...]string{
	bounds.Absent: wire.PresenceAbsent, bounds.Possible: wire.PresencePossible, bounds.Certain: wire.PresenceCertain,
}

// evaluation returns the reply without its series.
func evaluation(x wire.Expression, result *expr.Result) *wire.Evaluation {
	reply := &wire.Evaluation{
		Expr: x.Expr, Times: make([]int64, result.At.Count), Exact: result.Exact(),
		Warnings: result.Warnings, Infos: result.Infos, Corrections: result.Corrections,
	}
	for i := range reply.Times {
		reply.Times[i] = result.At.At(i)
	}
	tolerance, tolerant := toleranceOf(x.Tolerance)
	if tolerant {
		reply.GoodEnough = new(allGoodEnough(result, tolerance))
	}
	return reply
}

// evaluatedSeries yields those of a result that the asker wants. Each uses the memory of the one before.
func evaluatedSeries(x wire.Expression, result *expr.Result) iter.Seq[wire.EvaluatedSeries] {
	tolerance, tolerant := toleranceOf(x.Tolerance)
	least := bounds.Possible
	if x.Certain {
		least = bounds.Certain
	}
	return func(yield func(wire.EvaluatedSeries) bool) {
		s := seriesColumns.Get().(*wire.EvaluatedSeries)
		defer seriesColumns.Put(s)
		for i, series := range result.Series {
			if !slices.ContainsFunc(series.Points, func(p bounds.Point) bool { return p.Presence >= least }) {
				continue
			}
			setColumns(s, series, least)
			columns := *s
			if tolerant {
				for _, p := range series.Points {
					columns.GoodEnough = append(columns.GoodEnough, goodEnough(p, tolerance))
				}
			}
			if x.Estimate {
				columns.Estimate = wire.Floats{result.Estimates[i]}
			}
			if !yield(columns) {
				return
			}
		}
	}
}

var seriesColumns = sync.Pool{New: func() any { return &wire.EvaluatedSeries{Labels: map[string]string{}} }}

// setColumns gives no figures for the points whose presence is below the least.
func setColumns(s *wire.EvaluatedSeries, series expr.Series, least bounds.Presence) {
	clear(s.Labels)
	series.Labels.Range(func(l labels.Label) { s.Labels[l.Name] = l.Value })
	n := len(series.Points)
	s.Value, s.Lower, s.Upper = buffers.Sized(s.Value, n), buffers.Sized(s.Lower, n), buffers.Sized(s.Upper, n)
	s.Presence, s.Missing = buffers.Sized(s.Presence, n), buffers.Sized(s.Missing, n)
	for i := range series.Points {
		p := &series.Points[i]
		s.Presence[i], s.Missing[i] = presences[p.Presence], 0
		s.Value[i], s.Lower[i], s.Upper[i] = math.NaN(), math.NaN(), math.NaN()
		if p.Presence == bounds.Absent {
			continue
		}
		if s.Missing[i] = p.Missing; p.Presence >= least {
			outer := p.Outer()
			s.Lower[i], s.Upper[i] = outer.Lower+0, outer.Upper+0 // which makes 0 of −0
		}
		if p.Settled() {
			s.Value[i] = p.Value()
		}
	}
}
