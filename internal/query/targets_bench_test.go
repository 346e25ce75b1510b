package query

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// The first two benchmarks keep the same figures twice: as series of jobs, and as streams of load.

var benchHold = flag.Int64("hold", 1, "periods in a hold, in the benchmarks on series")

// fill has the stores take each day's facts of each machine, unless they have files.
func (c *testCluster) fill(facts func(m *catalog.Machine, day int64) []model.Fact) {
	var loading errgroup.Group
	loading.SetLimit(runtime.GOMAXPROCS(0))
	for shard, slices := range c.latest().ShardSlices() {
		loading.Go(func() (err error) {
			files, _ := c.stores[shard].Usage()
			for day := start; files == 0 && err == nil && day < start+*benchDays*model.Day; day += model.Day {
				for _, slice := range slices {
					for _, m := range slice.Machines {
						c.stores[shard].Apply(facts(m, day))
					}
				}
				err = c.stores[shard].Flush()
			}
			return err
		})
	}
	must(c.t, loading.Wait())
}

// compare times some questions on each metric.
func (c *testCluster) compare(b *testing.B, by []string, site string, metrics ...string) {
	const odd, week = 1_234_567, 7 * model.Day
	match := `{site="` + site + `"}`
	for _, bench := range []struct {
		name           string
		offset, length int64
		wire.Query
	}{
		{"week", 0, week, wire.Query{Step: wire.Hour, By: by}},
		{"offset", odd, week, wire.Query{Step: wire.Hour, By: by}},
		{"all-sites", 0, week, wire.Query{Step: wire.Hour, By: by[:len(by)-1]}},
		{"daily", 0, week, wire.Query{Step: wire.Day, By: by}},
		{"peak", 0, week, wire.Query{Step: wire.Hour, By: by, Then: "max"}},
		{"over-avg", 0, week, wire.Query{Step: wire.Hour, By: by, Over: "avg"}},
		{"over-max", 0, week, wire.Query{Step: wire.Hour, By: by, Over: "max"}},
		{"over-offset", odd, week, wire.Query{Step: wire.Hour, By: by, Over: "avg"}},
		{"panel", odd, model.Day, wire.Query{Step: 83 * wire.Second, By: by, Match: match}},
		{"over-panel", odd, model.Day, wire.Query{Step: 83 * wire.Second, By: by, Match: match, Over: "avg"}},
	} {
		for _, metric := range metrics {
			b.Run(bench.name+"/"+metric, func(b *testing.B) {
				r := Request{Query: bench.Query}
				r.Metric, r.To = metric, start+*benchDays*model.Day-model.Hour-bench.offset
				r.From = r.To - bench.length
				ask := func() {
					result, err := c.nodes[0].Query(b.Context(), r, Binary)
					must(b, err)
					defer result.Close()
					bytes, err := result.WriteTo(io.Discard)
					must(b, err)
					b.ReportMetric(float64(bytes)/1e6, "MB")
				}
				ask()
				began := processorTime()
				for b.Loop() {
					ask()
				}
				b.ReportMetric((processorTime()-began).Seconds()*1000/float64(b.N), "cpu-ms")
			})
		}
	}
}

// BenchmarkLoneSeries has one series on each simulated machine.
func BenchmarkLoneSeries(b *testing.B) {
	c := newClusterOn(b, 3, vfs.OS, fmt.Sprint(cmp.Or(*benchDir, b.TempDir()), "/lone-", *benchMachines, "-", *benchDays))
	stream := sim.Stream{Metric: "running_jobs", Start: start}
	f, err := sim.New(sim.Config{Seed: 1, Machines: *benchMachines, Streams: []sim.Stream{stream}})
	must(b, err)
	var machines []wire.Machine
	for _, m := range f.AllMachines {
		src, _ := m.Source(stream)
		lo, hi := src.Limits()
		declared := held(m.Name, m.Site.Name, sim.Period, *benchHold, lo, hi)
		declared.Start, declared.Streams[slurm] = &src.Start, targetStream(sim.Period, *benchHold, wire.Rule{Min: &lo, Max: &hi, MaxSeries: 1}, nil)
		machines = append(machines, declared)
	}
	c.declare(machines...)
	only, err := scrape.New(job(0))
	must(b, err)
	c.fill(func(m *catalog.Machine, day int64) (facts []model.Fact) {
		var batch sim.Batch
		src, _ := f.Machine(m.Name).Source(stream)
		batch.Add(src, day/sim.Period, (day+model.Day)/sim.Period)
		plain := c.source(m.Name)
		target, _ := c.latest().Source(m.Name, slurm)
		for _, r := range batch.Runs {
			run := model.Fact{
				Source: plain.ID, Period: sim.Period, Step: sim.Period, Epoch: cmp.Or(r.Epoch, plain.Start),
				Seq: r.Seq, Time: sim.ReadingTime(&r, 0), Times: r.Times, Values: r.Values,
			}
			facts = append(facts, run)
			for values := range slices.Chunk(r.Values, 1) {
				run.Scrapes = append(run.Scrapes, scrape.Scrape{List: only.List, Values: values})
			}
			run.Source, run.Values = target.ID, scrape.Digests(run.Scrapes)
			facts = append(facts, run)
		}
		return facts
	})
	c.compare(b, []string{"site"}, "site000", "jobs", "load")
}

