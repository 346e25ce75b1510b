package query

import (
	"fmt"
	"math"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestAveragesOfHugeValuesAreFinite(t *testing.T) {
	const top = math.MaxFloat64
	c := newCluster(t, 5)
	// For an hour, each machine reads 5 for 48 minutes and then the largest value. In the next hour it
	// reads a tiny value, and in the third the largest again, with the last half unknown.
	for i := range 12 {
		name := fmt.Sprint("m", i)
		c.declare(machine(name, fmt.Sprint("site", i/2), minute, 0, top))
		c.save(c.run(name, 1, 48, 5), c.run(name, 49, 60, top), c.run(name, 61, 120, 1e-308), c.run(name, 121, 150, top))
	}
	for over, want := range map[string][3][3]float64{ // observed, lower and upper in each hour
		"avg":  {{top / 5, top / 5, top / 5}, {1e-308, 1e-308, 1e-308}, {top, top / 2, top}},
		"last": {{top, top, top}, {1e-308, 1e-308, 1e-308}, {top, 0, top}},
	} {
		for _, by := range [][]string{nil, {"site"}, {"machine"}} {
			for _, across := range []string{"max", "avg"} { // the first leaves summaries for the second
				q := wire.Query{Metric: "load", From: start, To: start + 180*minute, Step: wire.Hour, Over: over, Across: across, By: by}
				for _, s := range c.nodes[0].answer(t, Request{Query: q}, Binary).Series {
					for i, figures := range want {
						for j, got := range [3]float64{s.Observed[i], s.Lower[i], s.Upper[i]} {
							if !(math.Abs(got-figures[j]) <= 1e-9*figures[j]) {
								t.Errorf("%s of %s by %v, hour %d: figure %d is %v, want %v", across, over, by, i, j, got, figures[j])
							}
						}
					}
				}
			}
		}
	}
}
