package store_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

// ballast is floats that make each day's files large.
func ballast(rng *rand.Rand) model.Fact {
	const period = 1500
	f := model.Fact{Source: model.NewSourceID(0, 1000), Period: period, Step: period, Epoch: origin, Seq: 1, Time: origin}
	for range days * model.Day / period {
		f.Values = append(f.Values, rng.Float64())
	}
	return f
}

func TestADayComesAsFilesAlthoughTheTakerHasSomeOfIt(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, rng *rand.Rand) {
		truth, heavy := histories(rng, 4), ballast(rng)
		giver, taker := newReplica(t), newReplica(t)
		giver.feed(rng, append(facttest.Scatter(rng, truth), heavy))
		must(t, giver.Flush())
		own := facttest.Scatter(rng, truth)
		taker.feed(rng, own[:len(own)/2])
		for p := taker.NewPull(); p.Request() != nil; {
			reply, err := giver.Give(p.Request())
			must(t, err)
			facts, err := p.Take(reply)
			must(t, err)
			for _, f := range facts {
				if f.Source == heavy.Source {
					t.Fatalf("%d readings came as a fact", f.Len())
				}
			}
			taker.Apply(facts)
		}
		taker.facts = append(taker.facts, giver.facts...)
		taker.verify(rng, origin)
		must(t, taker.Flush())
		taker.Close()
		indexes, _ := filepath.Glob(filepath.Join(taker.dir, "index-*"))
		for _, path := range indexes {
			must(t, os.Remove(path))
		}
		taker.open()
		taker.verify(rng, origin)
	})
}
