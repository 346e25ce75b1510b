package store_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

var oddSeeds = flag.Uint64("odd-seeds", fulltest.Seeds(16), "how many odd shards to scan")

// oddShard has sources of one metric, around a midnight, whose periods are mostly the one given.
func oddShard(t *testing.T, rng *rand.Rand, period int64) (r *replica, span model.Span) {
	length := min(period*(300+rng.Int64N(2000)), 20*model.Day)
	span.From = origin - rng.Int64N(length)
	span.To = span.From + length
	mixed, floats, calm := rng.IntN(3) == 0, rng.IntN(4) == 0, 2<<rng.IntN(13)
	var facts []model.Fact
	var id model.SourceID
	for range []int{1, 5, 64, 90}[rng.IntN(4)] {
		id += model.SourceID(1 + rng.IntN(20)/19)
		own := period
		if mixed && rng.IntN(3) == 0 {
			own = facttest.OddPeriod(rng)
		}
		start := model.Ceil(span.From+rng.Int64N(2)*rng.Int64N(length), own)
		history := facttest.History(rng, id, own, start, int(min(length/own+1, 2500)), calm)
		if !floats || rng.IntN(2) == 0 {
			facttest.Walk(rng, history, 36)
		}
		facts = append(facts, history...)
	}
	r = newReplica(t)
	r.Close()
	r.open()
	if rng.IntN(2) == 0 {
		r.feed(rng, facttest.Scatter(rng, facts))
	} else {
		r.Apply(facts)
		r.facts = facts
	}
	if rng.IntN(4) > 0 {
		must(t, r.Flush())
	}
	return r, span
}

func TestOddSourcesAndSlidingGridsFromSeveralGoroutines(t *testing.T) {
	eachSeed(t, *oddSeeds, func(t *testing.T, rng *rand.Rand) {
		period := facttest.OddPeriod(rng)
		r, span := oddShard(t, rng, period)
		ids, all := r.Sources(), r.readings(model.Always)
		for try := range 10 {
			slots := []int64{1, 7, 15, 30, 60, 100, 120, 240, 1 + rng.Int64N(999)}[rng.IntN(9)]
			grid := facttest.Grid{From: span.From + rng.Int64N(span.To-span.From)/2 - period, Step: slots * period}
			if rng.IntN(5) == 0 {
				grid.Step = 1 + rng.Int64N(grid.Step)
			}
			grid.To = grid.From + 1 + rng.Int64N(min(2*(span.To-span.From), 3000*grid.Step))
			var askers sync.WaitGroup
			for asker := range uint64(3) {
				rng := rand.New(rand.NewPCG(rng.Uint64(), asker))
				askers.Go(func() { r.slide(rng, grid, period, tile.Stat(try%5), slices.Clone(ids), slices.Clone(all)) })
			}
			askers.Wait()
		}
	})
}

// slide moves a grid through a slot or two, and checks a selection of the sources at each stop.
func (r *replica) slide(rng *rand.Rand, grid facttest.Grid, period int64, stat tile.Stat, ids []model.SourceID, all [][]facttest.Reading) {
	for range rng.IntN(2) * rng.IntN(len(ids)+1) {
		i := rng.IntN(len(ids))
		ids, all = slices.Delete(ids, i, i+1), slices.Delete(all, i, i+1)
	}
	reader, err := r.Read(ids, model.Always)
	must(r.t, err)
	defer reader.Close()
	for range 12 {
		r.verifyFold(rng, reader, grid, stat, all)
		shift := rng.Int64N(period/4 + 2)
		grid.From, grid.To = grid.From+shift, grid.To+shift
	}
}
