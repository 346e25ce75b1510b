package store_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// targets returns the histories of some. Those with a short period last only for the hours around one midnight.
func targets(rng *rand.Rand, n int) (facts []model.Fact) {
	for i := range n {
		period := []int64{30_000, 30_000, 83_000, 1_200_000, 7 * model.Hour}[rng.IntN(5)]
		slots := min(days*model.Day/period, 100+3000/int64(n+4))
		start := model.Ceil(max(origin, origin+(1+rng.Int64N(days-1))*model.Day-slots*period*2/3), period)
		slots = min(slots, (origin+days*model.Day-start)/period)
		history := facttest.History(rng, model.NewSourceID(uint32(2+i%9/8), uint32(i)), period, start, int(slots), 1+rng.IntN(int(slots)))
		facts = append(facts, facttest.NewExporter(rng, rng.IntN(16)).Fill(history)...)
	}
	return facts
}

// mixed returns the histories of so many plain sources, and of half as many targets.
func mixed(rng *rand.Rand, n int) []model.Fact {
	return append(histories(rng, n), targets(rng, n/2)...)
}

// scraped is the scrapes of one target by their times.
type scraped map[int64]scrape.Scrape

func scrapedIn(facts []model.Fact, span model.Span) scraped {
	all := scraped{}
	for _, f := range facts {
		for i, s := range f.Scrapes {
			if t := f.At(i); span.From <= t && t < span.To {
				all[t] = s
			}
		}
	}
	return all
}

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func sameScrape(a, b scrape.Scrape) bool {
	return a.List.Hash() == b.List.Hash() && slices.EqualFunc(a.Values, b.Values, sameBits)
}

// sample is one of a lane, by the place of its scrape.
type sample struct {
	place int
	value float64
}

func (all scraped) lanes() (times []int64, lanes map[scrape.Series][]sample) {
	times, lanes = slices.Sorted(maps.Keys(all)), map[scrape.Series][]sample{}
	var list scrape.List
	var names []scrape.Series
	for place, t := range times {
		if all[t].List != list {
			list = all[t].List
			names, _ = list.Series()
		}
		for i, v := range all[t].Values {
			lanes[names[i]] = append(lanes[names[i]], sample{place, v})
		}
	}
	return times, lanes
}

// verifyScrapes compares every way of reading the samples of source i with its facts.
func (r *replica) verifyScrapes(rng *rand.Rand, reader *store.Reader, i int, facts []model.Fact, s *series.Samples, metric string) {
	r.t.Helper()
	span := reader.Span()
	for range 2 {
		want := scrapedIn(facts, span)
		runs, err := reader.Runs(i, span)
		if !r.refused(err) && !maps.EqualFunc(scrapedIn(runs, model.Always), want, sameScrape) {
			r.t.Fatalf("source %d: the scrapes differ in %v", i, span)
		}
		times, lanes := want.lanes()
		gotMetrics, wantMetrics := map[string]bool{}, map[string]bool{}
		wantsMetric := func(name string) bool { return i%2 == 0 || name != metric }
		for name := range lanes {
			if wantsMetric(name.Metric()) {
				wantMetrics[name.Metric()] = true
			}
		}
		if !r.refused(reader.AddMetrics(gotMetrics, wantsMetric, i, span, nil)) && !maps.Equal(gotMetrics, wantMetrics) {
			r.t.Fatalf("source %d has the metrics %v, want %v", i, gotMetrics, wantMetrics)
		}
		wanted := func(name scrape.Series) bool { return name.Metric() == metric && len(name)%5 != i%7 }
		maps.DeleteFunc(lanes, func(name scrape.Series, _ []sample) bool { return !wanted(name) })
		if !r.refused(reader.Samples(s, i, span, func(name int32) bool { return wanted(s.Series(name)) })) {
			r.verifyLanes(rng, s, times, lanes)
		}
		if len(times) == 0 {
			return
		}
		grid, stat := gridOver(rng, span, times), series.Stats(1<<rng.IntN(5)>>1)
		folded, err := reader.FoldSamples(s, i, &grid, stat, func(name int32) bool { return wanted(s.Series(name)) })
		if !r.refused(err) && folded != nil {
			r.verifyFolded(s, folded, &grid, stat, times, lanes)
		}
		span.From = times[rng.IntN(len(times))] + rng.Int64N(2)
		span.To = min(span.To, span.From+rng.Int64N(model.Hour<<rng.IntN(6)))
	}
}

func (r *replica) verifyLanes(rng *rand.Rand, s *series.Samples, times []int64, lanes map[scrape.Series][]sample) {
	r.t.Helper()
	names := slices.Sorted(maps.Keys(lanes))
	if !slices.Equal(s.Times, times) || !slices.EqualFunc(s.Lanes, names, func(l series.Lane, n scrape.Series) bool { return s.Series(l.Name) == n }) {
		r.t.Fatalf("%d lanes at %v, want %v at %v", len(s.Lanes), s.Times, names, times)
	}
	for _, lane := range rng.Perm(len(names)) {
		want, some := lanes[names[lane]], series.Stretch{From: rng.IntN(len(times)), To: rng.IntN(2 * len(times))}
		var present []series.Stretch
		var values []float64
		for k, x := range want {
			if k == 0 || want[k-1].place+1 != x.place {
				present = append(present, series.Stretch{From: x.place})
			}
			present[len(present)-1].To = x.place + 1
			if some.From <= x.place && x.place < some.To {
				values = append(values, x.value)
			}
		}
		got, err := s.Values(nil, lane, some)
		if !slices.Equal(s.Lanes[lane].Present, present) || !r.refused(err) && !slices.EqualFunc(got, values, sameBits) {
			r.t.Fatalf("%v is in %v, with %v in %v; want %v and %v", names[lane], s.Lanes[lane].Present, got, some, present, values)
		}
		r.verifyRunning(s, lane, some, values)
		figures, err := s.Figures(nil, lane, series.Sum|series.Least|series.Greatest|series.Last)
		if want := figuresOf(times, want); !r.refused(err) && !slices.EqualFunc(figures, want, sameFigure) {
			r.t.Fatalf("%v has the figures\n%v, want\n%v", names[lane], figures, want)
		}
	}
}

func sameFigure(a, b series.Figure) bool {
	same := a.Sum.Add(b.Sum.Neg()).Sign() == 0 && sameBits(a.Last, b.Last)
	a.Sum, a.Last, b.Last = b.Sum, 0, 0
	return same && a == b
}

func figuresOf(times []int64, lane []sample) (figures []series.Figure) {
	hours := make([]int, len(times))
	for i := 1; i < len(times); i++ {
		hours[i] = hours[i-1] + int(min(times[i]/model.Hour-times[i-1]/model.Hour, 1))
	}
	for k, x := range lane {
		if k == 0 || hours[x.place] != hours[lane[k-1].place] {
			figures = append(figures, series.Figure{Hour: hours[x.place], Least: math.Inf(1), Greatest: math.Inf(-1)})
		}
		f := &figures[len(figures)-1]
		f.Last = x.value
		if scrape.IsKnown(x.value) {
			f.Count, f.Sum, f.Least, f.Greatest = f.Count+1, f.Sum.Add(exact.Of(x.value)), min(f.Least, x.value), max(f.Greatest, x.value)
		} else {
			f.Unknown++
		}
	}
	return figures
}
