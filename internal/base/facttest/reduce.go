package facttest

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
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

// ValuesOf returns the values of the readings that lie in a span.
func ValuesOf(readings []Reading, span model.Span) (values []float64) {
	for _, r := range readings {
		if span.From <= r.Time && r.Time < span.To {
			values = append(values, math.Float64frombits(r.Bits))
		}
	}
	return values
}
