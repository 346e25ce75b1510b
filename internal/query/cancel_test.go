package query

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
	"github.com/lacuna-archive/lacuna/wire"
)

// exactly reduces some fractions in the way that a name says. It returns nil for none.
func exactly(name string, values []*big.Rat) *big.Rat {
	switch {
	case len(values) == 0:
		return nil
	case name == "min":
		return slices.MinFunc(values, (*big.Rat).Cmp)
	case name == "max":
		return slices.MaxFunc(values, (*big.Rat).Cmp)
	case name == "last":
		return values[len(values)-1]
	}
	sum := new(big.Rat)
	for _, v := range values {
		sum.Add(sum, v)
	}
	if name == "avg" {
		sum.Quo(sum, big.NewRat(int64(len(values)), 1))
	}
	return sum
}

// trueFigure works a complete cell out in fractions. Only a machine's mean over time is rounded.
// All periods are whole ticks, and so are a level's buckets.
func trueFigure(sources []*twinSource, q wire.Query, w model.Span, tick int64) *big.Rat {
	var figures []*big.Rat
	if q.Over != "" {
		byMachine := map[string][]*big.Rat{}
		for _, s := range sources {
			for _, v := range facttest.ValuesOf(s.within(w), w) {
				byMachine[s.Machine.Name] = append(byMachine[s.Machine.Name], exacttest.Rat(v))
			}
		}
		for _, values := range byMachine {
			figure := exactly(q.Over, values)
			if q.Over == "avg" {
				figure.SetFloat64(exacttest.Over(figure, 1))
			}
			figures = append(figures, figure)
		}
		return exactly(q.Across, figures)
	}
	for t := w.From; t < w.To; t += tick {
		var levels []*big.Rat
		for _, s := range sources {
			if b := s.instant(t); b.Stored > 0 {
				levels = append(levels, exacttest.Rat(b.Value.Float()))
			}
		}
		if q.Across == "sum" && slices.ContainsFunc(sources, func(s *twinSource) bool { return s.Start <= t }) {
			levels = append(levels, new(big.Rat))
		}
		if level := exactly(q.Across, levels); level != nil {
			figures = append(figures, level)
		} else if q.Then == "last" {
			figures = nil
		}
	}
	switch {
	case len(figures) == 0:
		return nil
	case q.Then == "integral":
		return new(big.Rat).Mul(exactly("sum", figures), big.NewRat(tick, 1000))
	case q.Then == "p50":
		slices.SortFunc(figures, (*big.Rat).Cmp)
		return figures[(len(figures)-1)/2]
	}
	return exactly(q.Then, figures)
}

// cancellingFederation has machines in pairs, whose large values are opposite, and change sign from one reading to the next.
// In some, no value is positive.
func (c *testCluster) cancellingFederation(rng *rand.Rand, tick, length int64, notPositive bool) {
	large, small := pick(rng, 3, 1e4, 1e9, 1e12, 1e17, 1e30), pick(rng, 0, 1, 0.1, 1e-5, 1e-20)
	for pair := range pick(rng, 1, 3, 40) {
		period, hold, kind := tick*pick[int64](rng, 1, 1, 2), pick[int64](rng, 1, 1, 3), pick(rng, "x", "y")
		site, hasTerms, size := pick(rng, "a", "big", "big"), rng.IntN(4) == 0, large*float64(1+rng.IntN(3))
		for i := range 3 {
			m := held(fmt.Sprint("m", pair, "-", i), pick(rng, site, site, site, "b"), period, hold, math.Inf(-1), math.Inf(1))
			m.Labels = map[string]string{"kind": kind}
			c.declare(m)
			run := c.run(m.Name, 1, length/period, 0)
			for j := range run.Values {
				if run.Values[j] = small * float64(rng.IntN(3)); i < 2 && j%3 > 0 {
					run.Values[j] = size * float64(1-2*((i+j)%2))
				}
				if notPositive {
					run.Values[j] = 0 - math.Abs(run.Values[j])
				}
			}
			half := run.Len() / 2
			if c.save(run.Slice(0, half)); hasTerms {
				c.declare(wire.Machine{Name: m.Name, Term: 2, Since: new(start + length/2), Labels: map[string]string{"kind": kind, "new": "yes"}})
				run.Source = c.source(m.Name).ID
			}
			c.save(run.Slice(half, run.Len()))
		}
	}
}

