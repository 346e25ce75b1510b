package query

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const steadyLength = 4 * model.Day

// pace is how the machines of a site are declared, and how often they take a reading. Hold and step are in periods.
type pace struct{ period, hold, step int64 }

// One site is like an agent's, and one like a relay's. The third has no hold, a hold of days, slots that fit no hour, or rare readings.
var thirdPaces = [4]pace{{10 * minute, 0, 1}, {10 * minute, 200, 1}, {16 * minute, 1, 1}, {5 * minute, 0, 2}}

// steadyFederation declares sites whose machines are mostly alike, so that files have large groups of them. It returns
// their facts, of which the hidden ones lie after their sources' ends.
func (c *testCluster) steadyFederation(rng *rand.Rand, third pace) (facts, hidden []model.Fact) {
	paces := []pace{{10 * minute, 1, 1}, {5 * minute, 5, 3}, third}
	rng.Shuffle(len(paces), func(i, j int) { paces[i], paces[j] = paces[j], paces[i] })
	paceOf, unitOf := map[string]pace{}, map[string]float64{}
	for k, site := range []string{"big", "a", "c"} {
		paceOf[site], unitOf[site] = paces[k], pick(rng, 1, 1, 100, math.Pi)
		for i := range []int{70, 36, 12}[k] {
			c.declareSteady(rng, fmt.Sprint("m", i, ".", site), site, paces[k], k > 0 && rng.IntN(8) == 0 || rng.IntN(60) == 0)
		}
	}
	for _, m := range c.latest().SelectMachines(nil) {
		s, _ := m.Source(1)
		facts = append(facts, steadyHistory(rng, s, paceOf[m.Site].step, unitOf[m.Site])...)
		if s.End < start+steadyLength && s.Resumes == 0 {
			hidden = append(hidden, model.Fact{
				Source: s.ID, Period: s.Period, Epoch: s.End, Seq: 1, Time: s.End, Step: paceOf[m.Site].step * s.Period, Values: slices.Repeat([]float64{20}, 30),
			})
		}
	}
	return facts, hidden
}

// declareSteady declares a machine. An odd one differs from its neighbours in some way that stored figures do not know of.
func (c *testCluster) declareSteady(rng *rand.Rand, name, site string, p pace, odd bool) {
	limits := pick(rng, [2]float64{0, 60}, [2]float64{0, 60}, [2]float64{-20, 100.5}, [2]float64{0.5, 1}, [2]float64{0, 64 * math.Pi})
	if odd {
		p.hold, limits[1] = pick(rng, p.hold, p.hold, 0, 1, 2), pick(rng, limits[1], limits[1], math.Inf(1))
	}
	m, at := held(name, site, p.period, p.hold, limits[0], limits[1]), start+44*model.Hour+rng.Int64N(2*model.Day)
	m.Labels = map[string]string{"gpu": pick(rng, "", "a100", "l4")}
	stream, oddity := m.Streams["load"], rng.IntN(4)
	if p.hold >= p.step {
		stream.Interval = wire.Duration(p.step * p.period)
	}
	if odd && oddity == 0 && p.hold > 0 {
		stream.FormerHold, stream.RequireHold = 9*stream.Hold, new(true)
	}
	m.Streams["load"] = stream
	switch rng.IntN(50) {
	case 0:
		m.Start = new(at - model.Hour)
	case 1:
		m.End, odd = &at, false
	}
	c.declare(m)
	switch {
	case !odd:
	case stream.FormerHold > 0:
		c.declare(wire.Machine{Name: name, Unaware: map[string][]wire.Span{"load": {{From: at, To: at + model.Day}}}})
	case oddity == 1:
		c.retract(name, at, at+pick[int64](rng, 1, 3*model.Hour, model.Day))
	case oddity == 2:
		c.declare(wire.Machine{Name: name, Term: 2, Since: &at, Streams: map[string]wire.Stream{"load": {Max: new(wire.Float(90))}}})
	}
}

