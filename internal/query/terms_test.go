package query

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This is the worked example of docs/reference/terms.md.
func TestAMachineThatMovesWhileTwoReadingsAreAbsent(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("n1.ayr", "ayr", 30*second, 1, 0, 64))
	c.save(c.run("n1.ayr", 1, 3, 10))
	fourth := c.run("n1.ayr", 4, 4, 10)
	c.declare(wire.Machine{
		Name: "n1.ayr", Term: 2, Since: new(start + 2*minute), Site: "troon",
		Streams: map[string]wire.Stream{"load": {Max: new(wire.Float(32))}},
	})
	c.save(c.run("n1.ayr", 6, 8, 10))
	expect := func(over, want string) *wire.Answer {
		t.Helper()
		a := c.expectTwin(Request{Query: wire.Query{Metric: "load", From: start, To: start + 4*minute, Over: over}})
		s := a.Series[0]
		if got := fmt.Sprint(s.Observed, s.Lower, s.Upper, a.Complete, a.SourceCount); got != want {
			t.Errorf("over=%q: got %s, want %s", over, got, want)
		}
		return a
	}
	expect("avg", "[10] [7.5] [23.5] false 2")
	reports := expect("", "[7.5] [7.5] [19.5] false 2").Sources
	for i, r := range reports {
		from := start + int64(3+i)*30*second
		if r.Term != 2*i || len(r.Gaps) > 0 || len(r.Tails) != 1 || r.Tails[0].From != from ||
			r.Tails[0].To != from+30*second {
			t.Errorf("report %d is %+v, want a tail of one slot from %d", i, r, from)
		}
	}
	c.save(fourth, c.run("n1.ayr", 5, 5, 10))
	expect("avg", "[10] [10] [10] true 2")
	expect("", "[10] [10] [10] true 2")
}

// termsFederation declares machines that change in every way, and returns their facts.
func (c *testCluster) termsFederation(rng *rand.Rand, length int64) []model.Fact {
	stream := func() map[string]wire.Stream {
		period, limits := pick(
			rng,
			5*minute,
			20*minute,
			20*minute,
		), pick(
			rng,
			[2]float64{0, 60},
			[2]float64{-20, 100},
			[2]float64{0, 59},
		)
		return held("", "", period, pick[int64](rng, 1, 1, 3, 12), limits[0], limits[1]).Streams
	}
	for i := range 30 {
		name, since := fmt.Sprint("m", i), start
		c.declare(wire.Machine{Name: name, Site: pick(rng, "a", "big"), Start: new(start), Streams: stream()})
		for term := 2; term < 2+rng.IntN(5); term++ {
			since += model.Hour + rng.Int64N(length/3)
			next := wire.Machine{Name: name, Term: term, Since: new(since), Site: pick(rng, "", "", "a", "big", "c")}
			switch rng.IntN(6) {
			case 0: // it returns after its end
				c.declare(wire.Machine{Name: name, End: new(since - rng.Int64N(30*minute))})
			case 1: // the stream ends alone, and is declared again
				c.declare(
					wire.Machine{Name: name, Streams: map[string]wire.Stream{"load": {End: new(since - 20*minute)}}},
				)
				next.Streams = stream()
			case 2:
				next.Labels = map[string]string{"gpu": pick(rng, "", "a100", "l4")}
			default:
				next.Streams = stream()
			}
			c.declare(next)
		}
	}
	return c.factsOfTerms(rng, length)
}

// factsOfTerms returns a history for each declared term, in no order.
func (c *testCluster) factsOfTerms(rng *rand.Rand, length int64) (facts []model.Fact) {
	for _, m := range c.latest().SelectMachines(nil) {
		s, _ := m.Source(1)
		slots, earlier := int((min(s.End, start+length)-s.Start)/s.Period), rng.Int64N(3)
		history := facttest.History(rng, s.ID, s.Period, s.Start, slots, pick(rng, 2, 10, 100))
		for i := range history {
			f := &history[i]
			if f.Epoch == s.Start && m.Term() > 1 { // the numbers carry on
				f.Epoch, f.Seq = start, f.Seq+earlier
			}
			for i := range f.Values {
				f.Values[i] = float64(rng.IntN(6002)-1) / 100
			}
		}
		facts = append(facts, facttest.Scatter(rng, history)...)
	}
	rng.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
	return facts
}

