package view_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

func TestAFoldHidesWhatLiesOutsideTheLivesOfAFewAmongManySources(t *testing.T) {
	const period, start, slots = 600_000, 20_000 * model.Day, 3 * 144
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 10))
		shard, err := store.Open(memfs.New(), "shard", store.Options{Format: func() int { return store.NewestFormat - int(seed%2) }})
		must(t, err)
		t.Cleanup(func() { shard.Close() })
		var sources []catalog.Source
		var late []model.Fact
		for id := range model.SourceID([]int{2, 20, 90}[seed%3]) {
			stream := &catalog.Stream{Period: period, End: catalog.NoEnd}
			if id == 0 || rng.IntN(8) == 0 {
				stream.Start = start + period*rng.Int64N(slots/2)*rng.Int64N(2)
				stream.End = stream.Start + period*(1+rng.Int64N(slots/2))
			}
			sources = append(sources, catalog.Source{ID: id, Stream: stream})
			history := facttest.History(rng, id, period, start, slots, 40)
			facttest.Walk(rng, history, 24)
			cut := len(history) - rng.IntN(len(history)/3+1)
			shard.Apply(history[:cut])
			late = append(late, history[cut:]...)
		}
		must(t, shard.Flush())
		shard.Apply(late)
		reader := open(t, shard, sources...)
		var got, want tile.Table
		for try := range 25 {
			edges, step := []int64{start + rng.Int64N(slots*period)}, 1+rng.Int64N(10*period)
			for range 1 + rng.IntN(40) {
				edges = append(edges, edges[len(edges)-1]+step)
			}
			must(t, reader.Fold(&got, 0, len(sources), edges, tile.Stat(try%5)))
			want.Reset(len(sources), edges, tile.Stat(try%5), period)
			for column := range sources {
				runs, err := reader.Runs(column, model.Always)
				must(t, err)
				for i := range runs {
					want.AddRun(column, &runs[i])
				}
			}
			for at := range (len(edges) - 1) * want.Stride {
				if got.Count[at] != want.Count[at] || want.Count[at] > 0 && got.Figure(at).Float() != want.Figure(at).Float() {
					t.Fatalf("seed %d, try %d: source %d has %v of %v readings, want %v of %v",
						seed, try, at%want.Stride, got.Value[at], got.Count[at], want.Value[at], want.Count[at])
				}
			}
		}
	}
}
