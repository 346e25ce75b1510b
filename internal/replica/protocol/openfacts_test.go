package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

// randomFact is near one true history, so that it agrees with many others and conflicts with some.
func randomFact(random *rand.Rand) model.Fact {
	const period = 10
	for {
		slot := random.Int64N(120)
		f := model.Fact{
			Source: model.SourceID(random.IntN(2)),
			Period: period,
			Step:   period,
			Epoch:  slot / 40 * 40 * period,
			Time:   slot * period,
		}
		if f.Seq = slot%40/2 + 1; random.IntN(5) == 0 {
			f.Seq += random.Int64N(7) - 3
		}
		switch n := random.IntN(100); {
		case n == 0:
			f.Kind, f.Epoch, f.Seq = model.End, 0, 0
		case n < 20:
			f.Kind, f.Seq = model.Mark, f.Seq-1
		default:
			f.Time, f.Step, f.Values = f.Time+3, 2*period, make([]float64, 1+random.IntN(1+random.IntN(8)))
		}
		if f.Validate() == nil {
			return f
		}
	}
}

func TestOpenFactsAgreeWithComparingEveryPair(t *testing.T) {
	for seed := range uint64(2000) {
		random, all := rand.New(rand.NewPCG(seed, 0)), openFacts{}
		var held []openFact
		for range 100 {
			c := openFact{&batch{facts: []model.Fact{randomFact(random)}}, 0}
			rivals := slices.DeleteFunc(slices.Clone(held), func(o openFact) bool { return !model.Rivals(c.fact(), o.fact()) })
			if got := all.rivals(c.fact()); len(got) != len(rivals) {
				t.Fatalf("seed %d: %+v has %d rivals, not %d", seed, c.fact(), len(rivals), len(got))
			}
			if added := all.add(c); added != (len(rivals) == 0) {
				t.Fatalf("seed %d: %+v has %d rivals, but added is %v", seed, c.fact(), len(rivals), added)
			} else if added {
				held = append(held, c)
			}
			if len(held) > 0 && random.IntN(6) == 0 {
				i := random.IntN(len(held))
				all.remove(held[i])
				held = slices.Delete(held, i, i+1)
			}
		}
		for _, c := range held {
			all.remove(c)
		}
		if len(slices.Collect(all.bySource.IDs())) > 0 {
			t.Fatalf("seed %d: openFacts are left", seed)
		}
	}
}

// A replica that lags may hear of an End, and of a run from after its lifting, at the same time.
func TestSettledRunMayStandBesideAnEnd(t *testing.T) {
	b := &batch{facts: []model.Fact{
		{Kind: model.End, Period: 10, Time: 50},
		{Period: 10, Step: 10, Seq: 1, Time: 60, Values: []float64{1}},
		{Period: 10, Step: 10, Seq: 1, Time: 60, Values: []float64{2}},
	}}
	all := openFacts{}
	if !all.add(openFact{b, 0}) || all.add(openFact{b, 1}) || !all.addSettled(openFact{b, 1}) ||
		all.addSettled(openFact{b, 2}) {
		t.Fatal("only the settled run that is no other run's rival may join the End")
	}
}

func TestCopiesOfAFactAreNotAllComparedWithEachOther(t *testing.T) {
	const facts = 1000
	for name, shift := range map[string]int64{"copies": 0, "runs that overlap": 1} {
		all, compared := openFacts{}, 0
		for i := range int64(facts) {
			f := model.Fact{Period: 10, Step: 10, Seq: 1 + i*shift, Time: 10 * i * shift, Values: make([]float64, 200)}
			added := all.addUnless(openFact{&batch{facts: []model.Fact{f}}, 0}, func(a, b *model.Fact) bool {
				compared++
				return model.Rivals(a, b)
			})
			if !added {
				t.Fatalf("%s: fact %d has a rival", name, i)
			}
		}
		if compared > 3*facts {
			t.Errorf("%d %s took %d comparisons", facts, name, compared)
		}
	}
}