func TestCompleteCellsAreExactWhereTermsCancel(t *testing.T) {
	const tick, length = 5 * minute, 6 * model.Hour
	for seed := range *levelSeeds * 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, c := rand.New(rand.NewPCG(seed, 17)), newCluster(t, 5)
			c.cancellingFederation(rng, tick, length, seed >= *levelSeeds)
			tw, checked := c.twin(), 0
			for round := range 80 {
				if round == 30 {
					c.flush()
				}
				r := hours(6)
				r.Across, r.By = pick(rng, "sum", "sum", "avg", "min", "max"), pick(rng, nil, nil, []string{"kind"}, []string{"site"}, []string{"machine"})
				if r.Over = pick(rng, "sum", "avg", "last", "min", "max"); round%2 == 0 {
					r.Over, r.Then = "", pick(rng, "avg", "integral", "min", "max", "last", "p50")
				}
				if round%10 > 7 {
					r.Match = `{machine="m0-0"}`
				}
				if rng.IntN(2) == 0 {
					r.From, r.Step, r.Window = start+tick*rng.Int64N(6), pick(rng, 5*wire.Minute, 30*wire.Minute), pick(rng, 0, 5*wire.Minute, wire.Hour)
				}
				if round%4 > 1 && r.Window != 0 { // windows that overlap, and end between the beginnings of others
					r.Step, r.Window = pick(rng, 5*wire.Minute, 15*wire.Minute), pick(rng, 20*wire.Minute, 125*wire.Minute)
				}
				for _, s := range c.nodes[round%5].answer(t, r, Binary).Series {
					sources := slices.DeleteFunc(slices.Clone(tw.sources), func(source *twinSource) bool {
						return r.Match != "" && source.Machine.Name != "m0-0" || slices.ContainsFunc(r.By, func(name string) bool { return source.Machine.Label(name) != s.Labels[name] })
					})
					for i := 0; i < len(s.Observed); i += 1 + rng.IntN(len(s.Observed)/6+1) {
						w := model.Span{From: r.From + int64(i)*int64(r.Step)}
						if w.To = min(w.From+int64(r.Step), r.To); r.Window != 0 {
							w.To = w.From + int64(r.Window)
						}
						exact := trueFigure(sources, r.Query, w, tick)
						if s.Missing[i] > 0 || exact == nil {
							continue
						}
						want, _ := exact.Float64()
						if checked++; s.Observed[i] != want || s.Lower[i] != s.Observed[i] || s.Upper[i] != s.Observed[i] {
							t.Fatalf("%+v, %v, cell %d: got %v within %v to %v, want %v", r, s.Labels, i, s.Observed[i], s.Lower[i], s.Upper[i], want)
						}
					}
				}
			}
			if checked < 100 {
				t.Errorf("only %d cells were complete", checked)
			}
		})
	}
}

// The fourth machine is silent, and may have read 0. The last bucket has no negative reading.
func TestBoundsOfAnIncompleteSumAreExactWhereTermsCancel(t *testing.T) {
	c := newCluster(t, 5)
	for i, v := range []float64{1e12, 1e-4, -1e12} {
		c.declare(held(fmt.Sprint("m", i), "a", minute, 1, math.Inf(-1), math.Inf(1)))
		c.save(c.run(fmt.Sprint("m", i), 1, 1, v), c.run(fmt.Sprint("m", i), 2, 5, 0))
	}
	c.declare(held("silent", "b", minute, 1, 0, 64))
	for _, q := range []wire.Query{{Over: "last"}, {Over: "sum"}, {Then: "avg"}, {Then: "max"}} {
		q.Metric, q.From, q.To, q.Step = "load", start, start+5*minute, wire.Minute
		s := c.nodes[0].answer(t, Request{Query: q}, Binary).Series[0]
		if s.Lower[0] != 1e-4 || s.Upper[0] != 64.0001 || s.Lower[4] != 0 || s.Upper[4] != 64 {
			t.Errorf("%+v: got %v to %v", q, s.Lower, s.Upper)
		}
	}
}
