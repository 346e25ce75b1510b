package store_test

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

func TestALongPeriodKeepsOnlyItsOwnReadingFromExpiring(t *testing.T) {
	eachSeed(t, 12, func(t *testing.T, rng *rand.Rand) {
		r := newReplica(t)
		busy := model.Fact{
			Source: 1, Period: model.Hour / 60, Step: model.Hour / 60, Epoch: origin, Seq: 1, Time: origin,
			Values: make([]float64, days*1440),
		}
		for i := range busy.Values {
			busy.Values[i] = rng.Float64()
		}
		var facts []model.Fact
		for i, period := range []int64{7 * model.Hour, model.Day * 5 / 4, 2 * model.Day} {
			start, slots := model.Ceil(origin, period), int(days*model.Day/period)
			facts = append(facts, facttest.History(rng, model.SourceID(2+i), period, start, slots, 10)...)
		}
		const long = 250 * model.Day // origin is a multiple of it
		r.feed(rng, append(facttest.Scatter(rng, facts), busy, model.Fact{
			Source: 9, Period: long, Step: long, Epoch: origin, Seq: 1, Time: origin + 5, Values: []float64{1},
		}))
		must(t, r.Flush())
		files := func() []string {
			names, err := filepath.Glob(filepath.Join(r.dir, "*.part"))
			must(t, err)
			return names
		}
		for _, kept := range []int64{days - 1, days - 2, days - 3} {
			horizon := origin + (days-kept)*model.Day
			must(t, r.Expire(horizon, nil))
			before := files()
			if must(t, r.Expire(horizon, nil)); !slices.Equal(files(), before) {
				t.Fatalf("the same horizon turns %v into %v", before, files())
			}
			r.Close()
			r.open()
			r.verify(rng, horizon)
			fresh := newReplica(t)
			fresh.pull(r)
			fresh.verify(rng, horizon)
			alone := openOn(t, memfs.New())
			alone.Apply([]model.Fact{busy.Slice(int(days-kept)*1440, busy.Len())})
			must(t, alone.Flush())
			_, needed := alone.Usage()
			if _, bytes := r.Usage(); bytes > needed+4000 {
				t.Fatalf("%d days take %d bytes, of which the busy source needs %d", kept, bytes, needed)
			}
		}
	})
}

func TestThreeYearsOfPassingSourcesLeaveAShardLevel(t *testing.T) {
	const kept, daily = 5, 20
	s, err := store.Open(memfs.New(), "shard", store.Options{})
	must(t, err)
	defer s.Close()
	var first int64
	for day := range int64(3 * 365) {
		start := origin + day*model.Day
		for i := range int64(daily) {
			id := model.SourceID(day*daily + i)
			s.Apply([]model.Fact{
				{Source: id, Period: 60_000, Step: 60_000, Epoch: start, Seq: 1, Time: start, Values: make([]float64, 60)},
				{Source: id, Kind: model.End, Period: 60_000, Step: 60_000, Seq: 2, Time: start + model.Hour},
			})
		}
		must(t, s.Flush())
		must(t, s.Expire(start-(kept-1)*model.Day, nil))
		_, bytes := s.Usage()
		if day == kept {
			first = bytes
		}
		if sources := len(s.Sources()); day > kept && (sources != kept*daily || bytes > first*11/10) {
			t.Fatalf("on day %d, %d sources take %d bytes, and they took %d", day, sources, bytes, first)
		}
	}
}

func TestASourceWithoutAnEndLeavesOnceItsOwnerSaysThatItIsGone(t *testing.T) {
	s, err := store.Open(memfs.New(), "shard", store.Options{})
	must(t, err)
	defer s.Close()
	for day := range int64(3) {
		start := origin + day*model.Day
		s.Apply([]model.Fact{{
			Source: model.SourceID(day), Period: 60_000, Step: 60_000, Epoch: start, Seq: 1, Time: start,
			Values: []float64{1},
		}})
		must(t, s.Flush())
		// Source 1 goes with its day, and source 0 later, when only the floor has it.
		must(t, s.Expire(start+model.Day, func(id model.SourceID, _, _ float64) store.Forgettable {
			if id == 1 || id == 0 && day == 2 {
				return store.ForgetSource
			}
			return store.ForgetValues
		}))
		if got, want := s.Sources(), [][]model.SourceID{{0}, {0}, {2}}[day]; !slices.Equal(got, want) {
			t.Errorf("after day %d the sources are %v, want %v", day, got, want)
		}
	}
}
