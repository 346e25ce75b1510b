package query

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

var levelSeeds = flag.Uint64("level-seeds", fulltest.Seeds(4), "random federations on which level questions are compared with the twin")

// held is machine with a hold of so many periods.
func held(name, site string, period, periods int64, lo, hi float64) wire.Machine {
	m := machine(name, site, period, lo, hi)
	stream := m.Streams["load"]
	stream.Hold = wire.Duration(periods * period)
	m.Streams["load"] = stream
	return m
}

func levelHours(n int64, then string) Request {
	r := hours(n)
	r.Over, r.Then = "", then
	return r
}

func (c *testCluster) flush() {
	for _, s := range c.stores {
		must(c.t, s.Flush())
	}
	if _, isTest := c.t.(*testing.T); isTest && !slices.ContainsFunc(c.stores, func(s *store.Shard) bool { return s.OldBytes() > 0 }) {
		c.seal(model.MaxTime)
	}
}

// This is the worked example of a level in docs/reference/bounds.md.
func TestTwoMachinesOfWhichOneIsOffAndThenSilent(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("a", "ayr", 30*second, 1, 0, 64), held("b", "ayr", 30*second, 1, 0, 64))
	third := c.run("b", 31, 60, 20)
	third.Time += 15 * minute
	c.save(c.run("a", 1, 120, 10), c.run("b", 1, 30, 40), third)
	for then, want := range map[string]string{
		"": "25 25 41", "avg": "25 25 41", "max": "50 50 74", "min": "10 10 10", "p50": "10 10 30", "integral": "90000 90000 147600",
	} {
		for _, match := range []string{"", `{machine=~"a|b"}`} {
			r := levelHours(1, then)
			r.Match = match
			s := c.expectTwin(r).Series[0]
			got := fmt.Sprint(s.Observed[0], s.Lower[0], s.Upper[0], s.Stored[0], s.Missing[0], s.Coverage[0])
			if want += " 180 30 0.875"; got != want {
				t.Errorf("then=%s: got %s, want %s", then, got, want)
			}
			want = strings.TrimSuffix(want, " 180 30 0.875")
		}
	}
}

func TestAMachineCountsOnlyWhileItIsOn(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("a", "ayr", 30*second, 1, 0, 64), held("b", "ayr", 30*second, 1, 0, 64))
	off := model.Fact{Source: c.source("b").ID, Kind: model.Mark, Period: 30 * second, Epoch: start, Seq: 60, Time: start + model.Day}
	c.save(c.run("a", 1, 2880, 10), c.run("b", 1, 60, 60), off)
	for then, want := range map[string]float64{"avg": 11.25, "min": 10, "max": 70, "last": 10} {
		r := levelHours(24, then)
		r.Step = 0
		if a := c.expectTwin(r); !a.Complete || a.Series[0].Observed[0] != want || a.Series[0].Upper[0] != want {
			t.Errorf("then=%s: got %+v, want a complete %v", then, a, want)
		}
	}
	r := levelHours(24, "")
	r.Step = 10 * wire.Second
	var sum float64
	for _, v := range c.expectTwin(r).Series[0].Observed {
		sum += v
	}
	if sum/8640 != 11.25 {
		t.Errorf("at a step of 10s the total averages to %v, want 11.25", sum/8640)
	}
}

// levelFederation declares machines with every kind of period, hold and value, and returns their facts.
func (c *testCluster) levelFederation(rng *rand.Rand, length int64) (facts []model.Fact) {
	var machines []wire.Machine
	for i := range 32 + 270*(rng.IntN(4)/3) {
		site, period, hold := "big", 20*minute, pick[int64](rng, 1, 1, 1, 1, 2, 0)
		if i >= 20 && i < 28 {
			site, period, hold = "d", 2*minute, 1
		} else if i < 20 {
			site, period = []string{"a", "b", "c"}[i%3], pick(rng, 2*minute, 2*minute, 5*minute, 7*minute+1, model.Hour, 5*model.Hour)
			hold = pick[int64](rng, 0, 1, 1, 2, 3, 40)
		}
		limits := pick(rng, [2]float64{0, 60}, [2]float64{0, 60}, [2]float64{-20, 100}, [2]float64{0, math.Inf(1)}, [2]float64{math.Inf(-1), 70})
		m := held(fmt.Sprintf("m%d.%s", i, site), site, period, hold, limits[0], limits[1])
		if m.Start = new(start + rng.Int64N(4)/3*rng.Int64N(length/2)); rng.IntN(5) == 0 {
			m.End = new(*m.Start + length/3)
		}
		m.Labels = map[string]string{"gpu": pick(rng, "", "a100", "l4")}
		machines = append(machines, m)
	}
	c.declare(machines...)
	for _, m := range machines[1:] {
		s := c.source(m.Name)
		slots := int((min(s.End, start+length) - s.Start) / s.Period)
		history, unit := facttest.History(rng, s.ID, s.Period, s.Start, slots, pick(rng, 2, 10, 200)), pick(rng, 1, 1, 100, math.Pi)
		for _, f := range history {
			for i := range f.Values {
				f.Values[i] = math.Floor(rng.Float64()*60.01*unit) / unit
			}
		}
		facts = append(facts, facttest.Scatter(rng, history)...)
	}
	rng.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
	return facts
}

