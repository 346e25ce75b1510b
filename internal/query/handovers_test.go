package query

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestABucketDoesNotCountAMachineAsAStreamAndAsASeries(t *testing.T) {
	const seam = start + 2*minute
	streams := map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: wire.Minute}, slurm: targetStream(minute, 1, upTo100, map[string]string{"job": "slurm"})}
	for _, order := range [][2]string{{"jobs", slurm}, {slurm, "jobs"}} {
		c, ending := newCluster(t, 3), streams[order[0]]
		ending.End = new(seam)
		c.declare(wire.Machine{Name: "ce", Site: "ayr", Start: new(start), Streams: map[string]wire.Stream{order[0]: ending}})
		c.declare(wire.Machine{Name: "ce", Term: 2, Since: new(seam), Streams: map[string]wire.Stream{order[1]: streams[order[1]]}})
		for name, test := range map[string]struct {
			change  func(*Request)
			refused bool
		}{
			"one bucket":       {func(*Request) {}, true},
			"by machine":       {func(r *Request) { r.By = []string{"machine"} }, true},
			"a series' label":  {func(r *Request) { r.By = []string{"account"} }, true},
			"a target's label": {func(r *Request) { r.By = []string{"job"} }, false},
			"cut at the seam":  {func(r *Request) { r.Step = 2 * wire.Minute }, false},
			"before it":        {func(r *Request) { r.To = seam }, false},
			"after it":         {func(r *Request) { r.From = seam }, false},
			"a level":          {func(r *Request) { r.Over = "" }, false},
			"a count":          {func(r *Request) { r.Over = "count" }, false},
			"the greatest":     {func(r *Request) { r.Across = "max" }, false},
		} {
			r := jobsByMinute(4)
			r.Over, r.Step = "max", 4*wire.Minute
			test.change(&r)
			_, err := c.nodes[0].Answer(t.Context(), r)
			if (err != nil) != test.refused || err != nil && !strings.Contains(err.Error(), "count the machine twice") {
				t.Errorf("%v, %s: got %v", order, name, err)
			}
			r.Partial = true
			if a := c.nodes[0].answer(t, r, JSON); len(a.Unavailable) > 0 != test.refused {
				t.Errorf("%v, %s: a partial answer lacks %v", order, name, a.Unavailable)
			}
		}
	}
}
