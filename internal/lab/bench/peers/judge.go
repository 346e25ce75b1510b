package peers

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	prom "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/lacuna-archive/lacuna/internal/lab/sim/exporters"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// check judges Lacuna's answers by Prometheus's engine, on the samples that were stored. That holes hid nothing
// is one of the truths for which the plain address must allow, and is the one that /observed shows.
func (o *outcome) check(ctx context.Context, w *exporters.World) {
	var truth figures
	for _, a := range []address{plain, observed} {
		t := o.timings[a]
		if t == nil || t.err != nil {
			continue
		}
		if o.isLookUp() {
			t.checked, t.err = o.checkLookUp(w, t)
			continue
		}
		if truth == nil { // both addresses were asked for the same range
			truth, t.err = o.truth(ctx, w, t.end)
		}
		if t.err == nil {
			t.checked, t.err = truth.judge(t.body, leewayOf(o.text))
		}
	}
}

// figures has values by their series' labels and their times.
type figures map[string]*curve

type curve struct {
	labels labels.Labels
	values map[int64]float64
}

func (f figures) of(l labels.Labels) map[int64]float64 {
	name := l.String()
	if f[name] == nil {
		f[name] = &curve{l, map[int64]float64{}}
	}
	return f[name].values
}

func (f figures) at(name string, t int64) (v float64, found bool) {
	if f[name] != nil {
		v, found = f[name].values[t]
	}
	return v, found
}

func (t trial) truth(ctx context.Context, w *exporters.World, end int64) (figures, error) {
	engine := promql.NewEngine(promql.EngineOpts{
		MaxSamples: math.MaxInt, Timeout: time.Hour, LookbackDelta: exporters.Hold * time.Millisecond, Parser: parser.NewParser(parser.Options{}),
		EnableAtModifier: true,
	})
	query, err := engine.NewRangeQuery(ctx, w, nil, t.text, time.UnixMilli(end-t.length), time.UnixMilli(end), time.Duration(max(t.step, 1))*time.Millisecond)
	if err != nil {
		return nil, err
	}
	defer query.Close()
	matrix, err := query.Exec(ctx).Matrix()
	truth := figures{}
	for _, series := range matrix {
		values := truth.of(series.Metric)
		for _, p := range series.Floats {
			values[p.T] = p.F
		}
	}
	return truth, err
}

// variantsOf reads an answer, and parts its series by their label __lacuna__.
func variantsOf(body []byte) (map[string]figures, error) {
	var answer struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  *prom.SamplePair
				Values []prom.SamplePair
			}
		}
	}
	err := json.Unmarshal(body, &answer, json.MatchCaseInsensitiveNames(true))
	variants := map[string]figures{"": {}, "lower": {}, "upper": {}}
	for _, series := range answer.Data.Result {
		variant := series.Metric["__lacuna__"]
		delete(series.Metric, "__lacuna__")
		if variants[variant] == nil {
			return nil, fmt.Errorf("the answer has the variant %q, which was not asked for", variant)
		}
		if series.Value != nil {
			series.Values = append(series.Values, *series.Value)
		}
		values := variants[variant].of(labels.FromMap(series.Metric))
		for _, p := range series.Values {
			values[int64(p.Timestamp)] = float64(p.Value)
		}
	}
	return variants, err
}

// leeway is how a right answer may differ from the engine's.
type leeway struct {
	// ties may fall either way, so that an exact point stands for another series' point of the same value.
	ties bool
	// slack is by how much a value may be off, beside a billionth of itself.
	slack float64
}

func leewayOf(expression string) leeway {
	l := leeway{ties: strings.HasPrefix(expression, "topk") || strings.HasPrefix(expression, "bottomk"), slack: 1e-9}
	if strings.Contains(expression, "deriv(") { // the engine's sums of 10¹¹ bytes cancel, which takes about 10⁻⁷ from each slope
		l.slack = 1e-5
	}
	if strings.Contains(expression, "timestamp(") { // a last digit of the engine's times is 2 × 10⁻⁷ s, and that is left in an age
		l.slack = 1e-6
	}
	return l
}

// within tells whether a true value lies between two bounds. A value that is no number has no bounds.
func (l leeway) within(v, lower, upper float64) bool {
	slack := l.slack + 1e-9*min(math.Abs(v), math.MaxFloat64)
	return math.IsNaN(v) || lower-slack <= v && v <= upper+slack
}