func randomLevelRequest(rng *rand.Rand, length int64) Request {
	r := randomRequest(rng, length)
	r.Over, r.Then = "", pick(rng, "", "avg", "integral", "min", "max", "last", "p95", "p50", "p1")
	r.Match = pick(rng, "", "", `{site="big"}`, `{site!="big"}`, `{site="a"}`, `{gpu=~"a.*"}`, `{gpu!="l4",site=~"a|big"}`)
	if rng.IntN(2) == 0 {
		r.Across = "sum"
	}
	if rng.IntN(8) == 0 {
		r.Step, r.Window, r.To = wire.Duration(10*second+rng.Int64N(5*minute)), 0, r.From+1+rng.Int64N(6*model.Hour)
	}
	return r
}

// The same questions are asked again as facts arrive, so that totals have to notice each change.
func TestLevelsMatchTheSlowTwin(t *testing.T) {
	const length = 2 * model.Day
	for seed := range *levelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			c := newCluster(t, 3+3*int(seed%2))
			facts := c.levelFederation(rng, length)
			var requests []Request
			for range 24 {
				requests = append(requests, randomLevelRequest(rng, length))
			}
			for round, n := range []int{len(facts) / 2, 3, len(facts)/2 - 10, 2, 2} {
				c.save(facts[:n]...)
				if facts = facts[n:]; round%2 == 1 {
					c.flush()
				}
				if round == 3 {
					c.declare(held("late", "a", 2*minute, 2, 0, 9))
				}
				tw, summarized := c.twin(), hours(20+int64(round))
				for i, r := range append(slices.Clip(requests), randomLevelRequest(rng, length), summarized) {
					if len(tw.matching(r.Match)) == 0 {
						continue
					}
					got := c.nodes[i%len(c.nodes)].answer(t, r, pick(rng, JSON, Binary))
					if d := difference(got, tw.answer(r)); d != "" {
						t.Fatalf("round %d, %+v: %s", round, r, d)
					}
				}
			}
		})
	}
}

func TestMoreLevelBucketsThanOneStretch(t *testing.T) {
	c := newCluster(t, 6)
	for i := range int64(6) {
		name := fmt.Sprint("m", i)
		c.declare(held(name, name, minute, 1+i%2, 0, 9))
		c.save(c.run(name, 1, 300+i, float64(i)), c.run(name, 400, 1300, 2))
	}
	for _, then := range []string{"avg", "max"} {
		for _, by := range [][]string{nil, {"site"}, {"machine"}} {
			r := levelHours(24, then)
			r.Step, r.By, r.Match = 5001, by, `{site=~"m[0-3]"}`
			c.expectTwin(r)
		}
	}
}

func TestLevelsOfFinePeriodsAndLongRanges(t *testing.T) {
	c := newCluster(t, 6)
	for i := range int64(3) {
		name := fmt.Sprint("m", i)
		c.declare(held(name, name, 1, 10*minute, 0, 9))
		run := c.run(name, 1, 1000, float64(i+1))
		run.Step, run.Time = 5*minute+i, start+7*i
		c.save(run, model.Fact{Source: run.Source, Kind: model.Mark, Period: 1, Epoch: start, Seq: 1000, Time: start + 900*model.Day})
	}
	c.flush()
	for then, want := range map[string]float64{"max": 6, "min": 0, "p1": 0, "integral": (999*300+600)*6 + 0.999*(2+2*3)} {
		r := levelHours(900*24, then)
		r.Step = 0
		if a := c.nodes[0].answer(t, r, JSON); !a.Complete || math.Abs(a.Series[0].Observed[0]-want) > 1e-6 {
			t.Errorf("then=%s: got %+v, want a complete %v", then, a.Series, want)
		}
	}
}

func TestLevelsOfHugeValuesStayFiniteAndLeaveOthersExact(t *testing.T) {
	c := newCluster(t, 3)
	for _, name := range []string{"a", "b"} {
		c.declare(held(name, "ayr", minute, 1, 0, math.Inf(1)))
		c.save(c.run(name, 1, 60, math.MaxFloat64), c.run(name, 61, 120, 0.25))
	}
	for _, then := range []string{"avg", "max", "p50"} {
		r := levelHours(2, then)
		r.Across = "avg"
		if got := c.nodes[0].answer(t, r, JSON).Series[0]; !slices.Equal(got.Upper, []float64{math.MaxFloat64, 0.25}) {
			t.Errorf("then=%s of the mean: got %v", then, got.Upper)
		}
		r.Across = "sum"
		if got := c.nodes[0].answer(t, r, JSON).Series[0]; !slices.Equal(got.Upper, []float64{math.Inf(1), 0.5}) {
			t.Errorf("then=%s of the sum: got %v", then, got.Upper)
		}
	}
}

func TestAHoldThatReachesPastTheHorizonIsExpired(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("a", "ayr", minute, 3, 0, 9))
	c.change(c.latest().With(c.latest().Expire(start + model.Day)))
	r := levelHours(26, "")
	r.From += model.Day + 2*minute - 1
	if _, err := c.nodes[0].Answer(t.Context(), r); !wire.HasCode(err, wire.CodeExpired) {
		t.Errorf("got %v, want expired", err)
	}
	r.From++
	c.expectTwin(r)
}

func TestTheFirstBinaryVersionHasLevelsWithoutTheirNewFields(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, 9))
	c.save(c.run("a", 1, 30, 8))
	r := levelHours(1, "")
	r.Plain = true
	if a := c.nodes[0].answer(t, r, Binary); a.Then != "" || a.Series[0].Coverage != nil || a.Sources[0].HoldUnknown || a.Series[0].Upper[0] != 8.5 {
		t.Errorf("got %+v", a)
	}
}
