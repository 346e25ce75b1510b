package promapi

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"

	commonmodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// maxSelectors bounds the passes that one request makes over the inventory.
const maxSelectors = 32

// eachDeclared visits the sources that match any of the request's selectors (all, if it has none)
// and were in service between its start and end. A source that matches twice is visited twice.
//
// A source that was never heard from is listed too: it is a hole, not an absence.
func (s *server) eachDeclared(r *http.Request, visit func(metric string, source inventory.Source)) (limit int, err error) {
	f := &form{Values: r.Form}
	start, end, limit := f.time("start", math.MinInt64), f.time("end", math.MaxInt64), f.limit()
	if f.err != nil {
		return 0, f.err
	}
	selectors, err := parseSelectors(r.Form["match[]"])
	if err != nil {
		return 0, err
	}
	snapshot, err := s.inventory.Refresh(r.Context())
	if err != nil {
		return 0, err
	}
	for _, selector := range selectors {
		for _, metric := range snapshot.Metrics() {
			if !matchAll(selector.names, metric) {
				continue
			}
			if err := r.Context().Err(); err != nil {
				return 0, err
			}
			for _, selected := range snapshot.Select(metric, selector.machines) {
				for _, source := range selected.Sources {
					if source.Start <= end && start < source.End {
						visit(metric, source)
					}
				}
			}
		}
	}
	return limit, nil
}

func parseSelectors(texts []string) ([]selector, error) {
	switch {
	case len(texts) == 0:
		return []selector{{}}, nil
	case len(texts) > maxSelectors:
		return nil, wire.Invalidf("match[] is given %d times, limit %d: join them with regular expressions", len(texts), maxSelectors)
	}
	selectors := make([]selector, len(texts))
	for i, text := range texts {
		expr, err := parse(text)
		if err != nil {
			return nil, err
		}
		e, ok := expr.(*parser.VectorSelector)
		if !ok {
			return nil, wire.Invalidf(`match[]=%.60q is not a selector: write one such as load{site="ayr"}`, text)
		}
		selectors[i] = newSelector(e.LabelMatchers)
	}
	return selectors, nil
}

// distinct answers with the strings that pick finds in the matching sources.
func (s *server) distinct(r *http.Request, pick func(found map[string]bool, metric string, m *inventory.Machine)) (reply, error) {
	found := map[string]bool{}
	limit, err := s.eachDeclared(r, func(metric string, source inventory.Source) { pick(found, metric, source.Machine) })
	delete(found, "")
	sorted := slices.AppendSeq([]string{}, maps.Keys(found))
	slices.Sort(sorted)
	var answer reply
	answer.data = plain{truncate(sorted, limit, &answer)}
	return answer, err
}

func (s *server) labelNames(r *http.Request) (reply, error) {
	return s.distinct(r, func(found map[string]bool, _ string, m *inventory.Machine) {
		found[nameLabel] = true
		eachLabel(m, func(name, _ string) { found[name] = true })
	})
}

func (s *server) labelValues(r *http.Request) (reply, error) {
	name := commonmodel.UnescapeName(r.PathValue("name"), commonmodel.ValueEncodingEscaping)
	return s.distinct(r, func(found map[string]bool, metric string, m *inventory.Machine) {
		if name == nameLabel {
			found[metric] = true
		} else {
			found[m.Label(name)] = true
		}
	})
}

func (s *server) series(r *http.Request) (reply, error) {
	if !r.Form.Has("match[]") {
		return reply{}, wire.Invalidf(`parameter match[] is required, as in match[]=load{site="ayr"}`)
	}
	seen := map[model.SourceID]bool{}
	found := []labels.Labels{}
	var b labels.ScratchBuilder
	limit, err := s.eachDeclared(r, func(metric string, source inventory.Source) {
		if seen[source.ID] {
			return
		}
		seen[source.ID] = true
		b.Reset()
		b.Add(nameLabel, metric)
		eachLabel(source.Machine, b.Add)
		b.Sort()
		found = append(found, b.Labels())
	})
	slices.SortFunc(found, labels.Compare)
	answer := reply{cells: labelCells * len(found)}
	answer.data = labelSets(truncate(found, limit, &answer))
	return answer, err
}

// description is what Prometheus calls a metric's metadata.
type description struct {
	Type string `json:"type"`
	Help string `json:"help"`
	Unit string `json:"unit"`
	// Period is the longest period that a source declares. Shorter windows miss such a source at times.
	Period wire.Duration `json:"period"`
}

func (s *server) metadata(r *http.Request) (reply, error) {
	f := &form{Values: r.Form}
	limit := f.limit() // a metric has one description, so limit_per_metric never cuts anything
	if f.err != nil {
		return reply{}, f.err
	}
	snapshot, err := s.inventory.Refresh(r.Context())
	if err != nil {
		return reply{}, err
	}
	described := map[string][]description{}
	for _, metric := range snapshot.Metrics() {
		if limit > 0 && len(described) == limit {
			break
		}
		if only := r.Form.Get("metric"); only != "" && only != metric {
			continue
		}
		var sources int
		var period wire.Duration
		for _, selected := range snapshot.Select(metric, nil) {
			sources += len(selected.Sources)
			for _, source := range selected.Sources {
				period = max(period, wire.Duration(source.Period))
			}
		}
		if sources > 0 {
			help := fmt.Sprintf("Declared by %d machines, with periods of up to %s.", sources, period)
			described[metric] = []description{{Type: "gauge", Help: help, Period: period}}
		}
	}
	return reply{data: plain{described}}, nil
}