// steadyHistory returns runs with a reading every so many slots. It has a few gaps, pauses, marks and epochs.
func steadyHistory(rng *rand.Rand, s catalog.Source, slots int64, unit float64) (facts []model.Fact) {
	step, end := slots*s.Period, min(s.End, start+steadyLength-rng.Int64N(model.Hour))
	jitter := pick(rng, 1, 1, 1, 100, step/4)
	epoch, taken, phase, value := s.Start, int64(0), rng.Int64N(step-jitter), 20.0
	for at := model.Ceil(s.Start, step); at+step <= end; {
		n := min(1+rng.Int64N(pick[int64](rng, 3, 20, 60)), (end-at)/step)
		f := model.Fact{Source: s.ID, Period: s.Period, Epoch: epoch, Seq: taken + 1, Time: at + phase, Step: step}
		for i := range n {
			value = min(max(value+float64(rng.IntN(3)-1), 2), 58)
			f.Values = append(f.Values, math.Round(value*unit+float64(rng.IntN(2)))/unit)
			if jitter > 1 {
				f.Times = append(f.Times, at+i*step+phase+rng.Int64N(jitter))
				f.Time = f.Times[0]
			}
		}
		switch event := rng.IntN(24); {
		case event == 0:
			epoch, taken = at+n*step, 0
		case event == 1:
			facts = append(facts, model.Fact{Source: s.ID, Kind: model.Mark, Period: s.Period, Epoch: epoch, Seq: taken, Time: at + s.Period})
		case event == 2: // a pause
		case event < 7 && n < 20:
			taken += n
		case event == 7: // a restart that misses no slot, so one chain has readings of two epochs
			facts, epoch, taken = append(facts, f), at+n*step, 0
		default:
			facts, taken = append(facts, f), taken+n
		}
		at += n * step
	}
	return facts
}

// arrive saves facts in about the order of their times, with some very late, and flushes so many times on the way. Each
// flush writes one of some formats.
func (c *testCluster) arrive(rng *rand.Rand, facts []model.Fact, flushes int, formats ...int64) {
	slices.SortStableFunc(facts, func(a, b model.Fact) int { return cmp.Compare(a.Time, b.Time) })
	for range len(facts) / 10 {
		i, j := rng.IntN(len(facts)), rng.IntN(len(facts))
		facts[i], facts[j] = facts[j], facts[i]
	}
	for some := range slices.Chunk(facts, len(facts)/(flushes+1)+1) {
		c.format.Store(pick(rng, formats...))
		c.flush()
		c.save(some...)
	}
}

func steadyRequest(rng *rand.Rand) Request {
	r := randomLevelRequest(rng, steadyLength)
	if rng.IntN(3) == 0 {
		r.From = start + rng.Int64N(60)*model.Hour
		r.To, r.Step, r.Window = r.From+(1+rng.Int64N(72))*model.Hour, pick(rng, 0, wire.Hour, 5*wire.Hour, wire.Day), 0
	}
	if rng.IntN(2) == 0 {
		r.By, r.Then = pick(rng, nil, []string{"site"}), pick(rng, r.Then, "avg")
	} else if rng.IntN(4) == 0 {
		r.By, r.Then = []string{"machine"}, pick(rng, "p95", "p80", "p50", "p5")
		r.Step, r.Window = pick(rng, 0, wire.Day, 17*wire.Hour+7), 0
	}
	return r
}

// levelCuts are ways in which a replica may come to hold the same facts.
var levelCuts = map[string]func(c *testCluster, rng *rand.Rand, facts []model.Fact){
	"in the head":       func(c *testCluster, _ *rand.Rand, facts []model.Fact) { c.save(facts...) },
	"in format 2":       func(c *testCluster, rng *rand.Rand, facts []model.Fact) { c.arrive(rng, facts, 3, 2) },
	"in both formats":   func(c *testCluster, rng *rand.Rand, facts []model.Fact) { c.arrive(rng, facts, 6, 2, 3, 3) },
	"in many parts":     func(c *testCluster, rng *rand.Rand, facts []model.Fact) { c.arrive(rng, facts, 9, 3) },
	"in one part a day": func(c *testCluster, _ *rand.Rand, facts []model.Fact) { c.save(facts...); c.flush() },
	"in groups too small for totals": func(c *testCluster, rng *rand.Rand, facts []model.Fact) {
		c.scattered = 11
		c.arrive(rng, facts, 2, 3)
	},
	"merged, and with a day expired": func(c *testCluster, rng *rand.Rand, facts []model.Fact) {
		c.arrive(rng, facts, 4, 3)
		c.flush()
		c.change(c.latest().With(c.latest().Expire(start + model.Day)))
		for _, s := range c.stores {
			_, err := s.Compact(start + 9*model.Day)
			must(c.t, cmp.Or(err, s.Expire(start+model.Day, nil)))
		}
	},
}

