package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/store/cache"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

func TestTheCacheKeepsWithinItsRoom(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	r := newReplica(t)
	for id := range model.SourceID(40) {
		run := model.Fact{Source: id, Period: 30_000, Step: 30_000, Epoch: origin, Seq: 1}
		run.Time = origin + rng.Int64N(30_000)
		for range days * 2880 {
			run.Values = append(run.Values, float64(rng.IntN(9)))
		}
		r.feed(rng, []model.Fact{run})
	}
	must(t, r.Flush())
	all := r.readings(model.Always)
	// scan reopens the store with a cache of some size, and reads every day through it.
	scan := func(room int64) {
		r.Close()
		r.cache = cache.New(room, nil)
		r.open()
		reader, err := r.Read(r.Sources(), model.Always)
		must(t, err)
		defer reader.Close()
		for i := range int64(12) {
			from := origin + i%days*model.Day
			grid := facttest.Grid{From: from + 1 + i, To: from + model.Day, Step: model.Hour}
			r.verifyFold(rng, reader, grid, tile.Sum, all)
		}
		waittest.Eventually(t, "a cache that is used, and within its room", func() bool {
			return 0 < r.cache.Used() && r.cache.Used() <= room
		})
	}
	scan(1 << 30)
	scan(r.cache.Used() * 2 / 3)
}
