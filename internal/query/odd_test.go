package query

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

var oddSeeds = flag.Uint64("odd-seeds", fulltest.Seeds(8), "how many odd federations to ask")

// oddFederation is randomFederation for periods that are mostly the one given.
func (c *testCluster) oddFederation(rng *rand.Rand, period, length int64) (facts []model.Fact) {
	var machines []wire.Machine
	mixed, calm := rng.IntN(2) == 0, 2<<rng.IntN(12)
	for i := range pick(rng, 2, 20, 140) {
		own, site := period, pick(rng, "a", "a", "a", "b", "c")
		if mixed && rng.IntN(3) == 0 {
			own = facttest.OddPeriod(rng)
		}
		m := machine(fmt.Sprint("m", i), site, own, pick(rng, 0, 0, math.Inf(-1)), pick(rng, 1e4, 1e12, math.Inf(1)))
		m.Start, m.Labels = new(start+rng.Int64N(4)/3*rng.Int64N(length)), map[string]string{"gpu": pick(rng, "a100", "l4", "l4")}
		if rng.IntN(5) == 0 {
			m.End = new(*m.Start + 1 + rng.Int64N(length))
		}
		machines = append(machines, m)
	}
	c.declare(machines...)
	for _, m := range machines {
		s := c.source(m.Name)
		slots := min((min(s.End, start+length)-s.Start)/s.Period, 3000)
		history := facttest.History(rng, s.ID, s.Period, s.Start, int(slots), pick(rng, calm, calm, 3))
		facttest.Walk(rng, history, 20)
		divisor := float64(1 + 2*(rng.IntN(100)/99)) // thirds are no decimals
		for _, f := range history {
			for i, v := range f.Values {
				f.Values[i] = math.Abs(v) / divisor // so that sums are compared without cancelling
			}
		}
		facts = append(facts, pick(rng, history, facttest.Scatter(rng, history))...)
	}
	rng.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
	return facts
}

// oddRequest is randomRequest with a grid that suits a period.
func oddRequest(rng *rand.Rand, period, length int64) Request {
	r := randomRequest(rng, length)
	r.Match = pick(rng, "", "", `{machine=~".*[05]"}`, `{machine!="m1"}`)
	r.From = start - length/20 + rng.Int64N(length)
	step := pick(rng, period*pick[int64](rng, 1, 30, 60, 120), 1+rng.Int64N(100*period), 5*minute, model.Hour, 3*model.Day)
	if rng.IntN(2) == 0 {
		r.From = model.Floor(r.From, pick(rng, step, period, minute))
	}
	r.Step, r.Window = wire.Duration(step), 0
	r.To = r.From + min(pick(rng, 1+rng.Int64N(length), model.Ceil(length, step)), 400*step)
	if rng.IntN(3) == 0 {
		r.Window = wire.Duration(min(pick(rng, 2*step, 1+rng.Int64N(4*step), period), r.To-r.From))
	}
	return r
}

func TestOddFederationsAndSlidingQuestionsMatchTheSlowTwin(t *testing.T) {
	for seed := range *oddSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 5))
			c, period := newCluster(t, 3), facttest.OddPeriod(rng)
			length := min(period*(200+rng.Int64N(2500)), 30*model.Day)
			facts := c.oddFederation(rng, period, length)
			for _, share := range []int{2, 1} {
				n := len(facts) / share
				c.save(facts[:n]...)
				facts = facts[n:]
				for _, s := range c.stores {
					if rng.IntN(3) > 0 {
						must(t, s.Flush())
					}
				}
				tw := c.twin()
				for range 6 {
					r := oddRequest(rng, period, length)
					for range 6 {
						if d := difference(c.nodes[0].answer(t, r, pick(rng, JSON, Binary)), tw.answer(r)); d != "" {
							t.Fatalf("period %d, %+v: %s", period, r, d)
						}
						shift := pick(rng, 0, 1, rng.Int64N(period/3+1))
						r.From, r.To = r.From+shift, r.To+shift
					}
				}
			}
		})
	}
}
