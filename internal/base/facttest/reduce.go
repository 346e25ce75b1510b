package facttest

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Overs and Acrosses list every reduction.
var (
	Overs    = []model.Over{model.OverAvg, model.OverSum, model.OverCount, model.OverMin, model.OverMax, model.OverLast}
	Acrosses = []model.Across{model.AcrossSum, model.AcrossAvg, model.AcrossCount, model.AcrossMin, model.AcrossMax}
)

// Reduce applies the reduction with some name, over time or across sources. No values give NaN.
func Reduce(name string, values []float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	var sum float64
	for _, v := range values {
		sum += v
	}
	switch name {
	case "sum":
		return sum
	case "avg":
		return sum / float64(len(values))
	case "count":
		return float64(len(values))
	case "min":
		return slices.Min(values)
	case "max":
		return slices.Max(values)
	}
	return values[len(values)-1]
}

// BucketValue returns the [model.Bucket.Value] of some readings.
func BucketValue(over model.Over, values []float64) (value exact.Sum) {
	if len(values) > 0 && !over.Sums() {
		return exact.Of(Reduce(over.String(), values))
	}
	for _, v := range values {
		value = value.Add(exact.Of(v))
	}
	return value
}

// ValuesOf returns the values of the readings that lie in a span.
func ValuesOf(readings []Reading, span model.Span) (values []float64) {
	for _, r := range readings {
		if span.From <= r.Time && r.Time < span.To {
			values = append(values, math.Float64frombits(r.Bits))
		}
	}
	return values
}
