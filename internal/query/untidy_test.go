package query

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// untidyFederation declares machines with many terms, of which some are empty or yet to begin, and with many
// retractions. It returns their facts. Intervals are declared if asked for, and not kept to.
func (c *testCluster) untidyFederation(rng *rand.Rand, length int64, intervals bool) (facts []model.Fact) {
	stream := func() map[string]wire.Stream {
		period := pick(rng, 10*minute, 10*minute, 10*minute, 20*minute)
		streams := held("", "", period, pick[int64](rng, 1, 1, 1, 2, 5), pick(rng, -20.0, 0, 8), 70).Streams
		s := streams["load"]
		if s.Interval = s.Period; intervals {
			s.Interval *= pick[wire.Duration](rng, 1, 2, 5)
		}
		streams["load"] = s
		return streams
	}
	machines, terms := 6, 3
	if rng.IntN(2) == 0 {
		machines, terms = 30, 16
	}
	for i := range machines {
		m := wire.Machine{Name: fmt.Sprint("m", i), Site: pick(rng, "a", "big", "big"), Start: new(start), Streams: stream()}
		if i%6 == 0 {
			m.Streams = machine("", "", 10*minute, 8, 70).Streams // it has no hold
		}
		c.declare(m)
		for term, since := 2, start; term <= terms+i%2; term++ {
			since = max(since, c.latest().Machine(m.Name).Since) + 1 + rng.Int64N(5*length/2/int64(terms))
			next := wire.Machine{Name: m.Name, Term: term, Since: &since, Labels: map[string]string{"gpu": pick(rng, "", "a100")}}
			if rng.IntN(3) == 0 && i%6 != 0 {
				next.Streams = stream()
			}
			c.declare(next)
		}
		for range rng.IntN(3) * rng.IntN(12) {
			from := start + rng.Int64N(length)
			c.retract(m.Name, from, from+pick[int64](rng, 1, 1, 25*minute, 2*model.Hour))
		}
	}
	for _, m := range c.latest().SelectMachines(nil) {
		s, _ := m.Source(1)
		slots := max(0, int((min(s.End, start+length)-s.Start)/s.Period))
		history := facttest.History(rng, s.ID, s.Period, s.Start, slots, pick(rng, 2, 10, 100))
		for i := range history {
			for j := range history[i].Values {
				history[i].Values[j] = float64(8 + rng.IntN(60))
			}
		}
		facts = append(facts, facttest.Scatter(rng, history)...)
	}
	rng.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
	return facts
}

// widening describes the first bound or, if asked, count that has moved the wrong way between two answers.
func widening(before, after *wire.Answer, counts bool) string {
	if counts && (after.Missing > before.Missing || after.InTail > before.InTail) {
		return fmt.Sprintf("%+v became %+v", before.Counts, after.Counts)
	}
	for i := range before.Series {
		b, a := &before.Series[i], &after.Series[i]
		for j := range b.Lower {
			if a.Lower[j] < b.Lower[j]-1e-9*math.Abs(b.Lower[j]) || a.Upper[j] > b.Upper[j]+1e-9*math.Abs(b.Upper[j]) ||
				math.IsNaN(b.Lower[j]) && !math.IsNaN(a.Lower[j]) ||
				counts && (a.Missing[j] > b.Missing[j] || a.InTail[j] > b.InTail[j]) {
				return fmt.Sprintf("cell %d of %v: %v to %v with %d missing became %v to %v with %d",
					j, b.Labels, b.Lower[j], b.Upper[j], b.Missing[j], a.Lower[j], a.Upper[j], a.Missing[j])
			}
		}
	}
	return ""
}

// Between the rounds facts arrive and go into files, and questions meet read errors.
func TestUntidyAnswersMatchTheSlowTwinAndOnlyNarrow(t *testing.T) {
	const length, rounds = model.Day, 4
	for seed := range *levelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, fs, intervals := rand.New(rand.NewPCG(seed, 28)), memfs.New(), seed%2 == 1
			c := newClusterOn(t, 3, fs, "/data")
			facts := c.untidyFederation(rng, length, intervals)
			requests := []Request{hours(24), levelHours(24, "")}
			for range 12 {
				requests = append(requests, randomRequest(rng, length), randomLevelRequest(rng, length))
			}
			before := make([]*wire.Answer, len(requests))
			for round := range rounds {
				c.save(facts[round*len(facts)/rounds : (round+1)*len(facts)/rounds]...)
				c.flush()
				tw := c.twin()
				for i, r := range requests {
					if len(tw.matching(r.Match)) == 0 {
						continue
					}
					fs.SetFault(func(op memfs.Op, _ string) error {
						if op == memfs.OpRead && rand.IntN(8) == 0 {
							return vfs.ErrNoDescriptor
						}
						return nil
					})
					lucky, _ := c.nodes[0].Answer(t.Context(), r)
					fs.SetFault(nil)
					got, want := c.nodes[i%3].answer(t, r, pick(rng, JSON, Binary)), tw.answer(r)
					if d := cmp.Or(difference(got, want), difference(cmp.Or(lucky, got), want)); d != "" {
						t.Fatalf("round %d, %+v: %s", round, r, d)
					}
					if d := widening(cmp.Or(before[i], got), got, !intervals); d != "" {
						t.Fatalf("round %d, %+v: %s", round, r, d)
					}
					before[i] = got
				}
				w := windowsFrom(start+rng.Int64N(length/2), 1+rng.Int64N(3*model.Hour), 1+rng.Int64N(6*model.Hour), 4, gist.Kind(1+rng.IntN(5)))
				tw.expectGists(t, c.nodes[0], "", w)
			}
		})
	}
}