func TestAnswersAboutTermsMatchTheSlowTwin(t *testing.T) {
	const length = 2 * model.Day
	for seed := range *levelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 3))
			c := newCluster(t, 3)
			facts := c.termsFederation(rng, length)
			var requests []Request
			for range 16 {
				requests = append(requests, randomRequest(rng, length), randomLevelRequest(rng, length))
			}
			requests[0].By, requests[1].By = []string{"machine", "site"}, []string{"machine", "gpu"}
			for round, n := range []int{len(facts) / 2, 3, len(facts)/2 - 5} {
				c.save(facts[:n]...)
				if facts = facts[n:]; round == 1 {
					c.flush()
				}
				tw := c.twin()
				for i, r := range requests {
					if len(tw.matching(r.Match)) == 0 {
						continue
					}
					got := c.nodes[i%len(c.nodes)].answer(t, r, pick(rng, JSON, Binary))
					if d := difference(got, tw.answer(r)); d != "" {
						t.Fatalf("round %d, %+v: %s", round, r, d)
					}
				}
				var text bytes.Buffer
				var readings wire.Readings
				selection := wire.Selection{Metric: "load", From: requests[round].From, To: requests[round].To}
				must(t, c.nodes[0].WriteReadings(t.Context(), "", selection, JSON, &text))
				must(t, json.Unmarshal(text.Bytes(), &readings))
				tw.expectReadings(t, selection, &readings)
			}
		})
	}
}

// Most terms here differ only in their labels, so their machines' peaks and percentiles are folded together. A few differ in each way that forbids it.
func TestPeaksOfMachinesWithLikeTermsMatchTheSlowTwin(t *testing.T) {
	const length = 2 * model.Day
	for seed := range 4 * *levelSeeds {
		rng, c := rand.New(rand.NewPCG(seed, 4)), newCluster(t, 3)
		for i := range [...]int{1, 24, 6, 24}[seed%4] {
			name, since, period := fmt.Sprint("m", i), start, 5*minute
			if i == 3 {
				period *= 2
			}
			c.declare(held(name, "big", period, pick[int64](rng, 1, 1, 1, 3), -5, 60))
			for term := 2; term < 3+rng.IntN(3); term++ {
				since += model.Hour + rng.Int64N(length/2)
				next := wire.Machine{Name: name, Term: term, Since: new(since), Labels: map[string]string{"gpu": fmt.Sprint(term)}}
				switch rng.IntN(12) {
				case 0, 1:
					c.declare(wire.Machine{Name: name, End: new(since - rng.Int64N(30*minute))})
				case 2:
					next.Streams = held("", "", period, 1, -20, 100).Streams
				case 3:
					next.Streams = held("", "", period, 3, -5, 60).Streams
				case 4:
					next.Streams = held("", "", 20*minute, 1, -5, 60).Streams
				default:
					next.Streams = held("", "", period, 1, -5, 60).Streams
				}
				c.declare(next)
			}
		}
		c.save(c.factsOfTerms(rng, length)...)
		if seed%2 == 0 {
			c.flush()
		}
		tw := c.twin()
		for i := range 40 {
			r := randomLevelRequest(rng, length)
			r.Match, r.By, r.Then = "", []string{"machine"}, pick(rng, "min", "max", "p95", "p50", "p1")
			if i%8 == 0 && r.Step != 0 {
				r.Window = min(2*r.Step, wire.Duration(r.To-r.From))
			}
			if d := difference(c.nodes[i%len(c.nodes)].answer(t, r, JSON), tw.answer(r)); d != "" {
				t.Fatalf("seed %d, %+v: %s", seed, r, d)
			}
		}
	}
}

func TestTheAverageOfTermsWhoseSumOverflows(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, math.MaxFloat64))
	c.save(c.run("a", 1, 1, math.MaxFloat64))
	c.declare(wire.Machine{Name: "a", Term: 2, Since: new(start + minute)})
	c.save(c.run("a", 2, 2, math.MaxFloat64))
	a := c.nodes[0].answer(
		t,
		Request{Query: wire.Query{Metric: "load", From: start, To: start + 2*minute, Over: "avg"}},
		JSON,
	)
	if got := a.Series[0].Observed[0]; got != math.MaxFloat64 || !a.Complete {
		t.Errorf("got %v, complete %v", got, a.Complete)
	}
}

// A client of the first binary encoding takes the records of one name for one source, and reads only the first report.
func TestPlainReadingsHaveOneEntryForAllTerms(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, 9))
	c.save(c.run("a", 1, 2, 1))
	c.declare(wire.Machine{Name: "a", Term: 2, Since: new(start + 3*minute)})
	c.save(c.run("a", 4, 5, 2))
	entries := func(write func(*bytes.Buffer, wire.Selection) error) (got []string) {
		var text bytes.Buffer
		must(t, write(&text, wire.Selection{Metric: "load", From: start, To: start + 7*minute}))
		_, err := wire.DecodeReadings(&text, func(s *wire.SourceReadings) error {
			got = append(got, fmt.Sprint(s.Term, s.Stored, s.Missing, len(s.Tails), len(s.Runs)))
			return nil
		})
		must(t, err)
		return got
	}
	n := c.nodes[0]
	plain := entries(
		func(w *bytes.Buffer, s wire.Selection) error { return n.WritePlainReadings(t.Context(), "", s, w) },
	)
	latest := entries(
		func(w *bytes.Buffer, s wire.Selection) error { return n.WriteReadings(t.Context(), "", s, Binary, w) },
	)
	if !slices.Equal(plain, []string{"0 4 3 2 2"}) || !slices.Equal(latest, []string{"0 2 1 1 1", "2 2 2 1 1"}) {
		t.Errorf("got %q and %q", plain, latest)
	}
}
