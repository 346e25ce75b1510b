package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// readingsOf lists the number, time and value of each reading of a source.
func readingsOf(t *testing.T, reader *store.Reader, i int) (all [][3]float64) {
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
func withTailAfterLastReading(t *testing.T, holes []model.Hole, whole *store.Reader, i int, end int64) []model.Hole {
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

func TestAPauseThatOnlyAHiddenReadingClaimsIsATail(t *testing.T) {
	r := newReplica(t)
	r.Apply([]model.Fact{{Source: 1, Period: 1000, Epoch: 10_000, Seq: 1, Time: 10_000, Times: []int64{10_000, 90_000}, Values: []float64{1, 2}}})
	reader, err := r.Read([]model.SourceID{1}, model.Always)
	must(t, err)
	defer reader.Close()
	must(t, reader.EndAt(0, 60_000))
	if tail := reader.Timeline(0).Tail(); tail.From != 11_000 || tail.Before != 1 {
		t.Errorf("got %+v", tail)
	}
}

func TestAReaderShowsNothingBeyondASourcesEnd(t *testing.T) {
	eachSeed(t, 20, func(t *testing.T, rng *rand.Rand) {
		r := newReplica(t)
		r.feed(rng, histories(rng, 6))
		ids := r.Sources()
		whole, err := r.Read(ids, model.Always)
		must(t, err)
		defer whole.Close()
		cut, err := r.Read(ids, model.Always)
		must(t, err)
		defer cut.Close()
		ends, want := slices.Repeat([]int64{model.Forever}, len(ids)), make([][][3]float64, len(ids))
		for i := range ids {
			if want[i] = readingsOf(t, whole, i); len(want[i]) > 0 && i%3 != 0 {
				period := whole.Timeline(i).Period()
				ends[i] = model.Floor(int64(want[i][rng.IntN(len(want[i]))][1]), period) + period*rng.Int64N(3)
				want[i] = slices.DeleteFunc(want[i], func(reading [3]float64) bool { return reading[1] >= float64(ends[i]) })
			}
			must(t, cut.EndAt(i, ends[i]))
		}
		var table tile.Table
		must(t, cut.Fold(&table, 0, len(ids), []int64{0, model.MaxTime}, tile.Count))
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
	})
}
