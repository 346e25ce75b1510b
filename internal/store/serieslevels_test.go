package store_test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

func newLevel(slots int) *series.Level {
	l := new(series.Level)
	l.Sum.Reset(make([]float64, slots))
	l.Count.Reset(make([]float64, slots))
	return l
}

// alike returns single scrapes of targets that share most of their series, with so many slots from one to the next.
func alike(rng *rand.Rand, machines uint32, period, step int64) (facts []model.Fact) {
	for machine := range machines {
		var builder scrape.Builder
		phase, jitter := rng.Int64N(period), 1+rng.Int64N(2)*(step-1)*period/2
		for i := range int64(40) {
			samples := []scrape.Sample{sampleOf("other", "", 1), sampleOf("jobs", "all", float64(rng.IntN(999))/10),
				sampleOf("jobs", "fixed", float64(machine)), sampleOf("jobs", "noisy", rng.Float64()),
				sampleOf("jobs", fmt.Sprint(i/9%2), float64(i)), sampleOf("jobs", fmt.Sprint("own", machine), 2)}
			s, _ := builder.Build(samples[:len(samples)-rng.IntN(6)*(rng.IntN(9)/8)])
			if rng.IntN(20) > 0 {
				facts = append(facts, model.Fact{Source: model.NewSourceID(2, machine), Period: period, Step: period, Epoch: origin, Seq: i + 1,
					Time: origin + (3+i)*step*period + phase + rng.Int64N(jitter), Values: []float64{s.Digest()}, Scrapes: []scrape.Scrape{s}})
			}
		}
	}
	return facts
}

type levelKey struct {
	class  int32
	series scrape.Series
}

// levelCheck takes each sample out of the levels again, by the chains that they came with.
type levelCheck struct {
	t            *testing.T
	span         model.Span
	period, hold int64
	levels       map[levelKey]*series.Level
	unwanted     string
	samples      series.Samples
}

func (c *levelCheck) level(class int32, name scrape.Series) *series.Level {
	key := levelKey{class, name}
	if c.levels[key] == nil && name.Metric() == "jobs" && name.Label("name")[:1] < c.unwanted {
		c.levels[key] = newLevel(int(c.span.Length() / c.period))
	}
	return c.levels[key]
}

// takeOut takes what one file has of a target, or the head. Its chains may span the scrapes of another.
func (c *levelCheck) takeOut(target, class int32, all scraped) {
	times := slices.Sorted(maps.Keys(all))
	chains := slices.DeleteFunc(slices.Clone(c.samples.Chains), func(chain series.Chain) bool {
		return chain.Target != target || !slices.ContainsFunc(times, func(t int64) bool { return model.Floor(t, c.period) == chain.From })
	})
	for i, time := range times {
		stands := model.Span{From: time, To: time + 1}.Whole(c.period)
		samples, _ := all[time].Samples()
		samples = slices.DeleteFunc(samples, func(s scrape.Sample) bool { return c.level(class, s.Series) == nil })
		k := slices.IndexFunc(chains, func(c series.Chain) bool { return c.From <= time && time < c.To })
		switch {
		case k < 0 && c.hold > c.period && time < c.span.To && stands.From+c.hold > c.span.From:
			c.t.Fatalf("the scrape of %d at %d is in no chain", target, time)
		case k < 0:
		case chains[k].To == stands.To:
			c.compareEnds(chains[k], samples)
		default:
			stands.To = model.Floor(times[i+1], c.period)
		}
		if stands.Length() > c.hold {
			c.t.Fatalf("a chain has the step %v", stands)
		}
		stands = stands.Intersect(c.span)
		for k := 0; k < len(samples) && !stands.Empty(); k++ {
			l, from, to := c.level(class, samples[k].Series), int((stands.From-c.span.From)/c.period), int((stands.To-c.span.From)/c.period)
			l.Sum.Raise(from, to, -samples[k].Value)
			l.Count.Raise(from, to, -1)
		}
	}
}