// Every way of working a level out must give the twin's bits, and so each other's.
func TestLevelsAreTheSameHoweverFactsAreCutIntoFiles(t *testing.T) {
	for way := range level.Ways {
		level.Taken(way)
	}
	t.Cleanup(func() {
		for way := range level.Ways {
			if !level.Taken(way) && way != level.ByListingAgain {
				t.Errorf("no question took way %d", way)
			}
		}
	})
	for seed := range *levelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var requests []Request
			var answers []*wire.Answer
			for name, cut := range levelCuts {
				c, rng := newCluster(t, 3), rand.New(rand.NewPCG(seed, 31))
				facts, hidden := c.steadyFederation(rng, thirdPaces[seed%4])
				for _, f := range hidden {
					c.stores[c.latest().MachineByID(f.Source.Machine()).Shard].Apply([]model.Fact{f})
				}
				if requests == nil {
					requests, answers = c.steadyQuestions(rand.New(rand.NewPCG(seed, 32)), facts)
				}
				cut(c, rng, facts)
				for i, r := range requests {
					got, err := c.nodes[i%3].Answer(t.Context(), r)
					if wire.HasCode(err, wire.CodeExpired) && r.From < c.latest().Horizon+2*model.Day {
						continue
					}
					if err != nil {
						t.Fatalf("%s, %+v: %v\n%s", name, r, err, &c.log)
					}
					got.Inventory = answers[i].Inventory
					if d := difference(got, answers[i]); d != "" {
						t.Fatalf("%s, %+v: %s", name, r, d)
					}
				}
			}
		})
	}
}

// steadyQuestions returns some, with the answers that facts will give.
func (c *testCluster) steadyQuestions(rng *rand.Rand, facts []model.Fact) (requests []Request, answers []*wire.Answer) {
	for _, f := range facts {
		c.facts[f.Source] = append(c.facts[f.Source], f)
	}
	defer clear(c.facts)
	for _, step := range []wire.Duration{wire.Day, wire.Hour, 7 * wire.Hour / 3} {
		for _, then := range []string{"avg", "max"} {
			r := levelHours(steadyLength/model.Hour, then)
			r.Step, r.By = step, []string{"site"}
			requests = append(requests, r)
		}
	}
	for range 40 {
		requests = append(requests, steadyRequest(rng))
	}
	tw := c.twin()
	for _, r := range requests {
		answers = append(answers, tw.answer(r))
	}
	return requests, answers
}

func TestLevelsOfMoreHolesThanAreKeptAtATime(t *testing.T) {
	const machines, days, period = 8, 12, 20 * second
	for round := range int64(6) {
		c, hold, inTrains := newCluster(t, 3), round/2, round%2 == 0
		c.serveAlone()
		for i := range machines {
			name := fmt.Sprint("m", i)
			c.declare(held(name, "ayr", period, hold, 0, float64(19+i%2*2)))
			var facts []model.Fact
			for seq := int64(1); seq <= days*model.Day/period+1; seq += 2 {
				f := c.run(name, seq, seq, float64(seq*period/model.Day))
				if !inTrains && seq > 1 { // every tenth gap begins an epoch
					f.Seq = (seq-3)%20 + 2
					f.Epoch = model.Floor(f.Time, period) - (f.Seq-1)*period
				}
				facts = append(facts, f)
			}
			c.stores[c.source(name).Machine.Shard].Apply(facts)
		}
		c.flush()
		for then, readingsDecide := range map[string]bool{"p50": true, "p51": false} {
			r := levelHours(24*days, then)
			r.Step, r.Detail = wire.Day, wire.DetailSummary
			level.Taken(level.ByListingAgain)
			got := c.nodes[0].answer(t, r, JSON).Series[0]
			for day, upper := range got.Upper {
				want := [2]float64{float64(machines * day), machines * 20}
				if readingsDecide {
					want = [2]float64{want[0] * float64(hold/2), want[0]}
				}
				if [2]float64{got.Observed[day], upper} != want {
					t.Errorf("hold %d, %s of day %d: got %v up to %v, want %v", hold, then, day, got.Observed[day], upper, want)
				}
			}
			if again := level.Taken(level.ByListingAgain); again != (hold == 2 || !inTrains) {
				t.Errorf("hold %d, in trains: %t, listed again: %t", hold, inTrains, again)
			}
		}
	}
}
