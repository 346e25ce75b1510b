package query

import (
	"math"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestASilentMachineThatBrokeALimitIsNamedAsMakingTheBoundInfinite(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("m", "ayr", minute, 1, 0, 64))
	c.save(c.run("m", 1, 10, 70))
	c.declare(wire.Machine{Name: "m", Streams: map[string]wire.Stream{"load": {Highest: new(wire.Float(70))}}})
	q := wire.AvailabilityQuery{Metric: "load", From: start, To: start + model.Hour, SilentFor: wire.Minute}
	report, err := c.nodes[0].Availability(t.Context(), "", q)
	if must(t, err); len(report.Silent) != 1 || !math.IsInf(float64(report.Silent[0].UpperFalls), 1) || report.Silent[0].LowerRises != 0 {
		t.Errorf("got %+v", report.Silent)
	}
}
