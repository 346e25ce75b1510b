package store_test

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// gridOver returns some buckets in a span, whose edges often fall on the hour or beside one of some times.
func gridOver(rng *rand.Rand, span model.Span, times []int64) (g model.Grid) {
	g.Step = []int64{model.Hour, model.Hour, 83_000, 300_000, 7 * model.Hour, 2 * model.Day}[rng.IntN(6)]
	g.Width = g.Step * []int64{2, 2, 2, 1, 5}[rng.IntN(5)] / 2
	first := times[rng.IntN(1+len(times)/4)]
	g.From = max([]int64{model.Floor(first, model.Day), model.Floor(first, model.Hour), first, first + 1 - g.Step}[rng.IntN(4)], span.From)
	g.To = min(span.To, g.From+1+rng.Int64N(200*g.Step))
	g.Buckets = int((g.Length()-1)/g.Step) + 1
	return g
}

func isSum(units int64, places int, of []float64) bool {
	return !slices.ContainsFunc(of, func(v float64) bool { return !scrape.IsKnown(v) }) && exact.Total(of).Add(exact.Decimal(-units, places)).Sign() == 0
}

func (r *replica) verifyFolded(s *series.Samples, got *series.Folded, g *model.Grid, stat series.Stats, times []int64, lanes map[scrape.Series][]sample) {
	r.t.Helper()
	rows := map[scrape.Series]*series.Row{}
	for i := range got.Rows {
		rows[s.Series(got.Rows[i].Name)] = &got.Rows[i]
	}
	for i := range g.Buckets {
		from, _ := slices.BinarySearch(times, g.Bucket(i).From)
		to, _ := slices.BinarySearch(times, g.Bucket(i).To)
		if got.Scrapes[i] != int64(to-from) {
			r.t.Fatalf("bucket %d of %+v has %d scrapes, want %d", i, g, got.Scrapes[i], to-from)
		}
		for name, lane := range lanes {
			var values []float64
			k, _ := slices.BinarySearchFunc(lane, from, func(x sample, place int) int { return cmp.Compare(x.place, place) })
			for ; k < len(lane) && lane[k].place < to; k++ {
				values = append(values, lane[k].value)
			}
			row := rows[name]
			right := row == nil && values == nil || row != nil && row.Counts[i] == int64(len(values))
			switch {
			case !right || values == nil:
			case slices.ContainsFunc(values, func(v float64) bool { return !scrape.IsKnown(v) }):
				right = false
			case stat == series.Sum:
				right = isSum(row.Units[i], row.Places, values)
			case stat == series.Least:
				right = row.Values[i] == slices.Min(values)
			case stat == series.Greatest:
				right = row.Values[i] == slices.Max(values)
			case stat == series.Last:
				right = row.Values[i] == lane[k-1].value && row.Times[i] == times[lane[k-1].place]
			}
			if !right {
				r.t.Fatalf("%v has %v in bucket %d of %+v, but stat %d gives %+v", name, values, i, g, stat, row)
			}
		}
	}
}

// verifyRunning takes the values that a lane has in some scrapes.
func (r *replica) verifyRunning(s *series.Samples, lane int, some series.Stretch, values []float64) {
	r.t.Helper()
	got, err := s.Running(lane, []int{some.From, max(some.From, some.To)})
	if !r.refused(err) && got != nil && (got.Counts[1]-got.Counts[0] != len(values) || !isSum(got.Units[1]-got.Units[0], got.Places, values)) {
		r.t.Fatalf("%v in %v have the running totals %+v", values, some, got)
	}
}
