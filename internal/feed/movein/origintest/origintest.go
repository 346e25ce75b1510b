// Package origintest has an old archive in memory.
package origintest

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/model"
)

// Archive is safe for concurrent use.
type Archive struct {
	mu     sync.Mutex
	series map[string]*origin.Series
}

// Add adds samples that are later than the series' others.
func (a *Archive) Add(series labels.Labels, samples ...origin.Sample) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.series == nil {
		a.series = map[string]*origin.Series{}
	}
	key := series.String()
	if a.series[key] == nil {
		a.series[key] = &origin.Series{Labels: prompb.FromLabels(series, nil)}
	}
	a.series[key].Samples = append(a.series[key].Samples, samples...)
}

func (a *Archive) find(selector origin.Selector, span model.Span) (found []*origin.Series) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(a.series)) {
		s := a.series[key]
		if slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return !m.Matches(s.Label(m.Name)) }) {
			continue
		}
		samples := slices.DeleteFunc(slices.Clone(s.Samples), func(s origin.Sample) bool { return !span.Contains(s.Time) })
		if len(samples) > 0 {
			found = append(found, &origin.Series{Labels: s.Labels, Samples: samples})
		}
	}
	return found
}

// Read is as [origin.Server.Read].
func (a *Archive) Read(ctx context.Context, selector origin.Selector, span model.Span, visit func(*origin.Series) error) error {
	for _, s := range a.find(selector, span) {
		if err := visit(s); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// Values is as [origin.Server.Values].
func (a *Archive) Values(ctx context.Context, label string, span model.Span, selectors ...origin.Selector) (values []string, _ error) {
	if len(selectors) == 0 {
		selectors = []origin.Selector{nil}
	}
	for _, selector := range selectors {
		for _, s := range a.find(selector, span) {
			if value := s.Label(label); value != "" && !slices.Contains(values, value) {
				values = append(values, value)
			}
		}
	}
	return values, ctx.Err()
}
