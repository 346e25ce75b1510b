package promapi

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/wire"
)

// maxSteps is that of Prometheus.
const maxSteps = 11_000

// instants are the times at which an expression is evaluated: first, first+step, and so on.
type instants struct {
	first, step int64
	count       int
}

func (t instants) at(i int) int64 { return t.first + int64(i)*t.step }

func (s *server) instant(r *http.Request) (reply, error) {
	f := &form{Values: r.Form}
	return s.evaluate(r, f, instants{f.time("time", time.Now().UnixMilli()), 1, 1}, true)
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
	case (end-start)/step > maxSteps:
		return reply{}, wire.Invalidf("the range has %d steps, limit %d: choose a longer step", (end-start)/step, maxSteps)
	}
	return s.evaluate(r, f, instants{start, step, int((end-start)/step) + 1}, false)
}

func (s *server) evaluate(r *http.Request, f *form, at instants, instant bool) (reply, error) {
	f.require("query")
	lookback, timeout, limit := f.duration("lookback_delta", noLookback), f.duration("timeout", 0), f.limit()
	if f.err != nil {
		return reply{}, f.err
	}
	ctx := r.Context()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, wire.Duration(timeout).Std())
		defer cancel()
	}
	expr, err := parse(ctx, f.Get("query"))
	if err != nil {
		return reply{}, err
	}
	if call, ok := unwrap(expr).(*parser.Call); ok && call.Func.Name == "vector" {
		return constantReply(call.Args[0], at, resultType(instant, parser.ValueTypeVector))
	}
	if expr.Type() == parser.ValueTypeScalar {
		return constantReply(expr, at, resultType(instant, parser.ValueTypeScalar))
	}
	p, err := compile(expr, lookback)
	if err != nil {
		return reply{}, err
	}

	var answer reply
	switch {
	case !p.isRangeSelector():
		answer, err = s.cells(ctx, s.asker(r), p, at, resultType(instant, parser.ValueTypeVector), limit)
	case instant:
		answer, err = s.readings(ctx, s.asker(r), p, at.first, limit)
	default:
		err = wire.Invalidf("a range query cannot return a range vector: wrap it in a function such as avg_over_time")
	}
	switch {
	case wire.HasCode(err, wire.CodeNoMatch):
		return reply{
			data:     &result{kind: resultType(instant, expr.Type())},
			warnings: []string{"no declared source matches the selector, so this empty result says nothing about completeness"},
		}, nil
	case wire.HasCode(err, wire.CodeTooLarge):
		// Prometheus gives 422 for this, and its clients show no message with a 413.
		refusal, _ := errors.AsType[*wire.Error](err)
		return reply{}, wire.Errorf(http.StatusUnprocessableEntity, refusal.Code, "%s", refusal.Message)
	case err != nil && ctx.Err() != nil:
		return reply{}, ctx.Err()
	}
	return answer, err
}

func resultType(instant bool, ifInstant parser.ValueType) parser.ValueType {
	if instant {
		return ifInstant
	}
	return parser.ValueTypeMatrix
}

func constantReply(e parser.Expr, at instants, kind parser.ValueType) (reply, error) {
	v, err := constant(e)
	s := &series{}
	for i := range at.count {
		s.add(at.at(i), v)
	}
	return reply{data: &result{kind: kind, pieces: inPieces([]*series{s}, 1, slices.Values)}}, err
}

// span returns the native range [from, to) that holds the same milliseconds as PromQL's window
// (t − offset − window, t − offset].
func (p *plan) span(t int64) (from, to int64) {
	return t - p.offset - p.window + 1, t - p.offset + 1
}

