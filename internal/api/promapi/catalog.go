package promapi

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	commonmodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// intervalLabel is on no series. Its one value is the shortest window that sees every matching source.
	intervalLabel = "__interval__"
	// holdLabel is on no series either. Its values are the matching sources' holds, and "none".
	holdLabel = "__hold__"
)

// maxSelectors bounds the passes that one request makes over the inventory.
const maxSelectors = 32

// sourceCost is the rough processor time for listing a source.
const sourceCost = 200 * time.Nanosecond

// visitor takes the sources of one metric. It runs on many cores at once, and must not wait.
type visitor func(metric string, sources iter.Seq[*catalog.Source]) error

// selection is the sources of one selector that were in service at some time from during.From to during.To, both included.
// A source that was never heard from is among them: it is a hole, not an absence.
type selection struct {
	expr.Selector
	snapshot *inventory.Snapshot
	during   model.Span
}

func (in selection) inService(all []catalog.Selected) iter.Seq[*catalog.Source] {
	return func(yield func(*catalog.Source) bool) {
		for _, selected := range all {
			for j := range selected.Sources {
				if source := &selected.Sources[j]; source.Start <= in.during.To && in.during.From < source.End && !yield(source) {
					return
				}
			}
		}
	}
}

// eachSelection visits that of each of the request's selectors, or of all sources if it has none.
func (s *lookUp) eachSelection(r *http.Request, visit func(selection) error) error {
	f := &form{Values: r.Form}
	start, end := f.time("start", math.MinInt64), f.time("end", math.MaxInt64)
	if f.err != nil {
		return f.err
	}
	selectors, err := parseSelectors(r.Context(), r.Form["match[]"])
	if err != nil {
		return err
	}
	for i := 0; i < len(selectors) && err == nil; i++ {
		in := selection{selectors[i], s.snapshot, model.Span{From: start, To: end}}
		if err = s.useOwnLabels(r, in); err == nil {
			err = visit(in)
		}
	}
	return cmp.Or(s.confirm(r), err)
}

// useOwnLabels points the matchers of a selection that evidently mean a series' own label at the exported one, as a query does.
func (s *lookUp) useOwnLabels(r *http.Request, in selection) error {
	span := model.Span{From: max(in.during.From, 0), To: min(in.during.To, s.Now().UnixMilli()+model.Day) + 1}
	overruled, err := s.Archive.OverruledMatchers(r.Context(), query.SeriesChoice{Asker: s.asker(r), Names: in.Names, Matchers: in.Machines, Span: span})
	for _, i := range overruled {
		in.Machines[i] = in.Machines[i].OnExported()
	}
	if wire.HasCode(err, wire.CodeUnavailable) { // the listing then warns that it lacks the series of targets
		return nil
	}
	return executionError(err)
}

// eachDeclared visits the streams and the targets of each selection. Targets come without a metric.
func (s *lookUp) eachDeclared(r *http.Request, visit visitor) error {
	return s.eachSelection(r, func(in selection) error {
		targets, err := s.Archive.Targets(r.Context(), s.asker(r), in.snapshot, in.Names, in.Machines)
		if err := cmp.Or(err, visit("", in.inService(targets))); err != nil {
			return err
		}
		return s.eachStream(r, in, visit)
	})
}

// eachSeries visits the streams of each selection, and lists the series of its targets.
func (s *lookUp) eachSeries(r *http.Request, stored listing, visit visitor) error {
	return s.eachSelection(r, func(in selection) error {
		if err := s.listStored(r, in, stored); err != nil {
			return err
		}
		return s.eachStream(r, in, visit)
	})
}

// eachStream visits those of a selection. Each metric is a task in the asker's share of the cores, unless all are quick.
func (s *lookUp) eachStream(r *http.Request, in selection, visit visitor) error {
	if err := s.confirm(r); err != nil {
		return err
	}
	metrics := in.snapshot.Metrics()
	if only := in.Metric(); only != "" {
		metrics = []string{only}
	}
	// Most machines have few of the metrics, if there are many.
	cost := sourceCost * time.Duration(in.snapshot.MostMatched(in.Machines)*min(len(metrics), 32)+len(metrics))
	machines, err := s.Archive.Narrow(r.Context(), s.asker(r), in.snapshot, in.Machines, nil)
	if err != nil {
		return err
	}
	isTarget := func(s catalog.Selected) bool { return s.Sources[0].Target != nil && in.Metric() == "" }
	job := sched.Job{Client: s.asker(r), Cost: cost, Tasks: len(metrics)}
	if cost < sched.HandOverCost && !in.Names.Costly() {
		job.Tasks = min(job.Tasks, 1)
	}
	job.Run = func(task int) (err error) {
		for i := task; i < len(metrics) && err == nil; i += job.Tasks {
			if in.Names.Pass(metrics[i]) {
				err = visit(metrics[i], in.inService(slices.DeleteFunc(slices.Clone(in.snapshot.Select(metrics[i], machines)), isTarget)))
			}
		}
		return err
	}
	return s.Archive.Run(r.Context(), job)
}

