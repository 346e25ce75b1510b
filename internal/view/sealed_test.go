package view_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

func sealedShard(t *testing.T, facts []model.Fact, before int64) *store.Shard {
	o := store.Options{Format: func() int { return store.NewestFormat }, SealBefore: func() int64 { return before }, VolumeDays: 1}
	shard, err := store.Open(memfs.New(), "shard", o)
	must(t, err)
	shard.Apply(facts)
	must(t, shard.Flush())
	chore := shard.NextChore(0)
	chore.Prepare(t.Context().Err)
	must(t, chore.Finish())
	return shard
}

func TestALifeAmidSealedFactsLooksAsItDoesInMemory(t *testing.T) {
	const period, slots = 2 * model.Hour, 120
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 5))
		facts := facttest.Scatter(rng, facttest.History(rng, 1, period, 0, slots, 1+rng.IntN(20)))
		sealed, plain := sealedShard(t, facts, model.MaxTime), sealedShard(t, facts, 0)
		draw := func(most int64) model.Span {
			from := rng.Int64N(slots * period)
			return model.Span{From: from, To: from + 1 + rng.Int64N(most*period)}
		}
		for range 50 {
			life, span := draw(slots/2).Whole(period), draw(slots/8)
			says := func(shard *store.Shard) string {
				var r, rest view.Reader
				outline := []view.Outline{{ID: 1, Start: life.From, End: life.To}}
				listed, err := view.ListedIn(shard, 1, life, []model.Span{span, {From: span.To + 3*model.Day, To: span.To + 4*model.Day}})
				err = errors.Join(err, r.OpenOutlined(shard, outline, span, nil), rest.OpenOutlined(shard, outline, model.Span{From: span.From, To: model.MaxTime}, nil))
				must(t, err)
				defer r.Close()
				defer rest.Close()
				var census model.Census
				r.Timeline(0).Census(&census, period, life, span.Whole(period))
				digest, later, err := rest.Outline(0, model.Day)
				return fmt.Sprint(listed, r.Sources[0].Listed(nil, span), r.Timeline(0).Tail(), census, digest, later, err)
			}
			if got, want := says(sealed), says(plain); got != want {
				t.Fatalf("seed %d: the life %v in %v has\n%s, want\n%s", seed, life, span, got, want)
			}
		}
	}
}
