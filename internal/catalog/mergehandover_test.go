package catalog

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Two archives had the machine. In the later one, the source that has the metric begins after the machine's first.
func TestARestoreLeavesNoTimeBetweenATargetAndAStreamOfOneMetric(t *testing.T) {
	first, seam, late := int64(now-2*model.Hour), int64(now-model.Hour), int64(now-model.Hour/2)
	sources := map[string]wire.Stream{
		"jobs":        {Period: wire.Second},
		"target/node": {Period: wire.Second, Target: &wire.Target{Profile: []wire.Rule{{Metric: "jobs"}}}},
	}
	for earlier, later := range map[string]string{"jobs": "target/node", "target/node": "jobs"} {
		taker := sources[later]
		taker.Start = &late
		terms := []wire.Machine{
			{Name: "m", Site: "a", Start: &first, Streams: map[string]wire.Stream{earlier: sources[earlier]}},
			{Name: "m", Site: "a", Term: 2, Start: &seam, Since: &seam, Streams: map[string]wire.Stream{"load": {Period: wire.Second}, later: taker}},
		}
		for _, order := range [][]int{{0, 1}, {1, 0}} {
			s := founded("a", "b", "c")
			s.cluster.Features = placement.DatedFeatures
			for _, i := range order {
				var err error
				s, err = declare(t, s, &wire.Declaration{Backdate: true, Restore: &wire.Restore{}, Machines: slices.Clone(terms[i : i+1])})
				if err != nil {
					t.Fatal(err)
				}
			}
			source, _ := s.Terms("m")[1].Source(s.metricIDs[later])
			if source.Start != seam {
				t.Errorf("in the order %v, %s begins %d ms after its term", order, later, source.Start-seam)
			}
		}
	}
}