func limitOf(r *http.Request) (int, error) {
	f := &form{Values: r.Form}
	limit := f.limit()
	return limit, f.err
}

func parseSelectors(ctx context.Context, texts []string) ([]expr.Selector, error) {
	switch {
	case len(texts) == 0:
		return []expr.Selector{{}}, nil
	case len(texts) > maxSelectors:
		return nil, wire.Invalidf("match[] is given %d times, limit %d: join them with regular expressions", len(texts), maxSelectors)
	}
	selectors := make([]expr.Selector, len(texts))
	for i, text := range texts {
		parsed, err := expr.Parse(ctx, text)
		if err != nil {
			return nil, err
		}
		e, ok := parsed.(*parser.VectorSelector)
		if !ok {
			return nil, wire.Invalidf(`match[]=%.60q is not a selector: write one such as load{site="ayr"}`, text)
		}
		selectors[i] = expr.NewSelector(e.LabelMatchers)
	}
	return selectors, nil
}

// distinct answers with the strings that pick finds in the matching streams, and the values that targets list.
func (s *lookUp) distinct(
	r *http.Request, stored listing, pick func(found map[string]bool, metric string, m *catalog.Machine),
) (reply, error) {
	limit, err := limitOf(r)
	if err != nil {
		return reply{}, err
	}
	var mu sync.Mutex
	found := map[string]bool{}
	var answer reply
	stored.answer, stored.add = &answer, func(set labels.Labels) { set.Range(func(l labels.Label) { found[l.Value] = true }) }
	err = s.eachSeries(r, stored, func(metric string, sources iter.Seq[*catalog.Source]) error {
		some := map[string]bool{}
		for source := range sources {
			pick(some, metric, source.Machine)
		}
		mu.Lock()
		defer mu.Unlock()
		had := len(found)
		maps.Copy(found, some)
		return memory.TryGrow(r.Context(), int64(len(found)-had)*seriesBytes)
	})
	delete(found, "")
	sorted := slices.AppendSeq([]string{}, maps.Keys(found))
	slices.Sort(sorted)
	answer.data = plain{truncate(sorted, limit, &answer)}
	return answer, err
}

func (s *lookUp) labelNames(r *http.Request) (reply, error) {
	return s.distinct(r, listing{function: points.LabelNames, by: points.Names{AllBut: true}}, func(found map[string]bool, _ string, m *catalog.Machine) {
		found[expr.NameLabel], found[expr.VariantLabel] = true, true
		expr.EachLabel(m, func(name, _ string) { found[name] = true })
	})
}

func (s *lookUp) labelValues(r *http.Request) (reply, error) {
	name := commonmodel.UnescapeName(r.PathValue("name"), commonmodel.ValueEncodingEscaping)
	switch name {
	case expr.VariantLabel:
		variants := []expr.Variant{expr.Certain, expr.Lower, expr.Missing, expr.Possible, expr.Upper}
		return reply{data: plain{variants}}, nil
	case intervalLabel:
		return s.longestInterval(r)
	case holdLabel:
		return s.holds(r)
	}
	return s.distinct(r, listing{function: points.Labels, by: points.Only(name)}, func(found map[string]bool, metric string, m *catalog.Machine) {
		if name == expr.NameLabel {
			found[metric] = true
		} else {
			found[m.Label(name)] = true
		}
	})
}

func (s *lookUp) holds(r *http.Request) (reply, error) {
	var mu sync.Mutex
	found := map[int64]bool{}
	err := s.eachDeclared(r, func(_ string, sources iter.Seq[*catalog.Source]) error {
		mu.Lock()
		defer mu.Unlock()
		for source := range sources {
			found[source.Hold] = true
		}
		return nil
	})
	names := []string{}
	for hold := range found {
		if hold == 0 {
			names = append(names, "none")
		} else {
			names = append(names, wire.Duration(hold).String())
		}
	}
	slices.Sort(names)
	return reply{data: plain{names}}, err
}

// longestInterval answers in whole seconds, which is how Grafana takes a panel's least step.
func (s *lookUp) longestInterval(r *http.Request) (reply, error) {
	var mu sync.Mutex
	longest := int64(wire.Second)
	err := s.eachDeclared(r, func(_ string, sources iter.Seq[*catalog.Source]) error {
		mu.Lock()
		defer mu.Unlock()
		for source := range sources {
			longest = max(longest, expr.Interval(source))
		}
		return nil
	})
	return reply{data: plain{[]string{fmt.Sprintf("%ds", (longest+999)/1000)}}}, err
}

