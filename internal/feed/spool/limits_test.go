package spool

import (
	"cmp"
	"math"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestTheUnnamedMachineHasOnlyLimitsThatHoldForAnyNumber(t *testing.T) {
	s := open(t, t.TempDir())
	s.cfg.Unnamed = "unnamed"
	inf := math.Inf(1)
	for given, want := range map[[2]client.Float][2]float64{{0, 64}: {0, inf}, {-5, 5}: {-inf, inf}, {-5, -1}: {-inf, -1}} {
		s.cfg.Limits = map[string]Limits{"jobs": {Min: &given[0], Max: &given[1]}}
		source := s.newSource("unnamed", "jobs", 1000)
		listed := []life{{Stream: client.Stream{Min: &given[0], Max: &given[1]}, term: 1, end: origin}}
		declared, widened := (&declarer{Spool: s, limits: s.cfg.Limits}).newStream(source), source.widening(listed, 0)
		widened.Min, widened.Max = cmp.Or(widened.Min, &given[0]), cmp.Or(widened.Max, &given[1])
		for _, stream := range []client.Stream{declared, widened} {
			if got := [2]float64{figure(stream.Min, -1), figure(stream.Max, +1)}; got != want {
				t.Errorf("%v gives %v, want %v", given, got, want)
			}
		}
	}
	_, target := NewTarget(nil, []client.Rule{{Metric: "jobs", Min: new(0.0), Max: new(8.0), TotalMax: new(64.0), MaxSeries: 9}}).Anonymous()
	if want := []client.Rule{{Metric: "jobs", Min: new(0.0), Max: new(8.0)}}; !reflect.DeepEqual(target.Profile, want) {
		t.Errorf("got %+v", target.Profile)
	}
}
