package promapi_test

import (
	"math"
	"regexp"
	"slices"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
)

// points holds a result by series and time, whatever its type.
type points map[point]float64

type point struct {
	series, variant string
	time            int64
}

func (p points) add(l labels.Labels, t int64, v float64) {
	p[point{labels.NewBuilder(l).Del("__lacuna__").Labels().String(), l.Get("__lacuna__"), t}] = v
}

func pointsOf(v model.Value) points {
	convert := func(m model.Metric) labels.Labels {
		b := labels.NewBuilder(labels.EmptyLabels())
		for name, value := range m {
			b.Set(string(name), string(value))
		}
		return b.Labels()
	}
	p := points{}
	switch v := v.(type) {
	case *model.Scalar:
		p.add(labels.EmptyLabels(), int64(v.Timestamp), float64(v.Value))
	case model.Vector:
		for _, s := range v {
			p.add(convert(s.Metric), int64(s.Timestamp), float64(s.Value))
		}
	case model.Matrix:
		for _, s := range v {
			for _, sample := range s.Values {
				p.add(convert(s.Metric), int64(sample.Timestamp), float64(sample.Value))
			}
		}
	}
	return p
}

// tolerance allows for sums taken in another order.
func tolerance(v float64) float64 { return 1e-9 * max(1, math.Abs(v)) }

func (p points) mustEqual(t *testing.T, what string, want points) {
	t.Helper()
	for at, w := range want {
		if g, ok := p[at]; !ok || !(math.Abs(g-w) <= tolerance(w)) {
			t.Fatalf("%s: %v is %v (present: %v), Prometheus has %v", what, at, g, ok, w)
		}
	}
	for at, g := range p {
		if _, ok := want[at]; !ok {
			t.Fatalf("%s: %v is %v, Prometheus has no such point", what, at, g)
		}
	}
}

var engine = promql.NewEngine(promql.EngineOpts{
	MaxSamples: 1e7, Timeout: time.Minute, EnableNegativeOffset: true, EnableAtModifier: true,
	Parser:                   parser.NewParser(parser.Options{}),
	NoStepSubqueryIntervalFn: func(int64) int64 { return period },
})

type seriesList struct {
	storage.SeriesSet // an empty one, for its Err and Warnings
	left              []storage.Series
	at                storage.Series
}

func (l *seriesList) At() storage.Series { return l.at }

func (l *seriesList) Next() bool {
	if len(l.left) == 0 {
		return false
	}
	l.at, l.left = l.left[0], l.left[1:]
	return true
}

// oracle evaluates an expression on the whole true history, with Prometheus's own engine. A range
// without a step stands for an instant query at its start.
func oracle(t *testing.T, sources []*source, expr string, r v1.Range) (points, parser.ValueType) {
	t.Helper()
	p, kind, err := prometheusOn(t, sources, expr, r)
	if err != nil {
		t.Fatal(err)
	}
	return p, kind
}

// leavingRackOut finds the lists that also leave out a series' own rack, which the fixtures give Prometheus as exported_rack.
var leavingRackOut = regexp.MustCompile(`(without|ignoring) ?\([^)]*\brack\b`)

func prometheusOn(t *testing.T, sources []*source, expr string, r v1.Range) (points, parser.ValueType, error) {
	expr = leavingRackOut.ReplaceAllString(expr, "$0, exported_rack")
	truth := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			list := &seriesList{SeriesSet: storage.EmptySeriesSet()}
			for _, s := range sources {
				series := promql.Series{Metric: s.labels()}
				if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Metric.Get(m.Name)) }) {
					continue
				}
				for i, t := range s.times {
					series.Floats = append(series.Floats, promql.FPoint{T: t, F: s.values[i]})
				}
				if hints.Range == 0 {
					series.Floats = s.levels()
				}
				list.left = append(list.left, promql.NewStorageSeries(series))
			}
			return list
		},
	}}
	var query promql.Query
	var err error
	if r.Step == 0 {
		query, err = engine.NewInstantQuery(t.Context(), truth, nil, expr, r.Start)
	} else {
		query, err = engine.NewRangeQuery(t.Context(), truth, nil, expr, r.Start, r.End, r.Step)
	}
	if err != nil {
		return nil, "", err
	}
	defer query.Close()
	result := query.Exec(t.Context())
	if result.Err != nil {
		return nil, "", result.Err
	}
	p := points{}
	switch v := result.Value.(type) {
	case promql.Scalar:
		p.add(labels.EmptyLabels(), v.T, v.V)
	case promql.Vector:
		for _, s := range v {
			p.add(s.Metric, s.T, s.F)
		}
	case promql.Matrix:
		for _, s := range v {
			for _, f := range s.Floats {
				p.add(s.Metric, f.T, f.F)
			}
		}
	}
	return p, result.Value.Type(), nil
}

// ask is oracle for a server.
func ask(t *testing.T, server v1.API, expr string, r v1.Range, options ...v1.Option) (model.Value, v1.Warnings) {
	t.Helper()
	var value model.Value
	var warnings v1.Warnings
	var err error
	if r.Step == 0 {
		value, warnings, _, err = server.Query(t.Context(), expr, r.Start, options...)
	} else {
		value, warnings, _, err = server.QueryRange(t.Context(), expr, r, options...)
	}
	if err != nil {
		t.Fatalf("%s: %v", expr, err)
	}
	return value, warnings
}
