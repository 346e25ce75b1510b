package store_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

func newReplicaWithRoom(t *testing.T, bytes int64) *replica {
	r := newReplica(t)
	r.Close()
	r.room = series.NewRoom(bytes)
	r.open()
	return r
}

// longScrape has n series of x, numbered from first, whose label ends in some padding.
func longScrape(t *testing.T, first, n int, padding func(i int) string) scrape.Scrape {
	samples := make([]scrape.Sample, n)
	for i := range samples {
		s, err := scrape.NewSeries("x", scrape.Label{Name: "k", Value: fmt.Sprintf("%09d", first+i) + padding(first+i)})
		must(t, err)
		samples[i] = scrape.Sample{Series: s, Value: float64(first + i)}
	}
	s, err := scrape.New(samples...)
	must(t, err)
	return s
}

func plainPadding(int) string { return strings.Repeat("a", 16_000) }

func runOf(machine int, at, period int64, scrapes ...scrape.Scrape) model.Fact {
	return model.Fact{
		Kind: model.Run, Source: model.NewSourceID(2, uint32(machine)), Period: period, Epoch: origin, Seq: at + 1,
		Time: origin + at*period, Step: period, Values: scrape.Digests(scrapes), Scrapes: scrapes,
	}
}

func (r *replica) readerOf(f model.Fact) *store.Reader {
	reader, err := r.Read([]model.SourceID{f.Source}, model.Span{From: origin, To: origin + days*model.Day})
	must(r.t, err)
	r.t.Cleanup(reader.Close)
	return reader
}

func (r *replica) expectScrapes(facts ...model.Fact) {
	r.t.Helper()
	for _, f := range facts {
		reader := r.readerOf(f)
		runs, err := reader.Runs(0, model.Span{From: f.Time, To: f.Last() + 1})
		must(r.t, err)
		if !maps.EqualFunc(scrapedIn(runs, model.Always), scrapedIn([]model.Fact{f}, model.Always), sameScrape) {
			r.t.Fatalf("the scrapes of source %d differ", f.Source)
		}
	}
}

// budget is a reservation of limited size.
type budget struct{ held, most int64 }

var errBudget = errors.New("over the budget")

func (b *budget) Shrink(bytes int64) { b.held -= bytes }

func (b *budget) TryGrow(bytes int64) error {
	if b.held+bytes > b.most {
		return errBudget
	}
	b.held += bytes
	return nil
}

func TestListsThatStayPackedGiveTheSameAnswers(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, rng *rand.Rand) {
		r, other := newReplicaWithRoom(t, rng.Int64N(2)*20_000), newReplicaWithRoom(t, 0)
		facts := facttest.Scatter(rng, targets(rng, 4))
		r.feed(rng, facts[:len(facts)/2])
		other.feed(rng, facts[len(facts)/2:])
		r.verify(rng, origin)
		r.pull(other)
		r.verify(rng, origin)
	})
}

func TestHeadsUnpackNoMoreThanTheirRoom(t *testing.T) {
	r := newReplicaWithRoom(t, 16<<20)
	var facts []model.Fact
	for machine := range 16 {
		facts = append(facts, runOf(machine, 0, model.Hour, longScrape(t, 400*machine, 400, plainPadding)))
	}
	before := liveHeap()
	r.Apply(facts)
	if grown := int64(liveHeap()-before) >> 20; grown > 32 {
		t.Errorf("the heads took %d MiB", grown)
	}
	r.expectScrapes(facts...)
	must(t, r.Flush())
	r.expectScrapes(facts...) // whose bands have so many names that they are streamed
}

func TestAMergeOfManyLongSeriesKeepsThemAll(t *testing.T) {
	r := newReplicaWithRoom(t, 0)
	var facts []model.Fact
	for hour := range 5 {
		for machine := range 2 {
			facts = append(facts, runOf(machine, int64(hour), model.Hour, longScrape(t, 300*hour+5000*machine, 500, plainPadding)))
		}
		r.Apply(facts)
		must(t, r.Flush())
	}
	for _, now := range []int64{origin, origin + 2*model.Day} {
		for more := true; more; {
			var err error
			more, err = r.Compact(now)
			must(t, err)
		}
	}
	if files, _ := r.Usage(); files != 1 {
		t.Errorf("the day has %d files", files)
	}
	r.expectScrapes(facts...)
}

