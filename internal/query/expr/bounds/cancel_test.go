package bounds

import (
	"testing"

	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/model/exact"
)

func TestSumsOfTermsThatCancel(t *testing.T) {
	for truth, terms := range map[float64][]float64{
		1: {1e17, 1, -1e17}, 1e-5: {1e-5, -1e12, 1e12}, 2: {1e34, 1e17, 2, -1e34, -1e17}, 1e308: {1e308, 1e308, -1e308},
	} {
		w, n := Window{To: 100}, float64(len(terms))
		mean, _ := exact.Of(truth).Over(int64(n)) // a short decimal counts as that
		var points []Point
		for i, v := range terms {
			points, w.Samples = append(points, Exactly(v)), append(w.Samples, promql.FPoint{T: int64(i + 1), F: v})
		}
		for name, want := range map[string]float64{"sum": truth, "avg": mean} {
			f, _ := WindowFunctionNamed(name + "_over_time")
			for _, got := range []Point{Aggregations[name](points), NewCaller().Call(f, &w, Exactly(0))} {
				if got.Outer() != Exactly(want) {
					t.Errorf("%s of %v is %+v, want %v", name, terms, got, want)
				}
			}
		}
		points = append(points, Point{Flags: Flags{Presence: Possible}})
		if got := sum(points); got.Lower != truth || got.Upper != truth {
			t.Errorf("the sum of %v and perhaps 0 is %+v", terms, got)
		}
		if got := avg(points); got.Lower != truth/(n+1) || got.Upper != mean {
			t.Errorf("the mean of %v and perhaps 0 is %+v", terms, got)
		}
	}
}
