package view_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newShard(t *testing.T) *store.Shard {
	shard, err := store.Open(vfs.OS, t.TempDir(), store.Options{})
	must(t, err)
	t.Cleanup(func() { shard.Close() })
	return shard
}

// randomShard has four days of some sources, partly in files and partly in the head.
func randomShard(t *testing.T, rng *rand.Rand) (shard *store.Shard, sources []catalog.Source) {
	shard = newShard(t)
	var facts []model.Fact
	for id := range model.SourceID(6) {
		period := []int64{30_000, 30_000, 83_000, 600_000, 7 * model.Hour}[rng.IntN(5)]
		sources = append(sources, catalog.Source{ID: id, Stream: &catalog.Stream{Period: period, End: catalog.NoEnd}})
		start, calm := model.Ceil(20_000*model.Day, period), 1+int(rng.Int64N(model.Day/period))
		facts = append(facts, facttest.History(rng, id, period, start, int(4*model.Day/period), calm)...)
	}
	for i := range facts {
		shard.Apply(facts[i : i+1])
		if rng.IntN(len(facts)/3+3) == 0 {
			must(t, shard.Flush())
		}
	}
	return shard, sources
}

func open(t *testing.T, shard view.Shard, sources ...catalog.Source) *view.Reader {
	reader := new(view.Reader)
	must(t, reader.Open(shard, sources, model.Always))
	t.Cleanup(reader.Close)
	return reader
}

// readingsOf lists the number, time and value of each reading of a source.
func readingsOf(t *testing.T, reader *view.Reader, i int) (all [][3]float64) {
	runs, err := reader.Runs(i, model.Always)
	must(t, err)
	for _, run := range runs {
		for j, v := range run.Values {
			all = append(all, [3]float64{float64(run.Seq + int64(j)), float64(run.At(j)), v})
		}
	}
	return all
}

// withTailAfterLastReading adds the tail from a source's last reading or hole to its end. It has the epoch of the next
// hole of the whole source, and that hole's number less the readings that are hidden before it.
func withTailAfterLastReading(t *testing.T, holes []model.Hole, whole *view.Reader, i int, end int64) []model.Hole {
	next, period := whole.Timeline(i).After(end), whole.Timeline(i).Period()
	tail := model.Hole{Epoch: next.Epoch, To: end, Before: next.Before}
	for _, reading := range readingsOf(t, whole, i) {
		if at := int64(reading[1]); at < end {
			tail.From = model.Floor(at, period) + period
		} else if at < next.From {
			tail.Before--
		}
	}
	if len(holes) > 0 {
		tail.From = max(tail.From, holes[len(holes)-1].To)
	}
	if tail.From == end {
		return holes
	}
	return append(holes, tail)
}

// The reading beyond the end has come after a mark through 50,000, of which the timeline keeps no trace.
func TestAPauseThatOnlyAHiddenReadingClaimsIsATailUnlessAResetFoundIt(t *testing.T) {
	shard := newShard(t)
	shard.Apply([]model.Fact{{Source: 1, Period: 1000, Epoch: 10_000, Seq: 1, Time: 10_000, Times: []int64{10_000, 90_000}, Values: []float64{1, 2}}})
	for vouched, want := range map[int64]int64{0: 11_000, 50_000: 50_000, 60_000: 60_000, 70_000: 60_000} {
		reader := open(t, shard, catalog.Source{ID: 1, Stream: &catalog.Stream{Period: 1000, Start: 10_000, End: 60_000, Vouched: vouched}})
		if tail := reader.Timeline(0).Tail(); tail.From != want || tail.Before != 1 {
			t.Errorf("vouched up to %d: got %+v", vouched, tail)
		}
	}
}

func TestAReaderShowsNothingBeforeASourcesStart(t *testing.T) {
	shard := newShard(t)
	shard.Apply([]model.Fact{{Source: 1, Period: 1000, Epoch: 10_000, Seq: 1, Time: 10_000, Step: 1000, Values: []float64{1, 2, 3, 4}}})
	reader := open(t, shard, catalog.Source{ID: 1, Stream: &catalog.Stream{Period: 1000, Start: 12_000, End: catalog.NoEnd}})
	n, err := reader.Count(0, model.Span{To: 12_000})
	if must(t, err); n != 0 || !slices.Equal(readingsOf(t, reader, 0), [][3]float64{{3, 12_000, 3}, {4, 13_000, 4}}) {
		t.Errorf("got %d early readings, and %v", n, readingsOf(t, reader, 0))
	}
}

func TestAReaderShowsNothingBeyondASourcesEnd(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 9))
		shard, sources := randomShard(t, rng)
		whole := open(t, shard, sources...)
		ends, want := slices.Repeat([]int64{model.Forever}, len(sources)), make([][][3]float64, len(sources))
		for i, s := range sources {
			if want[i] = readingsOf(t, whole, i); len(want[i]) > 0 && i%3 != 0 {
				ends[i] = model.Floor(int64(want[i][rng.IntN(len(want[i]))][1]), s.Period) + s.Period*rng.Int64N(3)
				want[i] = slices.DeleteFunc(want[i], func(reading [3]float64) bool { return reading[1] >= float64(ends[i]) })
			}
			s.End = ends[i]
		}
		cut := open(t, shard, sources...)
		var table tile.Table
		must(t, cut.Fold(&table, 0, len(sources), []int64{0, model.MaxTime}, tile.Count))
		for i, end := range ends {
			if got := readingsOf(t, cut, i); !slices.Equal(got, want[i]) || int(table.Count[i]) != len(got) {
				t.Errorf("source %d has %d readings and a count of %v, want %d", i, len(got), table.Count[i], len(want[i]))
			}
			life := model.Span{From: 1, To: min(end, model.MaxTime)}
			holes := whole.Timeline(i).Holes(nil, life, life)
			if next := whole.Timeline(i).After(life.To); next.From < end {
				holes[len(holes)-1].Count = 0
			} else if end != model.Forever && next.From > end { // the pause up to the end is a tail
				holes = withTailAfterLastReading(t, holes, whole, i, end)
			}
			if got := cut.Timeline(i).Holes(nil, life, life); fmt.Sprint(got) != fmt.Sprint(holes) {
				t.Errorf("source %d has the holes %v, want %v", i, got, holes)
			}
			tail, period := cut.Timeline(i).Tail(), cut.Timeline(i).Period()
			if n := len(want[i]); n > 0 && model.Floor(int64(want[i][n-1][1]), period)+period == tail.From &&
				tail.Epoch < tail.From && tail.Before != int64(want[i][n-1][0]) {
				t.Errorf("source %d ends with reading %v and the tail %+v", i, want[i][n-1], tail)
			}
		}
	}
}
