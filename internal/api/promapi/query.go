package promapi

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/wire"
)

// grafanaRuleHeader marks the queries of Grafana's alert rules.
const grafanaRuleHeader = "FromAlert"

func (s *server) instant(r *http.Request) (reply, error) {
	f := &form{Values: r.Form}
	at := expr.Instant(f.time("time", s.Now().UnixMilli()))
	every := (&form{Values: r.Form}).duration("step", 0) // which is only a hint, so any text will do
	return s.evaluate(r, f, expr.Request{At: at, Settling: expr.MoveBack, Every: every, ForRule: every > 0}, parser.ValueTypeVector)
}

func (s *server) ranged(r *http.Request) (reply, error) {
	f := &form{Values: r.Form}
	f.require("start", "end", "step")
	start, end, step := f.time("start", 0), f.time("end", 0), f.duration("step", 0)
	switch {
	case f.err != nil:
		return reply{}, f.err
	case end < start:
		return reply{}, wire.Invalidf("end is before start: swap them")
	case (end-start)/step > wire.MaxSteps:
		return reply{}, wire.Invalidf(
			"the range has %d steps, limit %d: choose a longer step", (end-start)/step, wire.MaxSteps)
	}
	request := expr.Request{At: expr.Range(start, end, step), End: end, Settling: expr.LeaveOut, Slides: r.Form.Get("nocache") != "1"}
	return s.evaluate(r, f, request, parser.ValueTypeMatrix)
}

// namingScope adds the corrections, and the sites of a token that has some. Without those, its total would pass for the whole federation's.
func namingScope(e endpoint) endpoint {
	return func(r *http.Request) (reply, error) {
		answer, err := e(r)
		answer.Infos = append(answer.Infos, wire.DescribeCorrections(answer.Corrections)...)
		if sites, limited := query.SitesOf(r.Context()); limited {
			answer.Infos = append(answer.Infos, "the token sees only these sites: "+strings.Join(sites, ", "))
		}
		return answer, err
	}
}

// executionError gives too much work a 422, since Prometheus's clients show no message with a 413.
func executionError(err error) error {
	if refusal, ok := errors.AsType[*wire.Error](err); ok && refusal.Code == wire.CodeTooLarge {
		return wire.Errorf(http.StatusUnprocessableEntity, refusal.Code, "%s", refusal.Message)
	}
	return err
}

// evaluate answers a query whose series are a vector or a matrix, unless its expression has another type.
func (s *server) evaluate(r *http.Request, f *form, request expr.Request, kind parser.ValueType) (_ reply, err error) {
	f.require("query")
	request.Asker, request.Lookback, request.Line = s.asker(r), f.lookback(), f.line(r)
	request.ForRule, request.Ties, request.InColumns = request.ForRule || r.Header.Get(grafanaRuleHeader) == "true", true, true
	timeout, limit := f.duration("timeout", 0), f.limit()
	if f.err != nil {
		return reply{}, f.err
	}
	ctx := r.Context()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, wire.Duration(timeout).Std())
		defer cancel()
	}
	if request.Expr, err = expr.Parse(ctx, f.Get("query")); err != nil {
		return reply{}, err
	}
	// The "for" of an alert would begin again whenever its series changed between the plain labels and those of the bounds.
	if request.Line == "" && request.Every > 0 && expr.Chooses(request.Expr) {
		request.Line = expr.AlertLine
	}
	if _, ranged := expr.Unwrap(request.Expr).(*parser.MatrixSelector); ranged && kind == parser.ValueTypeVector {
		answer, err := s.readings(ctx, request, limit)
		return answer, executionError(err)
	}
	if _, isSubquery := expr.Unwrap(request.Expr).(*parser.SubqueryExpr); isSubquery && kind == parser.ValueTypeVector {
		if request, err = s.Unfold(ctx, request); err != nil {
			return reply{}, executionError(err)
		}
		kind = parser.ValueTypeMatrix
	}
	value, err := s.Evaluate(ctx, request)
	if err != nil {
		return reply{}, executionError(err)
	}
	answer, variants := reply{Notes: value.Notes}, expr.Variants(request.Expr)
	warnOfDoubts(value.Series, &answer)
	// A scalar has no labels to tell bounds by, so an uncertain one is given as a vector.
	if kind == parser.ValueTypeVector && request.Expr.Type() == parser.ValueTypeScalar &&
		len(value.Series) == 1 && value.Exact() && slices.Contains(variants, expr.Plain) {
		kind, variants = parser.ValueTypeScalar, []expr.Variant{expr.Plain}
	}
	splitting := func(some []expr.Series) iter.Seq[*series] { return split(some, variants) }
	points := func(s expr.Series) int { return value.At.Count + labelPoints(s.Labels) }
	pieces := inPieces(truncate(value.Series, limit, &answer), points, splitting)
	answer.data = &result{kind: kind, pieces: pieces, stamps: stampsOf(value.At)}
	return answer, nil
}

func warnOfDoubts(all []expr.Series, answer *reply) {
	var points, uncertain, possible int
	for i := range all {
		own, ownUncertain, ownPossible := all[i].Census()
		points, uncertain, possible = points+own, uncertain+ownUncertain, possible+ownPossible
	}
	if uncertain > 0 {
		answer.Warn("%d of %d points are uncertain, because readings are missing or sums were rounded; "+
			`the series labelled %s="lower" and "upper" give their bounds`, uncertain, points, expr.VariantLabel)
	}
	if possible > 0 {
		answer.Warn(`%d points are only possibly in the result; `+
			`%s="certain" in a selector marks those that certainly are`, possible, expr.VariantLabel)
	}
}
