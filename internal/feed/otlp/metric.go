package otlp

import (
	"fmt"
	"iter"
	"math"

	"github.com/prometheus/otlptranslator"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

var metricNamer = otlptranslator.NewMetricNamer("", otlptranslator.UnderscoreEscapingWithSuffixes)

// addMetric appends the series of all of a metric's points.
func (t *translator) addMetric(m pmetric.Metric) error {
	const cumulative = pmetric.AggregationTemporalityCumulative
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		return addPoints(t, m, otlptranslator.MetricTypeGauge, m.Gauge().DataPoints().All(), false, number)
	case pmetric.MetricTypeSum:
		kind := otlptranslator.MetricType(otlptranslator.MetricTypeNonMonotonicCounter)
		if m.Sum().IsMonotonic() {
			kind = otlptranslator.MetricTypeMonotonicCounter
		}
		return addPoints(t, m, kind, m.Sum().DataPoints().All(), m.Sum().AggregationTemporality() != cumulative, number)
	case pmetric.MetricTypeHistogram:
		h := m.Histogram()
		return addPoints(t, m, otlptranslator.MetricTypeHistogram, h.DataPoints().All(), h.AggregationTemporality() != cumulative, buckets)
	case pmetric.MetricTypeSummary:
		return addPoints(t, m, otlptranslator.MetricTypeSummary, m.Summary().DataPoints().All(), false, quantiles)
	case pmetric.MetricTypeExponentialHistogram:
		whole := func(pmetric.ExponentialHistogramDataPoint) ([]part, bool) { return []part{{}}, false }
		return addPoints(t, m, otlptranslator.MetricTypeExponentialHistogram, m.ExponentialHistogram().DataPoints().All(), true, whole)
	case pmetric.MetricTypeEmpty:
	}
	return nil
}

// addPoints leaves the value of a point unknown if it is not sound. An error for that would make a collector drop its whole batch.
func addPoints[P point](
	t *translator, m pmetric.Metric, kind otlptranslator.MetricType, points iter.Seq2[int, P], unstorable bool, partsOf func(P) (_ []part, sound bool),
) error {
	name, err := metricNamer.Build(otlptranslator.Metric{Name: m.Name(), Unit: m.Unit(), Type: kind})
	if err != nil { // nothing is left of it in Prometheus's letters
		name = fmt.Sprintf("metric_%x", m.Name())
	}
	for _, p := range points {
		parts, sound := partsOf(p)
		if err := t.add(name, p, unstorable || !sound, parts...); err != nil {
			return err
		}
	}
	return nil
}

func number(p pmetric.NumberDataPoint) ([]part, bool) {
	switch p.ValueType() {
	case pmetric.NumberDataPointValueTypeInt:
		return []part{{value: float64(p.IntValue())}}, true
	case pmetric.NumberDataPointValueTypeDouble:
		return []part{{value: p.DoubleValue()}}, true
	case pmetric.NumberDataPointValueTypeEmpty:
	}
	return []part{{value: math.NaN()}}, true
}

func buckets(p pmetric.HistogramDataPoint) ([]part, bool) {
	bounds, counts := p.ExplicitBounds(), p.BucketCounts()
	parts := []part{{suffix: "_count", value: float64(p.Count())}, {"_bucket", bound("le", math.Inf(1)), float64(p.Count())}}
	if p.HasSum() {
		parts = append(parts, part{suffix: "_sum", value: p.Sum()})
	}
	if counts.Len() != bounds.Len()+1 {
		return parts, counts.Len()+bounds.Len() == 0
	}
	var below uint64
	for i, le := range bounds.All() {
		below += counts.At(i)
		if !math.IsInf(le, 1) {
			parts = append(parts, part{"_bucket", bound("le", le), float64(below)})
		}
	}
	return parts, true
}

func quantiles(p pmetric.SummaryDataPoint) ([]part, bool) {
	parts := []part{{suffix: "_count", value: float64(p.Count())}, {suffix: "_sum", value: p.Sum()}}
	for _, q := range p.QuantileValues().All() {
		parts = append(parts, part{"", bound("quantile", q.Quantile()), q.Value()})
	}
	return parts, true
}