// Expiry changes no level, unless a source that lived before the oldest day may still be held. That is refused.
func TestLevelsNearTheOldestDayMatchTheSlowTwin(t *testing.T) {
	const length, horizon = 3 * model.Day, start + model.Day
	for seed := range *levelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, c := rand.New(rand.NewPCG(seed, 29)), newCluster(t, 3)
			for i := range 12 {
				m := held(fmt.Sprint("m", i), pick(rng, "a", "big"), pick(rng, 20*minute, model.Hour), pick[int64](rng, 1, 2, 9), 0, 70)
				if i%2 == 0 {
					m = held(m.Name, m.Site, 20*minute, pick[int64](rng, 9, 90, 900), 0, 70)
					m.Start = new(horizon + rng.Int64N(2)*rng.Int64N(model.Day))
				} else if i%3 == 0 {
					m.End = new(horizon + 1 + rng.Int64N(3*model.Hour))
				}
				c.declare(m)
				s := c.source(m.Name)
				history := facttest.History(rng, s.ID, s.Period, s.Start, int((min(s.End, start+length)-s.Start)/s.Period), pick(rng, 2, 10))
				for _, f := range history {
					for j := range f.Values {
						f.Values[j] = float64(rng.IntN(70))
					}
				}
				c.save(history...)
			}
			c.flush()
			c.change(c.latest().With(c.latest().Expire(horizon)))
			for _, s := range c.stores {
				must(t, s.Expire(horizon, nil))
			}
			tw := c.twin()
			for range 16 {
				r := randomLevelRequest(rng, model.Day)
				shift := horizon - start + model.Hour
				r.From, r.To, r.Detail, r.Match = r.From+shift, r.To+shift, wire.DetailSummary, ""
				expired := r.From < horizon || slices.ContainsFunc(tw.sources, func(s *twinSource) bool {
					return s.Start < horizon && r.From < min(horizon, s.End)+s.Reach()
				})
				got, err := c.nodes[0].Answer(t.Context(), r)
				if expired != wire.HasCode(err, wire.CodeExpired) || !expired && err != nil {
					t.Fatalf("%+v: got %v", r, err)
				}
				if expired {
					continue
				}
				if d := difference(got, tw.answer(r)); d != "" {
					t.Fatalf("%+v: %s", r, d)
				}
			}
		})
	}
}

func TestASummaryThatEndsInsideALostReadingsSlot(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, 9))
	c.save(c.run("a", 1, 150, 1), c.run("a", 152, 200, 1))
	r := hours(3)
	r.To, r.Detail = start+150*minute+second, wire.DetailSummary
	if a := c.expectTwin(r); a.Missing != 1 || a.AtLeast != 0 {
		t.Errorf("got %+v", a.Counts)
	}
}

// Readings 1 to 3 wait before the seam, so their gap is a tail. Three slots of pause follow reading 4.
func TestTheNumbersOfADoubtedGapCountAsNeitherStoredNorMissing(t *testing.T) {
	const seam = start + model.Hour
	c := newCluster(t, 3)
	m := held("a", "ayr", minute, 1, 0, 9)
	m.End = new(start + 10*minute)
	c.declare(m)
	c.declare(wire.Machine{Name: "a", Term: 2, Since: new(seam), Site: "troon",
		Streams: map[string]wire.Stream{"load": {Waiting: new(seam - 10*minute)}}})
	fourth, later := c.run("a", 4, 4, 8), c.run("a", 5, 20, 8)
	fourth.Epoch, fourth.Time, later.Epoch, later.Time = seam-10*minute, seam, seam-10*minute, seam+4*minute
	c.save(fourth, later)
	for _, step := range []wire.Duration{0, 2 * wire.Minute} {
		for _, q := range []wire.Query{{Over: "sum"}, {}, {Across: "max"}} {
			for _, by := range [][]string{nil, {"machine", "site"}} {
				q.Metric, q.From, q.To, q.Step, q.By, q.Match = "load", seam-20*minute, seam+20*minute, step, by, `{site="troon"}`
				for _, window := range []wire.Duration{0, step / 2} {
					a := c.nodes[0].answer(t, Request{Query: q, Window: window}, JSON)
					late := a.Series[0].Missing[len(a.Series[0].Missing)/2:]
					if a.Stored != 17-int64(window/wire.Minute) || a.InTail != 10 || a.InGaps != 0 || step != 0 && slices.Max(late) > 0 {
						t.Errorf("%+v, window %v: got %+v, and %v missing after the seam", q, window, a.Counts, late)
					}
				}
			}
		}
	}
}