// cells evaluates a plan that reduces its windows.
func (s *server) cells(ctx context.Context, asker string, p *plan, at instants, kind parser.ValueType, limit int) (reply, error) {
	var answer reply
	at, err := s.skipExpired(ctx, asker, p, at, &answer)
	if err == nil {
		at, err = s.keepAfter1970(ctx, asker, p, at)
	}
	if err != nil || at.count == 0 {
		return reply{data: &result{kind: kind}}, err
	}
	native, at, err := s.askSettled(ctx, asker, p, at, kind == parser.ValueTypeVector, &answer)
	if err != nil {
		return reply{}, err
	}

	snapshot := s.inventory.Current()
	groups := make([]group, 0, len(native.Series))
	var builder labels.ScratchBuilder
	var cells, uncertain int
	for i := range native.Series {
		g := group{Series: &native.Series[i]}
		had := cells
		for j := range at.count {
			if !certain(g.Series, j) {
				uncertain++
			}
			if present(g.Series, j) {
				cells++
			}
		}
		if cells > had {
			g.labels = p.labels(&builder, snapshot, g.Labels)
			groups = append(groups, g)
			// The archive has reserved for labels of the usual length.
			if long := int64(g.labels.ByteSize()); long > seriesBytes {
				if err := memory.Grow(ctx, long); err != nil {
					return reply{}, err
				}
			}
		}
	}
	slices.SortFunc(groups, func(a, b group) int { return labels.Compare(a.labels, b.labels) })
	if uncertain > 0 {
		answer.warn("%d of %d points are uncertain, because readings are missing; "+
			`the series labelled %s="lower" and "upper" give their bounds`,
			uncertain, cells, variantLabel)
	}
	if uncertain > 0 && p.then != "" {
		if err := s.warnOfHolds(ctx, asker, p, &answer); err != nil {
			return reply{}, err
		}
	}
	split := func(groups []group) iter.Seq[*series] { return p.split(groups, at) }
	answer.data = &result{kind: kind, pieces: inPieces(truncate(groups, limit, &answer), pointsInPiece/at.count, split)}
	return answer, nil
}

// ask runs a plan's native query.
func (s *server) ask(ctx context.Context, asker string, p *plan, at instants) (*wire.Answer, error) {
	q := wire.Query{
		Metric: p.metric(), Match: p.machines.String(), Step: wire.Duration(at.step),
		Over: p.over, Then: p.then, Across: cmp.Or(p.across, "sum"), Detail: wire.DetailSummary,
	}
	if p.across == "" && p.then != "" {
		q.Across = "max" // of one source. Unlike a sum, it has no level while that is off.
	}
	if at.count == 1 {
		q.Step = wire.Duration(p.window)
	}
	q.From, _ = p.span(at.first)
	_, q.To = p.span(at.at(at.count - 1))
	by, err := s.by(ctx, asker, p)
	for err == nil {
		q.By = by
		request := query.Request{Query: q, Window: wire.Duration(p.window), CellsOnly: true, Asker: asker}
		request.OmitEnded = p.then == "" || p.across == "" || p.isBare() // they have no point, but in a subquery's sum
		var answer *wire.Answer
		if answer, err = s.archive.Answer(ctx, request); err == nil && p.isBare() {
			err = s.dropEmpty(ctx, request, answer)
		}
		if err != nil {
			return nil, err
		}
		// A machine declared meanwhile may have brought a label that "without" must group by.
		if by, err = s.by(ctx, asker, p); err == nil && slices.Equal(by, q.By) {
			return answer, nil
		}
	}
	return nil, err
}

// perMachine reports whether each source makes a series of its own with all its labels, less any
// that "without" names.
func (p *plan) perMachine() bool {
	return p.across == "" || p.without && !slices.Contains(p.grouping, inventory.MachineLabel)
}

// by returns the labels by which the native query groups.
func (s *server) by(ctx context.Context, asker string, p *plan) ([]string, error) {
	switch {
	case p.perMachine():
		return p.byMachine(s.inventory.Current()), nil
	case !p.without:
		return slices.DeleteFunc(slices.Clone(p.grouping), func(name string) bool {
			return name == nameLabel || name == variantLabel
		}), nil
	}
	names := map[string]bool{inventory.SiteLabel: true}
	err := s.eachSource(ctx, asker, p, func(source *inventory.Source) {
		for _, l := range source.Machine.Labels {
			names[l.Name] = true
		}
	})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(names)), func(name string) bool { return slices.Contains(p.grouping, name) }), err
}

// labels returns what Prometheus would label a native group with.
func (p *plan) labels(b *labels.ScratchBuilder, snapshot *inventory.Snapshot, native map[string]string) labels.Labels {
	b.Reset()
	if p.keepsName() {
		b.Add(nameLabel, p.metric())
	}
	add := func(name, value string) {
		if value != "" && (!p.without || !slices.Contains(p.grouping, name)) {
			b.Add(name, value)
		}
	}
	if machine := termWith(snapshot, native); machine != nil && p.perMachine() {
		eachLabel(machine, add)
	} else {
		for name, value := range native {
			add(name, value)
		}
	}
	b.Sort()
	return b.Labels()
}
