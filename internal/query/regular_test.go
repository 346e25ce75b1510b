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

// Where sources are regular, the scan never looks at their holes. The steps here go from under a slot to
// many blocks, and the readings lie in files, in late files and in memory.
func TestRegularSourcesMatchTheSlowTwin(t *testing.T) {
	const period, length = 2 * minute, 30 * model.Hour
	rng := rand.New(rand.NewPCG(1, 9))
	c := newCluster(t, 3)
	var machines []wire.Machine
	for i := range 90 {
		limits := [][2]float64{{0, 60}, {-20, 100}, {-90, -1}, {0, math.Inf(1)}}[rng.IntN(30)/9]
		m := machine(fmt.Sprintf("m%02d", i), "ayr", period, limits[0], limits[1])
		m.Labels = map[string]string{"gpu": pick(rng, "a100", "a100", "l4")}
		machines = append(machines, m)
	}
	c.declare(machines...)
	var facts []model.Fact
	for _, m := range machines {
		s := c.source(m.Name)
		for _, f := range facttest.MostlyRegular(rng, s.ID, period, start, int(length/period)) {
			for i := range f.Values {
				f.Values[i] = s.Min + float64(rng.IntN(600))/10
			}
			if outage := f.Time > start+9*model.Hour && f.Time < start+11*model.Hour; !outage && rng.IntN(12) > 0 {
				facts = append(facts, f)
			}
		}
	}
	rng.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
	for _, part := range [][]model.Fact{facts[400:], facts[200:400], facts[:200]} {
		for _, s := range c.stores {
			must(t, s.Flush())
		}
		c.save(part...)
	}
	tw := c.twin()
	for range 240 {
		step := pick(rng, period, 3*period, model.Hour, 20*second+rng.Int64N(period<<rng.IntN(10)))
		r := Request{Query: wire.Query{
			Metric: "load", From: start + rng.Int64N(length), Step: wire.Duration(step),
			Match: pick(rng, "", "", `{gpu="l4"}`), By: pick(rng, nil, nil, []string{"gpu"}),
			Over: pick(rng, facttest.Overs...).String(), Across: pick(rng, facttest.Acrosses...).String(),
		}}
		r.From = model.Floor(r.From, pick(rng, 1, 1, period))
		if r.To = r.From + 1 + rng.Int64N(min(length, 40*step)); rng.IntN(6) == 0 {
			r.Window = wire.Duration(min(1+rng.Int64N(3*step), r.To-r.From))
		}
		if d := difference(c.nodes[0].answer(t, r, Binary), tw.answer(r)); d != "" {
			t.Fatalf("%+v: %s", r, d)
		}
	}
}