func (c *levelCheck) compareEnds(chain series.Chain, want []scrape.Sample) {
	var got []scrape.Sample
	for _, e := range c.samples.Ends[chain.Ends.From:chain.Ends.To] {
		got = append(got, scrape.Sample{Series: c.samples.Series(e.Name), Value: e.Value})
	}
	slices.SortFunc(got, func(a, b scrape.Sample) int { return cmp.Compare(a.Series, b.Series) })
	if !slices.Equal(got, want) {
		c.t.Fatalf("%v ends with %v, want %v", chain, got, want)
	}
}

func TestTheLevelsOfSeriesAreTheSamplesOfTheirChains(t *testing.T) {
	eachSeed(t, 12, func(t *testing.T, rng *rand.Rand) {
		const machines, period = 40, 10_000
		r, step := openOn(t, memfs.New()), 1+rng.Int64N(3)
		var shares [4][]model.Fact
		for _, f := range alike(rng, machines, period, step) {
			share := map[bool]int64{false: f.Seq / 19, true: 2 + rng.Int64N(2)}[rng.IntN(30) == 0]
			shares[share] = append(shares[share], f)
		}
		r.save(shares[0]...)
		r.save(shares[2]...)
		r.save(shares[1]...)
		r.add(shares[3]...)
		for try := range 12 {
			if try == 6 {
				r.mergeAll()
				shares = [4][]model.Fact{slices.Concat(shares[:3]...), shares[3]}
			}
			c := levelCheck{t: t, period: period, hold: period * (1 + rng.Int64N(3*step)), levels: map[levelKey]*series.Level{}}
			c.span.From, c.unwanted = origin+period*rng.Int64N(20*step), []string{"n", "z"}[rng.IntN(2)]
			c.span.To = c.span.From + period*(1+rng.Int64N(60*step))
			classes := make([]int32, machines)
			classes[rng.IntN(machines)] = []int32{0, 0, 0, 1, -1}[rng.IntN(5)]
			c.run(r, classes, shares[:]...)
		}
	})
}

func (c *levelCheck) read(r *replica, classes []int32) bool {
	reader, err := r.Read(r.Sources(), model.Always)
	must(c.t, err)
	defer reader.Close()
	c.samples.Reset("jobs")
	ok, err := reader.Levels(&c.samples, 0, classes, c.span, c.period, c.hold, func(class, name int32) *series.Level {
		return c.level(class, c.samples.Series(name))
	})
	must(c.t, err)
	return ok
}

func (c *levelCheck) run(r *replica, classes []int32, shares ...[]model.Fact) {
	if !c.read(r, classes) {
		c.t.Fatal("it gave up")
	}
	for k, id := range r.Sources() {
		for i := 0; i < len(shares) && classes[k] >= 0; i++ {
			own := slices.DeleteFunc(slices.Clone(shares[i]), func(f model.Fact) bool { return f.Source != id })
			c.takeOut(int32(k), classes[k], scrapedIn(own, model.Always))
		}
	}
	for key, l := range c.levels {
		for slot := range l.Sum.Units {
			if l.Sum.At(slot).Sign()|l.Count.At(slot).Sign() != 0 {
				c.t.Fatalf("slot %d of %v is off by %v in %v samples", slot, key.series, l.Sum.At(slot).Float(), l.Count.At(slot).Float())
			}
		}
	}
}

func TestASampleThatIsNotFiniteGivesNoLevel(t *testing.T) {
	r, facts := openOn(t, memfs.New()), alike(seeded(), 20, minute, 1)
	odd, _ := scrape.New(sampleOf("jobs", "all", math.Inf(1)))
	facts[9].Scrapes[0], facts[9].Values[0] = odd, odd.Digest()
	r.save(facts...)
	for unwanted, want := range map[string]bool{"a": true, "b": false} {
		c := levelCheck{t: t, span: model.Span{From: origin, To: origin + model.Hour}, period: minute, hold: minute, unwanted: unwanted,
			levels: map[levelKey]*series.Level{}}
		if c.read(r, make([]int32, 20)) != want {
			t.Errorf("for the series before %q, it should give %v", unwanted, want)
		}
	}
}
