package query

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Each machine has few values, which may all have one sign, and seldom a hole or a pause. So most of its windows can be passed
// over, and any one that is passed over wrongly shows.
func TestPeaksOfMachinesWithLongHoldsMatchTheSlowTwin(t *testing.T) {
	const length = 3 * model.Day
	for seed := range 2 * *levelSeeds {
		rng, c := rand.New(rand.NewPCG(seed, 5)), newCluster(t, 3)
		var facts []model.Fact
		for i := range 40 {
			period, least := pick(rng, 20*minute, 20*minute, model.Hour, 17*minute+1), pick(rng, -9.0, -1, 0, 5)
			m := held(fmt.Sprint("m", i), "big", period, pick[int64](rng, 2, 3, 9, 0), pick(rng, least, -20, math.Inf(-1)), pick(rng, least+3, 20))
			m.Start = new(start + rng.Int64N(4)/3*rng.Int64N(length/2))
			c.declare(m)
			s := c.source(m.Name)
			history := facttest.History(rng, s.ID, s.Period, s.Start, int((start+length-s.Start)/s.Period), pick(rng, 8, 40, 80))
			for _, f := range history {
				for i := range f.Values {
					f.Values[i] = least + float64(rng.IntN(3)+rng.IntN(60)/59)
				}
				if rng.IntN(12) > 0 {
					facts = append(facts, f)
				}
			}
		}
		c.save(facts...)
		if seed%2 == 0 {
			c.flush()
		}
		tw := c.twin()
		for i := range 24 {
			r := Request{Query: wire.Query{
				Metric: "load", From: start + rng.Int64N(model.Day), By: []string{"machine"}, Then: pick(rng, "min", "max"),
				Across: pick(rng, "sum", "sum", "sum", "count", "min"), Step: pick(rng, 0, wire.Day, 12*wire.Hour, 31*wire.Hour),
			}}
			r.From = model.Floor(r.From, pick[int64](rng, 1, 6*model.Hour))
			r.To = r.From + model.Day + rng.Int64N(length)
			if d := difference(c.nodes[i%len(c.nodes)].answer(t, r, JSON), tw.answer(r)); d != "" {
				t.Fatalf("seed %d, %+v: %s", seed, r, d)
			}
		}
	}
}
