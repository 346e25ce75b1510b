package query

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
	"github.com/lacuna-archive/lacuna/wire"
)

const cutHours = 14 // more than two blocks

// history is some machines, and a reading for each of their slots. Some of those never arrive.
type history struct {
	machines []wire.Machine
	values   [][]float64
	lost     []model.Span // of slots
}

func newHistory(rng *rand.Rand, kind exacttest.Kind) *history {
	h := new(history)
	for i := range 90 {
		period, hold := pick[int64](rng, minute, minute, minute, minute, 2*minute), pick[int64](rng, 1, 1, 1, 1, 3)
		values := kind.Some(rng, int(cutHours*model.Hour/period))
		lo, hi := pick(rng, slices.Min(values), math.Inf(-1)), slices.Max(values)
		if i%9 > 0 {
			lo = slices.Min(values)
		}
		m := held(fmt.Sprint("m", i), pick(rng, "big", "big", "big", "big", "a", "b", "c"), period, hold, lo, hi)
		m.Labels = map[string]string{"kind": pick(rng, "x", "y")}
		from := rng.Int64N(int64(len(values)))
		h.machines, h.values = append(h.machines, m), append(h.values, values)
		h.lost = append(h.lost, model.Span{From: from, To: from + pick[int64](rng, 0, 0, 0, 0, 0, 0, 1, 40)})
	}
	return h
}

// cut declares the machines in some order, which decides their shards and lanes. It returns their facts in runs of
// any length, in any order.
func (h *history) cut(rng *rand.Rand, c *testCluster) (facts []model.Fact) {
	var machines []wire.Machine
	for _, i := range rng.Perm(len(h.machines)) {
		machines = append(machines, h.machines[i])
	}
	c.declare(machines...)
	for i, m := range h.machines {
		all := c.run(m.Name, 1, 1, 0)
		all.Values = h.values[i]
		for from, to := 0, 0; from < all.Len(); from = to {
			to = min(from+1+rng.IntN(pick(rng, 10, 2000, 2000)), all.Len())
			for _, part := range [...][2]int{{from, min(to, int(h.lost[i].From))}, {max(from, int(h.lost[i].To)), to}} {
				if part[0] < part[1] {
					facts = append(facts, all.Slice(part[0], part[1]))
				}
			}
		}
	}
	rng.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
	return facts
}

// questionsOfEachPath has those that totals, whole blocks, tiles, slots, walks and overlapping windows serve.
func questionsOfEachPath(rng *rand.Rand) (all []Request) {
	for _, reduction := range []string{"avg", "sum", "max", "last", "then avg", "then integral", "then max", "then p50", "then last"} {
		for _, by := range [][]string{nil, {"site"}, {"kind"}, {"machine"}} {
			r := hours(cutHours)
			r.By, r.Across, r.CellsOnly = by, pick(rng, "sum", "sum", "sum", "avg", "avg", "min", "max"), true
			if _, err := fmt.Sscanf(reduction, "then %s", &r.Then); err == nil {
				r.Over = ""
			} else {
				r.Over = reduction
			}
			switch rng.IntN(5) {
			case 0:
				r.Step = wire.Duration(r.To - r.From)
			case 1:
				r.From, r.Step = r.From+rng.Int64N(model.Hour), wire.Duration(20*minute+rng.Int64N(2*model.Hour))
			case 2:
				r.Step, r.Window = 40*wire.Minute, 130*wire.Minute
			}
			all = append(all, r)
		}
	}
	return all
}

func (c *testCluster) figuresAt(rng *rand.Rand, r Request) []wire.Series {
	a, err := pick(rng, c.nodes...).Answer(c.t.Context(), r)
	must(c.t, err)
	return a.Series
}

func eachKindOfReading(t *testing.T, test func(t *testing.T, rng *rand.Rand, h *history, questions []Request)) {
	for i, kind := range exacttest.Kinds {
		t.Run(kind.Name, func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(*levelSeeds, uint64(i)))
			test(t, rng, newHistory(rng, kind), questionsOfEachPath(rng))
		})
	}
}

func TestTheSameFactsGiveTheSameBitsHoweverTheyAreCut(t *testing.T) {
	fulltest.Need(t)
	eachKindOfReading(t, func(t *testing.T, rng *rand.Rand, h *history, questions []Request) {
		first := make([]string, len(questions))
		compare := func(c *testCluster, state string) {
			for i, r := range questions {
				got := fmt.Sprint(c.figuresAt(rng, r)) // prints every bit
				if first[i] == "" {
					first[i] = got
				} else if got != first[i] {
					t.Fatalf("%+v, %d nodes, %s: got\n%.1500s, and at first\n%.1500s", r, len(c.nodes), state, got, first[i])
				}
			}
		}
		c := newCluster(t, 3)
		c.save(h.cut(rng, c)...)
		compare(c, "in the head")
		for _, i := range rng.Perm(len(questions))[:4] {
			r := questions[i]
			r.CellsOnly = false
			c.expectTwin(r)
		}

		c = newCluster(t, 6)
		facts := h.cut(rng, c)
		for some := range slices.Chunk(facts, len(facts)/3+1) {
			c.flush()
			c.save(some...)
		}
		compare(c, "in parts and the head")
		c.flush()
		for _, s := range c.stores {
			_, err := s.Compact(start + 9*model.Day)
			must(t, err)
		}
		compare(c, "merged")
	})
}

func TestBoundsNeverMoveOutwardsByADigit(t *testing.T) {
	fulltest.Need(t)
	eachKindOfReading(t, func(t *testing.T, rng *rand.Rand, h *history, questions []Request) {
		c := newCluster(t, 4)
		facts, before := h.cut(rng, c), make([][]wire.Series, len(questions))
		for _, left := range []int{20, 2, 0} {
			c.save(facts[:len(facts)-left]...)
			if facts = facts[len(facts)-left:]; left > 0 {
				c.flush()
			}
			for i, r := range questions {
				now := c.figuresAt(rng, r)
				for k, was := range before[i] {
					for j := range was.Lower {
						if now[k].Lower[j] < was.Lower[j] || now[k].Upper[j] > was.Upper[j] {
							t.Fatalf("%+v: %v to %v follows %v to %v", r, now[k].Lower[j], now[k].Upper[j], was.Lower[j], was.Upper[j])
						}
					}
				}
				before[i] = now
			}
		}
	})
}
