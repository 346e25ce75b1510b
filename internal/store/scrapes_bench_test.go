package store_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/textparse"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

var recording = flag.String("recording", "", "a folder with 120, 240 or 360 replies of an exporter, as *.prom")

// A fleet gives the next scrape of one of its targets.
type fleet func(target, slot int) scrape.Scrape

// recorded plays the recording as scrapes of 30 s. Each machine has a list of its own.
func recorded(b *testing.B) fleet {
	paths, _ := filepath.Glob(filepath.Join(*recording, "*.prom"))
	if len(paths) < 120 {
		b.Skip("it needs -recording")
	}
	var replies [][]scrape.Sample
	for _, path := range paths[:len(paths)/120*120] {
		text, err := os.ReadFile(path)
		must(b, err)
		var samples []scrape.Sample
		p := textparse.NewPromParser(text, labels.NewSymbolTable(), false)
		for entry, err := p.Next(); err == nil; entry, err = p.Next() {
			if entry == textparse.EntrySeries {
				var set labels.Labels
				p.Labels(&set)
				_, _, v := p.Series()
				samples = append(samples, sampleOf(set.Get("__name__"), labels.NewBuilder(set).Del("__name__").Labels().String(), v))
			}
		}
		replies = append(replies, slices.Clip(samples))
	}
	return building(func(target, slot int) []scrape.Sample {
		return append(replies[(slot+120*target)%len(replies)], sampleOf("machine_info", fmt.Sprint(target), 1))
	})
}

func sampleOf(metric, name string, v float64) scrape.Sample {
	s, _ := scrape.NewSeries(metric, scrape.Label{Name: "name", Value: name})
	return scrape.Sample{Series: s, Value: v}
}

func building(samples func(target, slot int) []scrape.Sample) fleet {
	var builders [256]scrape.Builder
	return func(target, slot int) scrape.Scrape {
		s, _ := builders[target].Build(samples(target, slot))
		return s
	}
}

// churning has so many series of jobs in each target. Each lasts for some scrapes on average, and is then followed by
// one of so many others.
func churning(alive, lasts, names int) fleet {
	rng := rand.New(rand.NewPCG(1, 1))
	var all [256][]scrape.Sample
	return building(func(target, slot int) []scrape.Sample {
		all[target] = slices.Grow(all[target][:0], alive)[:alive]
		for i := range all[target] {
			s := &all[target][i]
			if slot == 0 || rng.IntN(lasts) == 0 {
				*s = sampleOf("jobs", fmt.Sprint(i+alive*rng.IntN(names)), float64(rng.IntN(64)))
			}
			s.Value = max(0, s.Value+float64((rng.IntN(9)-4)/4))
		}
		return all[target]
	})
}

// BenchmarkScrapes takes in a day, with a flush and merges every ten minutes, and then reads it.
func BenchmarkScrapes(b *testing.B) {
	b.Run("machines", func(b *testing.B) { benchScrapes(b, recorded(b), 64, "node_cpu_seconds_total") })
	b.Run("single", func(b *testing.B) { benchScrapes(b, churning(1, 1<<30, 1), 256, "jobs") })
	b.Run("accounts", func(b *testing.B) { benchScrapes(b, churning(12, 600, 5), 256, "jobs") })
	b.Run("jobs", func(b *testing.B) { benchScrapes(b, churning(500, 70, 1<<20), 8, "jobs") })
}

func heapInUse() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

func benchScrapes(b *testing.B, next fleet, targets int, metric string) {
	const period, slots = 30_000, 2880
	r, took, samples, logged := newReplica(b), map[string]time.Duration{}, 0, 0
	timed := func(step string, do func()) {
		began := time.Now()
		do()
		took[step] += time.Since(began)
	}
	merge := func(now int64) {
		for more := true; more; {
			timed("merge", func() { more, _ = r.Compact(now) })
		}
	}
	var head, counted, parts float64
	for slot := range slots {
		var facts []model.Fact
		now := origin + int64(slot)*period
		for target := range targets {
			s := []scrape.Scrape{next(target, slot)}
			facts, samples = append(facts, model.Fact{Source: model.NewSourceID(1, 7*uint32(target)), Period: period, Step: period,
				Epoch: origin, Seq: int64(slot + 1), Time: now + int64(target), Values: scrape.Digests(s), Scrapes: s}), samples+len(s[0].Values)
		}
		var log codec.Reader
		timed("encode", func() { log.B = codec.AppendFacts(nil, facts) })
		logged += len(log.B)
		timed("decode", func() { facts = log.Facts() })
		timed("apply", func() { r.Apply(facts) })
		if slot == 99 {
			head, counted = heapInUse(), float64(r.HeadBytes())
		}
		if slot%20 == 19 {
			timed("flush", func() { must(b, r.Flush()) })
			merge(now)
		}
		if slot == 99 {
			head -= heapInUse()
		}
		files, _ := r.Usage()
		parts += float64(files) / slots
	}
	merge(origin + 2*model.Day)
	_, bytes := r.Usage()
	each := func(n float64) float64 { return n / float64(samples) }
	b.Run("write", func(b *testing.B) {
		for step, d := range took {
			b.ReportMetric(each(float64(d)), "ns/"+step)
		}
		for unit, n := range map[string]float64{"ns/op": 0, "parts": parts, "B/stored": each(float64(bytes)), "B/logged": each(float64(logged)),
			"B/series": each(head * slots), "B/series-counted": each(counted * slots)} {
			b.ReportMetric(n, unit)
		}
	})
	benchReading(b, r, metric)
}

func benchReading(b *testing.B, r *replica, metric string) {
	var s series.Samples
	var values []float64
	var figures []series.Figure
	level := newLevel(2880)
	day, hour := model.Span{From: origin, To: origin + model.Day}, model.Span{From: origin + 9*model.Hour, To: origin + 10*model.Hour}
	run := func(name string, ids []model.SourceID, span model.Span, read func(*store.Reader, int) error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				reader, err := r.Read(ids, span)
				s.Reset(metric)
				for i := 0; i < len(ids) && err == nil; i++ {
					err = read(reader, i)
				}
				must(b, err)
				reader.Close()
			}
		})
	}
	lanes := func(read func(lane int) error) func(*store.Reader, int) error {
		return func(reader *store.Reader, i int) error {
			err := reader.Samples(&s, i, reader.Span(), nil)
			for lane := 0; lane < len(s.Lanes) && err == nil; lane++ {
				err = read(lane)
			}
			return err
		}
	}
	samples := lanes(func(lane int) (err error) {
		values, err = s.Values(values[:0], lane, series.Stretch{To: len(s.Times)})
		return err
	})
	all := r.Sources()
	run("one-hour", all[5:6], hour, samples)
	run("one-whole-hour", all[5:6], hour, func(reader *store.Reader, i int) error { _, err := reader.Runs(i, hour); return err })
	run("samples", all, day, samples)
	run("figures", all, day, lanes(func(lane int) (err error) { figures, err = s.Figures(figures[:0], lane, series.Sum); return err }))
	classes := make([]int32, len(all))
	run("levels", all, day, func(reader *store.Reader, i int) (err error) {
		if i == 0 {
			_, err = reader.Levels(&s, 0, classes, day, 30_000, 60_000, func(_, _ int32) *series.Level { return level })
		}
		return err
	})
}