// judge returns how many true points an answer allows for, and an error unless that is all, and each exact point is true.
func (truth figures) judge(body []byte, l leeway) (checked int, err error) {
	variants, err := variantsOf(body)
	if err != nil {
		return 0, err
	}
	exact, lower, upper := variants[""], variants["lower"], variants["upper"]
	holds := func(name string, t int64, v float64) bool {
		low, found := lower.at(name, t)
		high, _ := upper.at(name, t)
		return found && l.within(v, low, high)
	}
	for name, c := range exact {
		for t, v := range c.values {
			want, found := truth.at(name, t)
			if (!found || !l.within(want, v, v) || math.IsNaN(want) != math.IsNaN(v)) && (!l.ties || !truth.hasValue(t, v, l)) {
				return 0, fmt.Errorf("%s at %d is given as exactly %v, but is %v (present: %t)", name, t, v, want, found)
			}
		}
	}
	for name, c := range truth {
		standIns := []string{name}
		for other, bound := range lower {
			if standsFor(bound.labels, c.labels) {
				standIns = append(standIns, other)
			}
		}
		for t, v := range c.values {
			_, isExact := exact.at(name, t)
			_, isListed := lower.at(name, t)
			switch {
			case isExact, holds(name, t, v), l.ties && (exact.hasValue(t, v, l) || lower.hasValue(t, v, l)):
			case !isListed && slices.ContainsFunc(standIns, func(other string) bool { return holds(other, t, v) }):
			default:
				return 0, fmt.Errorf("%s at %d is %v, for which the answer does not allow", name, t, v)
			}
			checked++
		}
	}
	return checked, nil
}

func (f figures) hasValue(t int64, v float64, l leeway) bool {
	for _, c := range f {
		other, found := c.values[t]
		if found && l.within(other, v, v) {
			return true
		}
	}
	return false
}

// standsFor tells whether a series is an unseen one, whose labels another series has.
func standsFor(unseen, series labels.Labels) bool {
	fits := unseen.Has(scrape.UnseenLabel)
	unseen.Range(func(l labels.Label) { fits = fits && (l.Name == scrape.UnseenLabel || series.Get(l.Name) == l.Value) })
	return fits
}

// checkLookUp requires a list to have all that has a sample in its range, and nothing that the world lacks.
func (t trial) checkLookUp(w *exporters.World, got *timing) (checked int, err error) {
	var matchers []*labels.Matcher
	if t.text != "" {
		matchers, err = parser.NewParser(parser.Options{}).ParseMetricSelector(t.text)
		if err != nil {
			return 0, err
		}
	}
	listed, err := t.entriesOf(got.body)
	if err != nil {
		return 0, err
	}
	unknown := maps.Clone(listed)
	for _, series := range w.Select(matchers...) {
		for _, entry := range t.entriesFor(series.Labels()) {
			delete(unknown, entry)
			if !listed[entry] && hasSample(series, got.end-t.length, got.end) {
				return 0, fmt.Errorf("the list lacks %s", entry)
			}
		}
	}
	delete(unknown, "__lacuna__")
	if len(unknown) > 0 {
		return 0, fmt.Errorf("the list has %q, which no series has", slices.Sorted(maps.Keys(unknown)))
	}
	return len(listed), nil
}

func (t trial) entriesOf(body []byte) (map[string]bool, error) {
	var names struct{ Data []string }
	var err error
	if t.endpoint == "series" {
		var series struct{ Data []labels.Labels }
		err = json.Unmarshal(body, &series, json.MatchCaseInsensitiveNames(true))
		for _, l := range series.Data {
			names.Data = append(names.Data, l.String())
		}
	} else {
		err = json.Unmarshal(body, &names, json.MatchCaseInsensitiveNames(true))
	}
	entries := map[string]bool{}
	for _, name := range names.Data {
		entries[name] = true
	}
	return entries, err
}

// entriesFor returns what a series adds to the trial's list.
func (t trial) entriesFor(series labels.Labels) (entries []string) {
	if t.endpoint == "series" {
		return []string{series.String()}
	}
	series.Range(func(l labels.Label) {
		switch t.endpoint {
		case "labels":
			entries = append(entries, l.Name)
		case "label/" + l.Name + "/values":
			entries = append(entries, l.Value)
		}
	})
	return entries
}

func hasSample(series storage.Series, from, to int64) bool {
	samples := series.Iterator(nil)
	for kind := samples.Seek(from); kind != chunkenc.ValNone && samples.AtT() <= to; kind = samples.Next() {
		_, v := samples.At()
		if !math.IsNaN(v) {
			return true
		}
	}
	return false
}