func (s *lookUp) series(r *http.Request) (reply, error) {
	if !r.Form.Has("match[]") {
		return reply{}, wire.Invalidf(`parameter match[] is required, as in match[]=load{site="ayr"}`)
	}
	limit, err := limitOf(r)
	if err != nil {
		return reply{}, err
	}
	var mu sync.Mutex
	found := firstSeries{limit: limit}
	var answer reply
	stored := listing{points.Labels, points.Names{AllBut: true}, func(set labels.Labels) { found.add(set) }, &answer}
	err = s.eachSeries(r, stored, func(metric string, sources iter.Seq[*catalog.Source]) error {
		some := firstSeries{limit: limit}
		var b labels.ScratchBuilder
		var reserved int64
		for source := range sources {
			b.Reset()
			b.Add(expr.NameLabel, metric)
			expr.EachLabel(source.Machine, b.Add)
			b.Sort()
			if some.add(b.Labels()); some.bytes > reserved {
				more := max(some.bytes-reserved, reserved/4)
				if err := memory.TryGrow(r.Context(), more); err != nil {
					return err
				}
				reserved += more
			}
		}
		mu.Lock()
		defer mu.Unlock()
		had := found.bytes
		found.add(some.sets...)
		memory.Shrink(r.Context(), reserved+had-found.bytes)
		return nil
	})
	if err != nil {
		return reply{}, err
	}
	cost := time.Duration(len(found.sets)) * 5 * sourceCost
	err = s.Archive.Run(r.Context(), sched.Single(s.asker(r), cost, func() error {
		found.settle()
		return nil
	}))
	answer.data = labelSets(truncate(found.sets, limit, &answer))
	return answer, err
}

// firstSeries collects label sets. With a limit, it keeps little more than those that sort first.
type firstSeries struct {
	limit int
	sets  []labels.Labels
	bytes int64
	// full tells that last is the last of more sets than the limit.
	full bool
	last labels.Labels
}

func (f *firstSeries) add(sets ...labels.Labels) {
	for _, set := range sets {
		if f.full && labels.Compare(set, f.last) >= 0 {
			continue
		}
		f.sets, f.bytes = append(f.sets, set), f.bytes+setBytes(set)
		if f.limit > 0 && len(f.sets)/2-64 > f.limit {
			f.settle()
		}
	}
}

// settle sorts the sets and drops repeats. It keeps one more than the limit, to show that there are more.
func (f *firstSeries) settle() {
	slices.SortFunc(f.sets, labels.Compare)
	f.sets = slices.CompactFunc(f.sets, labels.Equal)
	if f.full = f.limit > 0 && len(f.sets) > f.limit; f.full {
		f.sets, f.last = slices.Delete(f.sets, f.limit+1, len(f.sets)), f.sets[f.limit]
	}
	f.bytes = 0
	for _, set := range f.sets {
		f.bytes += setBytes(set)
	}
}

func setBytes(set labels.Labels) int64 { return int64(set.ByteSize()) + 64 }

// description is what Prometheus calls a metric's metadata.
type description struct {
	Type string `json:"type"`
	Help string `json:"help"`
	Unit string `json:"unit"`
	// Period is the longest period that a source declares. Shorter windows miss such a source at times.
	Period wire.Duration `json:"period"`
}

func (s *lookUp) metadata(r *http.Request) (reply, error) {
	f := &form{Values: r.Form}
	if strings.HasPrefix(f.Get("limit"), "-") { // which here asks Prometheus for all
		f.Del("limit")
	}
	limit := f.limit() // a metric has one description, so limit_per_metric never cuts anything
	if f.err != nil {
		return reply{}, f.err
	}
	var by expr.Selector
	if only := r.Form.Get("metric"); only != "" {
		by.Names = catalog.Matchers{{Type: labels.MatchEqual, Name: expr.NameLabel, Value: only}}
	}
	var mu sync.Mutex
	var answer reply
	byMetric, in := map[string]declarers{}, selection{by, s.snapshot, model.Span{From: math.MinInt64, To: math.MaxInt64}}
	err := s.eachStream(r, in, func(metric string, sources iter.Seq[*catalog.Source]) error {
		var d declarers
		for source := range sources {
			d.streams, d.period = d.streams+1, max(d.period, source.Period)
		}
		mu.Lock()
		defer mu.Unlock()
		if d.streams > 0 {
			byMetric[metric] = d
		}
		return nil
	})
	if err == nil {
		err = s.addTargets(r, in, byMetric, &answer)
	}
	if err != nil {
		return reply{}, err
	}
	described := map[string][]description{}
	for _, metric := range slices.Sorted(maps.Keys(byMetric)) {
		if limit == 0 || len(described) < limit {
			described[metric] = []description{byMetric[metric].description()}
		}
	}
	answer.data = plain{described}
	return answer, memory.TryGrow(r.Context(), int64(len(described))*4*seriesBytes)
}

// description has no type for series, since scrapes do not keep that.
func (d declarers) description() description {
	period := wire.Duration(d.period)
	if d.targets == 0 {
		return description{Type: "gauge", Help: fmt.Sprintf("Declared by %d machines, with periods of up to %s.", d.streams, period), Period: period}
	}
	help := fmt.Sprintf("Declared by %d machines and allowed by %d targets, with periods of up to %s.", d.streams, d.targets, period)
	return description{Type: "unknown", Help: help, Period: period}
}
