package tile

import (
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Each lane climbs from 0 to about the most that narrow rows hold, and stays there. Some go just beyond it.
func TestHeightsAroundTheNarrowLimit(t *testing.T) {
	const period, lanes = 30_000, 9
	r := rand.New(rand.NewPCG(1, 2))
	c := &cohort{period: period, interval: period, span: model.Span{From: midnight, To: midnight + 4*model.Hour}}
	for lane := range lanes {
		run := model.Fact{Source: model.NewSourceID(1, uint32(lane)), Period: period, Step: period, Epoch: midnight, Seq: 1, Time: midnight}
		for i := range 480 {
			run.Values = append(run.Values, float64(min(i*i, vector.MaxNarrow-lanes/2+lane)))
		}
		c.runs = append(c.runs, []model.Fact{run})
	}
	var got, want Table
	groups := c.parts(t, r)
	for i := range 100 * lanes {
		columns, n := make([]int16, lanes), 1+i%lanes
		for lane := range columns {
			if columns[lane] = -1; lane < n {
				columns[lane] = int16(lane)
			}
		}
		edges, stat := c.edges(r), Stat(i%5)
		got.Reset(n, edges, stat, period)
		want.Reset(n, edges, stat, period)
		for g, sources := range groups {
			expectNil(t, got.AddGroup(g, placesOf(sources, columns)))
		}
		c.eachRun(columns, want.AddRun)
		expectSameTables(t, &got, &want, period)
	}
}