// BenchmarkAccounts has 300 targets with 60 accounts each, of which about 12 run jobs at a time. One scrape in 500 and one
// hour in 100 are lost.
func BenchmarkAccounts(b *testing.B) {
	const sites, accounts = 300, 60
	c := newClusterOn(b, 3, vfs.OS, fmt.Sprint(cmp.Or(*benchDir, b.TempDir()), "/accounts-", *benchDays))
	var machines []wire.Machine
	var series [accounts]scrape.Series
	running, numbers := map[string]*[accounts]int{}, map[string]*[accounts]int64{}
	for i := range sites {
		site := fmt.Sprint("site", i)
		running[site], numbers[site] = new([accounts]int), new([accounts]int64)
		machines = append(machines, wire.Machine{Name: site, Site: site, Start: new(start), Streams: map[string]wire.Stream{
			slurm: targetStream(minute, *benchHold, wire.Rule{Min: new(0.0), TotalMax: new(50_000.0)}, nil),
		}})
		for a := range accounts {
			twin := held(fmt.Sprint(a, ".", site), site, minute, *benchHold, 0, 50_000)
			twin.Labels, series[a] = map[string]string{"account": fmt.Sprint(a)}, job(0, "account", fmt.Sprint(a)).Series
			machines = append(machines, twin)
		}
	}
	c.declare(machines...)
	c.fill(func(m *catalog.Machine, day int64) (facts []model.Fact) {
		if m.Name != m.Site {
			return nil
		}
		target, _ := c.latest().Source(m.Name, slurm)
		var twins [accounts]model.SourceID
		for a := range twins {
			twins[a] = c.source(fmt.Sprint(a, ".", m.Site)).ID
		}
		var builder scrape.Builder
		rng, jobs, cut := rand.New(rand.NewPCG(uint64(m.ID), uint64(day))), running[m.Site], false
		for at := day; at < day+model.Day; at += minute {
			if at%model.Hour == 0 {
				cut = rng.IntN(100) == 0
			}
			var samples []scrape.Sample
			before, run := len(facts), model.Fact{Period: minute, Step: minute, Epoch: start, Time: at}
			for a := range jobs {
				switch {
				case jobs[a] == 0 && rng.IntN(720) > 0 || jobs[a] > 0 && rng.IntN(180) == 0:
					jobs[a] = 0
					continue
				case jobs[a] == 0:
					jobs[a] = 1 + rng.IntN(400)
				}
				jobs[a], numbers[m.Site][a] = max(jobs[a]+rng.IntN(5)-2, 1), numbers[m.Site][a]+1
				run.Source, run.Seq, run.Values = twins[a], numbers[m.Site][a], []float64{float64(jobs[a])}
				facts, samples = append(facts, run), append(samples, scrape.Sample{Series: series[a], Value: run.Values[0]})
			}
			whole, _ := builder.Build(samples)
			run.Source, run.Seq, run.Values, run.Scrapes = target.ID, (at-start)/minute+1, []float64{whole.Digest()}, []scrape.Scrape{whole}
			if facts = append(facts, run); cut || rng.IntN(500) == 0 {
				facts = facts[:before]
			}
		}
		return facts
	})
	c.compare(b, []string{"account", "site"}, "site0", "jobs", "load")
}

// BenchmarkWide has the simulator's exporters at 300 sites, with a relay's fine period.
func BenchmarkWide(b *testing.B) {
	c := newClusterOn(b, 3, vfs.OS, fmt.Sprint(cmp.Or(*benchDir, b.TempDir()), "/wide-", *benchMachines, "-", *benchDays))
	f, err := sim.New(sim.Config{Seed: 1, Machines: *benchMachines, Sites: 300, Streams: sim.AllStreams(start)})
	must(b, err)
	wide, err := sim.NewWide(f, 1)
	must(b, err)
	c.declare(wide.Declarations()...)
	targets := map[string][]*sim.Target{}
	for _, t := range wide.Targets {
		targets[t.Name] = append(targets[t.Name], t)
	}
	c.fill(func(m *catalog.Machine, day int64) (facts []model.Fact) {
		own := sim.Wide{Federation: f, Targets: targets[m.Name]}
		_, _ = own.Load(b.Context(), sim.History{From: day, To: day + model.Day, Writers: 1}, func(_ context.Context, w *wire.Write) error {
			for _, r := range w.Runs {
				target, _ := c.latest().Source(m.Name, r.Metric)
				facts = append(facts, model.Fact{
					Source: target.ID, Period: target.Period, Step: target.Period, Epoch: cmp.Or(r.Epoch, target.Start), Seq: r.Seq,
					Time: sim.ReadingTime(&r, 0), Times: r.Times, Values: scrape.Digests(r.Scrapes), Scrapes: r.Scrapes,
				})
			}
			return nil
		})
		return facts
	})
	c.compare(b, []string{"account", "site"}, "site000", sim.AccountJobs)
	c.compare(b, []string{"site"}, "site000", sim.NodeLoad)
}
