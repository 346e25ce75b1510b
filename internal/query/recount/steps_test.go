package recount

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

// Machine i has the level i+0.5 from time i, for n milliseconds. Joining all that are present at each change would be 10¹⁰ steps.
func TestManyLevelsThatOverlapAreReduced(t *testing.T) {
	const n = 100_000
	for _, test := range []struct {
		across model.Across
		then   model.Then
		want   float64
	}{
		{model.AcrossSum, model.ThenMax, n * n / 2},
		{model.AcrossSum, model.ThenLast, 0},
		{model.AcrossAvg, model.ThenMax, n - 0.5},
		{model.AcrossMin, model.ThenMax, n - 0.5},
		{model.AcrossMax, model.ThenMin, 0.5},
	} {
		c := Cell{Reduction: model.Reduction{Across: test.across}, Level: true, Then: test.then, Window: model.Span{To: 2 * n}}
		if c.Span = c.Window; test.then == model.ThenLast {
			c.Window.From = c.Window.To - 1
		}
		for i := range int64(n) {
			c.AddStretch(&model.Stretch{Span: model.Span{From: i, To: i + n}, Held: true, Value: float64(i) + 0.5}, 1, c.Span)
		}
		if got := NewFigures([]Cell{c}).Next(&c); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}
