package query

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"math"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

var (
	benchMachines  = flag.Int("machines", 2000, "machines in the benchmarks' federation")
	benchDays      = flag.Int64("days", 8, "days of history for the benchmarks")
	benchMetric    = flag.String("metric", "running_jobs", "the simulated metric of the benchmarks")
	benchUnrounded = flag.Bool("unrounded", false, "scale the values, so that they are no short decimals; needs a -dir of its own")
	benchDir       = flag.String("dir", "", "where the benchmarks keep their history between runs")
)

// simulated returns three services over files that hold a simulated history.
func simulated(b *testing.B) *testCluster {
	dir := fmt.Sprint(cmp.Or(*benchDir, b.TempDir()), "/", *benchMetric, "-", *benchMachines, "-", *benchDays)
	c, stream := newClusterOn(b, 3, vfs.OS, dir), sim.Stream{Metric: sim.Metric(*benchMetric), Start: start}
	f, err := sim.New(sim.Config{Seed: 1, Machines: *benchMachines, Streams: []sim.Stream{stream}})
	must(b, err)
	var machines []wire.Machine
	for _, m := range f.AllMachines {
		src, _ := m.Source(stream)
		lo, hi := src.Limits()
		declared := held(m.Name, m.Site.Name, sim.Period, 1, lo, hi)
		declared.Start, declared.Labels = &src.Start, map[string]string{"os": m.Label("os"), "region": m.Label("region")}
		machines = append(machines, declared)
	}
	c.declare(machines...)
	var loading errgroup.Group
	loading.SetLimit(runtime.GOMAXPROCS(0))
	for shard, slices := range c.latest().ShardSlices() {
		loading.Go(func() error {
			if files, _ := c.stores[shard].Usage(); files > 0 {
				return nil
			}
			var batch sim.Batch
			for day := start; day < start+*benchDays*model.Day; day += model.Day {
				for _, slice := range slices {
					for _, s := range slice.Sources(1) {
						src, _ := f.Machine(s.Machine.Name).Source(stream)
						batch.Reset()
						batch.Add(src, day/sim.Period, (day+model.Day)/sim.Period)
						for _, r := range batch.Runs {
							for i := 0; i < len(r.Values) && *benchUnrounded; i++ {
								r.Values[i] *= 3 / math.Pi
							}
							c.stores[shard].Apply([]model.Fact{{
								Source: s.ID, Period: s.Period, Step: s.Period, Epoch: cmp.Or(r.Epoch, s.Start),
								Seq: r.Seq, Time: sim.ReadingTime(&r, 0), Times: r.Times, Values: r.Values,
							}})
						}
					}
				}
				if err := c.stores[shard].Flush(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	must(b, loading.Wait())
	return c
}

// reconnect gives some sources one reading at about a time, after a gap in all the slots since their last.
func (c *testCluster) reconnect(match string, at int64) {
	matchers, err := catalog.ParseMatchers(match)
	must(c.t, err)
	for _, selected := range c.latest().Select("load", matchers) {
		shard := c.stores[selected.Slice.Shard]
		for i, s := range selected.Sources {
			reader, err := shard.Read([]model.SourceID{s.ID}, model.Span{From: start, To: at})
			must(c.t, err)
			if tail, t := reader.Timeline(0).Tail(), at-int64(i%3)*s.Period; tail.Epoch != model.NoEpoch && tail.From < t {
				shard.Apply([]model.Fact{{
					Source: s.ID, Period: s.Period, Step: s.Period, Epoch: tail.Epoch,
					Seq: tail.Before + (t-tail.From)/s.Period + 1, Time: t, Values: []float64{0},
				}})
			}
			reader.Close()
		}
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkQuestions reports the processor time of each kind of question, beside the estimate by
// which it is scheduled. Run it with, say, -args -machines 40000 -dir DIR.
func BenchmarkQuestions(b *testing.B) {
	c, end := simulated(b), start+*benchDays*model.Day-model.Hour
	c.reconnect(`{site="site001"}`, end+3*model.Hour-minute)
	const odd, week = 1_234_567, 7 * model.Day
	site, all := []string{"site"}, *benchDays*model.Day-3*model.Hour
	for _, bench := range []struct {
		name           string
		offset, length int64
		wire.Query
	}{
		{"week/summary", 0, week, wire.Query{Step: wire.Hour, By: site, Detail: wire.DetailSummary}},
		{"week/reports", 0, week, wire.Query{Step: wire.Hour, By: site}},
		{"week/offset", odd, week, wire.Query{Step: wire.Hour, By: site}},
		{"week/offset-max", odd, week, wire.Query{Step: wire.Hour, By: site, Over: "max", Across: "max"}},
		{"week/offset-last", odd, week, wire.Query{Step: wire.Hour, By: site, Over: "last"}},
		{"week/offset-count", odd, week, wire.Query{Step: wire.Hour, By: site, Over: "count"}},
		{"week/offset-now", odd, week, wire.Query{Step: wire.Hour, By: site}},
		{"week/offset-max-now", odd, week, wire.Query{Step: wire.Hour, By: site, Over: "max", Across: "max"}},
		{"week/by-label", 0, week, wire.Query{Step: wire.Hour, By: []string{"os"}}},
		{"week/held", 0, week, wire.Query{By: []string{"machine"}, Over: "count", Detail: wire.DetailSummary}},
		{"week/holes", 0, week, wire.Query{Detail: wire.DetailHoles}},
		{"site/5m", 0, model.Day, wire.Query{Match: `{site="site000"}`, Step: 5 * wire.Minute}},
		{"site/83s", odd, model.Day, wire.Query{Match: `{site="site000"}`, Step: 83 * wire.Second}},
		{"site/83s-max", odd, model.Day, wire.Query{Match: `{site="site000"}`, Step: 83 * wire.Second, Over: "max"}},
		{"site/83s-last", odd, model.Day, wire.Query{Match: `{site="site000"}`, Step: 83 * wire.Second, Over: "last"}},
		{"site/307s", odd, model.Day, wire.Query{Match: `{site="site000"}`, Step: 307 * wire.Second}},
		{"site/hour", odd, model.Hour, wire.Query{Match: `{site="site000"}`, Step: 31 * wire.Second}},
		{"site/week", odd, week, wire.Query{Match: `{site="site000"}`, Step: 1201 * wire.Second}},
		{"site/silent", -5 * model.Hour, 4 * model.Hour, wire.Query{Match: `{site="site000"}`, Step: 31 * wire.Second}},
		{"site/returned", -3 * model.Hour, 3 * model.Hour, wire.Query{Match: `{site="site001"}`, Step: 31 * wire.Second}},
		{"machine/day", odd, model.Day, wire.Query{Match: `{machine="n0001.site000"}`, Step: 83 * wire.Second}},
		{"all/days", 0, all + 2*model.Hour, wire.Query{Step: wire.Day, By: []string{"os"}}},
		{"all/odd", odd, all, wire.Query{Step: wire.Duration(all/70/2000*2000 + 1000), By: site}},
		{"level/week/summary", odd, week, wire.Query{Then: "avg", Step: wire.Hour, By: site, Detail: wire.DetailSummary}},
		{"level/week/hour", 0, week, wire.Query{Then: "avg", Step: wire.Hour, By: site}},
		{"level/week/offset", odd, week, wire.Query{Then: "avg", Step: wire.Hour, By: site}},
		{"level/week/max", odd, week, wire.Query{Then: "max", Step: wire.Hour, By: site}},
		{"level/week/p95", odd, week, wire.Query{Then: "p95", Step: wire.Hour, By: site}},
		{"level/week/max-by-region", odd, week, wire.Query{Then: "max", Step: wire.Hour, By: []string{"region"}}},
		{"level/week/by-label", odd, week, wire.Query{Then: "avg", Step: wire.Hour, By: []string{"os"}}},
		{"level/week/label-max", odd, week, wire.Query{Then: "max", Step: wire.Hour, Match: `{os="rocky8"}`}},
		{"level/site/83s", odd, model.Day, wire.Query{Then: "avg", Match: `{site="site000"}`, Step: 83 * wire.Second}},
		{"level/site/83s-max", odd, model.Day, wire.Query{Then: "max", Match: `{site="site000"}`, Step: 83 * wire.Second}},
		{"level/site/83s-by-label", odd, model.Day, wire.Query{Then: "avg", Match: `{site="site000"}`, Step: 83 * wire.Second, By: []string{"os"}}},
		{"level/site/83s-across-avg", odd, model.Day, wire.Query{Then: "avg", Across: "avg", Match: `{site="site000"}`, Step: 83 * wire.Second}},
		{"level/site/week", odd, week, wire.Query{Then: "avg", Match: `{site="site000"}`, Step: 1201 * wire.Second}},
		{"level/machine/day", odd, model.Day, wire.Query{Then: "avg", Match: `{machine="n0001.site000"}`, Step: 83 * wire.Second}},
		{"level/all/odd", odd, all, wire.Query{Then: "avg", Step: wire.Duration(all/70/2000*2000 + 1000), By: site}},
		{"level/all/max", odd, all, wire.Query{Then: "max", Step: wire.Duration(all/70/2000*2000 + 1000), By: site}},
	} {
		b.Run(bench.name, func(b *testing.B) {
			r := Request{Query: bench.Query}
			if r.Then == "" {
				r.Over = cmp.Or(r.Over, "avg")
			}
			r.Metric, r.From, r.To = "load", end-bench.offset-bench.length, end-bench.offset
			var bytes, asked int64
			ask := func() {
				// A question at an odd offset is a new one each time: a dashboard that ends now, asked
				// four times a second, or else one in another slot.
				if shift := int64(-210_011); bench.offset == odd {
					if strings.HasSuffix(bench.name, "-now") {
						shift = 250
					}
					asked++
					r.To = end - odd + asked*shift%model.Hour
					r.From = r.To - bench.length
				}
				result, err := c.nodes[0].Query(b.Context(), r, JSON)
				must(b, err)
				defer result.Close()
				bytes, err = result.WriteTo(io.Discard)
				must(b, err)
			}
			began := processorTime()
			ask()
			first := processorTime() - began
			began = processorTime()
			for b.Loop() {
				ask()
			}
			q, _ := r.question()
			sources := c.nodes[0].answer(b, Request{Query: wire.Query{Metric: "load", Match: r.Match, From: r.From, To: r.From + 1, Detail: wire.DetailSummary}}, Binary).SourceCount
			b.ReportMetric((processorTime()-began).Seconds()*1000/float64(b.N), "cpu-ms")
			b.ReportMetric(first.Seconds()*1000, "first-cpu-ms")
			b.ReportMetric(q.Cost(c.source("n0001.site000").Stream).Seconds()*1000*float64(sources), "estimate-ms")
			b.ReportMetric(float64(bytes)/1e6, "MB")
		})
	}
}

// BenchmarkReadings streams a day of one machine, and of the largest site.
func BenchmarkReadings(b *testing.B) {
	c, from := simulated(b), start+model.Day+5*model.Hour
	for name, match := range map[string]string{"machine": `{machine="n0001.site000"}`, "site": `{site="site000"}`} {
		for format, encoding := range map[Format]string{JSON: "json", Binary: "binary"} {
			b.Run(name+"/"+encoding, func(b *testing.B) {
				s := wire.Selection{Metric: "load", Match: match, From: from, To: from + model.Day}
				for b.Loop() {
					must(b, c.nodes[0].WriteReadings(b.Context(), "", s, format, io.Discard))
				}
			})
		}
	}
}
