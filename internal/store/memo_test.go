package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

func TestASlidingGridGetsTheSameAnswersFromMemos(t *testing.T) {
	eachSeed(t, 20, func(t *testing.T, rng *rand.Rand) {
		period := []int64{30_000, 30_000, 60_000, 600_000}[rng.IntN(4)]
		var facts []model.Fact
		for id := range model.SourceID([]int{3, 70}[rng.IntN(2)]) {
			history := facttest.History(rng, id, period, origin, int(2*model.Day/period), 1+int(rng.Int64N(model.Day/period)))
			for i := range history {
				for j := range history[i].Values { // a page with floats has no memo
					history[i].Values[j] = float64(rng.IntN(8) / 7 * rng.IntN(1<<(id%20)))
				}
			}
			facts = append(facts, history...)
		}
		r := newReplica(t)
		r.feed(rng, facttest.Scatter(rng, facts))
		must(t, r.Flush())
		ids, all := r.Sources(), r.readings(model.Always)
		reader, err := r.Read(ids, model.Always)
		must(t, err)
		defer reader.Close()
		for stat := codec.Count; stat <= codec.Last; stat++ {
			step := 120 * period << rng.IntN(3) / 2
			if period > 60_000 || stat == codec.Min || stat == codec.Max {
				step = min(120*period, 12*model.Hour)
			}
			from := origin + rng.Int64N(model.Day)
			if rng.IntN(2) == 0 { // slide across the edge of a tile, and of a day
				from = origin + model.Day - period - rng.Int64N(period)
			}
			for range 40 {
				from += rng.Int64N(period / 7)
				grid := facttest.Grid{From: from, To: from + model.Day + rng.Int64N(2)*rng.Int64N(step), Step: step}
				r.verifyFold(rng, reader, grid, stat, all)
			}
		}
		if reader.MemoBytes() == 0 {
			t.Fatal("no memo was made")
		}
	})
}

func TestCachesKeepWithinTheirRoom(t *testing.T) {
	const room = 2 << 10
	held := store.ShrinkCaches(t, room)
	rng := rand.New(rand.NewPCG(1, 2))
	r := newReplica(t)
	for id := range model.SourceID(40) {
		run := model.Fact{Source: id, Period: 30_000, Step: 30_000, Epoch: origin, Seq: 1, Time: origin + rng.Int64N(30_000)}
		for range days * 2880 {
			run.Values = append(run.Values, float64(rng.IntN(9)))
		}
		r.feed(rng, []model.Fact{run})
	}
	must(t, r.Flush())
	reader, err := r.Read(r.Sources(), model.Always)
	must(t, err)
	defer reader.Close()
	all := r.readings(model.Always)
	for i := range int64(12) {
		r.verifyFold(rng, reader, facttest.Grid{From: origin + 1 + i, To: origin + model.Day, Step: model.Hour}, codec.Sum, all)
		if directories, memos := held(); directories == 0 || directories > room || memos > room {
			t.Fatalf("%d bytes of directories and %d of memos, with room for %d", directories, memos, room)
		}
	}
}