// A merge may take minutes, and a flush that waited for it would let the heads of all shards fill up.
func TestAFlushAndARepairWaitForNoMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, taker := newReplicaWithRoom(t, 0), newReplica(t)
		var facts []model.Fact
		apply := func(machine, hour int) {
			samples := make([]scrape.Sample, 1200)
			for i := range samples { // the merge stops between the two metrics
				s, err := scrape.NewSeries(fmt.Sprint("x", i/1199), scrape.Label{Name: "k", Value: fmt.Sprint(hour, i, plainPadding(i))})
				must(t, err)
				samples[i].Series = s
			}
			s, err := scrape.New(samples...)
			must(t, err)
			facts = append(facts, runOf(machine, int64(hour), model.Hour, s))
			r.Apply(facts[len(facts)-1:])
		}
		for hour := range 2 {
			apply(0, hour)
			must(t, r.Flush())
		}
		_, err := r.Compact(origin)
		must(t, err)
		var others sync.WaitGroup
		merged, err := r.CompactWhile(origin+2*model.Day, func() error {
			var done atomic.Bool
			others.Go(func() {
				apply(1, len(facts))
				taker.pull(r)
				done.Store(r.Flush() == nil)
			})
			if synctest.Wait(); !done.Load() {
				return errors.New("they wait for the merge")
			}
			return nil
		})
		others.Wait()
		if !merged {
			t.Fatal(err)
		}
		r.expectScrapes(facts...)
		taker.expectScrapes(facts...)
	})
}

func TestRepairWeighsListsThatChange(t *testing.T) {
	random := func(i int) string {
		rng, text := rand.New(rand.NewPCG(uint64(i), 0)), make([]byte, 4000)
		for k := range text {
			text[k] = byte('0' + rng.IntN(64))
		}
		return string(text)
	}
	scrapes := make([]scrape.Scrape, 400)
	for i := range scrapes {
		scrapes[i] = longScrape(t, i, 30, random)
	}
	giver, all := newReplica(t), runOf(0, 0, 30_000, scrapes...)
	giver.Apply([]model.Fact{all})
	for _, flush := range []bool{false, true} {
		taker := newReplica(t)
		p := taker.NewPull()
		for request := p.Request(); request != nil; request = p.Request() {
			reply, err := giver.Give(request)
			must(t, err)
			if len(reply) > 16<<20 {
				t.Fatalf("a reply has %d MiB", len(reply)>>20)
			}
			facts, err := p.Take(reply)
			must(t, err)
			if taker.Apply(facts); flush { // once it is too late to ask for the file
				must(t, giver.Flush())
			}
		}
		taker.expectScrapes(all)
	}
}

func TestSeriesAreReservedBeforeTheyAreRead(t *testing.T) {
	var scrapes []scrape.Scrape
	for day := range days {
		scrapes = append(scrapes, longScrape(t, 1000*day, 1000, plainPadding))
	}
	r, all := newReplicaWithRoom(t, 0), runOf(0, 0, model.Day, scrapes...)
	r.Apply([]model.Fact{all})
	for range 2 {
		reader, memory, metrics := r.readerOf(all), &budget{most: 24 << 20}, map[string]bool{}
		var s series.Samples
		s.Reset("x")
		s.Memory = memory
		if err := reader.Samples(&s, 0, reader.Span(), nil); !errors.Is(err, errBudget) {
			t.Errorf("64 MB of series were read in 24: %v", err)
		}
		if s.Reset(""); memory.held != 0 {
			t.Errorf("%d bytes stay reserved", memory.held)
		}
		if err := reader.AddMetrics(metrics, func(string) bool { return true }, 0, reader.Span(), memory); err != nil || !maps.Equal(metrics, map[string]bool{"x": true}) {
			t.Errorf("the metrics are %v: %v", metrics, err)
		}
		must(t, r.Flush())
		r.expectScrapes(all) // in several steps
	}
}

func TestSeriesThatComeAndGoAreMergedAndReadInLittleMemory(t *testing.T) {
	const perScrape, n = 1000, 2880
	halves := []scrape.Scrape{longScrape(t, 0, perScrape, strconv.Itoa), longScrape(t, perScrape, perScrape, strconv.Itoa)}
	scrapes := make([]scrape.Scrape, n)
	for i := range scrapes {
		scrapes[i] = scrape.Scrape{List: halves[i%2].List, Values: slices.Clone(halves[i%2].Values)}
		scrapes[i].Values[i%perScrape]++
	}
	r, all := newReplica(t), runOf(0, 0, 30_000, scrapes...)
	for _, half := range []model.Fact{all.Slice(0, n/2), all.Slice(n/2, n)} {
		r.Apply([]model.Fact{half})
		must(t, r.Flush())
	}
	for _, now := range []int64{origin, origin + 2*model.Day} {
		_, err := r.Compact(now)
		must(t, err)
	}
	if files, _ := r.Usage(); files != 1 {
		t.Errorf("the day has %d files", files)
	}
	r.expectScrapes(all.Slice(0, 3), all.Slice(1430, 1450), all.Slice(n-3, n))
	reader := r.readerOf(all)
	if _, _, err := reader.FirstRuns(0, reader.Span(), 10*perScrape, &budget{most: 16 << 20}); err != nil {
		t.Errorf("reading ten scrapes: %v", err)
	}
}
