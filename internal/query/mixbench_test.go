package query

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

var (
	mixQuestions = flag.Int("questions", 2000, "questions of the mix that BenchmarkMix draws")
	mixSettling  = flag.Int("settling", 2000, "questions that BenchmarkMix asks before it measures")
	mixOnly      = flag.String("only", "", "the one simulated metric of BenchmarkMix, in place of the usual five")
	mixKind      = flag.String("mix", "levels", "the mix of BenchmarkMix: levels or over")
	mixLate      = flag.Bool("late", false, "give each day of BenchmarkMix a second part, with one run in 50")
	mixFormat    = flag.Int64("format", 3, "the format of BenchmarkMix's files; needs a -dir of its own")
	mixUnflushed = flag.Int64("unflushed", 10, "the minutes that BenchmarkMix has in no file; needs a -dir of its own")
	mixOtherDays = flag.Int64("other-days", 8, "the days that BenchmarkMix has of all metrics but the first; needs a -dir of its own")
	mixProfiles  = flag.String("profiles", "", "a folder for a processor profile of each part of BenchmarkMix")
)

// headline is the simulated federation of the headline run, on six nodes that share their stores.
type headline struct {
	*testCluster
	*sim.Federation
	now   int64
	ticks int // how many times a machine has sent its live readings
}

// newHeadline has -days of running_jobs and -other-days of the other metrics. Today is in a few parts, its last
// minutes are in no file yet, and one site in ten has been silent for two hours.
func newHeadline(b *testing.B) *headline {
	dir := fmt.Sprint(cmp.Or(*benchDir, b.TempDir()), "/mix-", *mixOnly, *benchMachines, "-", *benchDays)
	h := &headline{testCluster: newClusterOn(b, 6, vfs.OS, dir)}
	h.format.Store(*mixFormat)
	h.now = start + *benchDays*model.Day - 5*model.Hour + 1_234_567
	streams := sim.AllStreams(max(start, h.now-*mixOtherDays*model.Day))
	streams[0].Start = start
	if *mixOnly != "" {
		streams = []sim.Stream{{Metric: sim.Metric(*mixOnly), Start: start}}
	}
	var err error
	h.Federation, err = sim.New(sim.Config{Seed: 1, Machines: *benchMachines, Streams: streams})
	must(b, err)
	var machines []wire.Machine
	for _, m := range h.AllMachines {
		machines = append(machines, h.Declaration(m))
	}
	h.declare(machines...)
	var loading errgroup.Group
	loading.SetLimit(runtime.GOMAXPROCS(0))
	for shard, slices := range h.latest().ShardSlices() {
		loading.Go(func() error {
			files, _ := h.stores[shard].Usage()
			flushed := h.now - *mixUnflushed*minute
			for part := (model.Span{To: start}); part.To < flushed && files == 0; {
				part = model.Span{From: part.To, To: part.To + model.Day}
				if part.To > flushed {
					part.To = min(flushed, part.From+max((flushed-part.From)*3/4, model.Hour))
				}
				late := h.feed(slices, part)
				err := h.stores[shard].Flush()
				h.stores[shard].Apply(late)
				if err := cmp.Or(err, h.stores[shard].Flush()); err != nil {
					return err
				}
			}
			if files > 0 && len(slices) > 0 && !holds(h.stores[shard].Sources(), slices[0]) {
				return fmt.Errorf("the machines in %s are placed otherwise than now: delete it", dir)
			}
			h.stores[shard].Apply(h.feed(slices, model.Span{From: flushed, To: h.now}))
			return nil
		})
	}
	must(b, loading.Wait())
	return h
}

// holds tells whether some sources have one of a slice's first machine.
func holds(sources []model.SourceID, slice *catalog.Slice) bool {
	return slices.ContainsFunc(sources, func(id model.SourceID) bool { return id.Machine() == slice.Machines[0].ID })
}

// feed saves what the machines of some slices send in a span, and returns what is to come late.
func (h *headline) feed(all []*catalog.Slice, span model.Span) (late []model.Fact) {
	var batch sim.Batch
	for _, slice := range all {
		for _, stream := range h.Streams {
			metric, _ := h.latest().MetricID(string(stream.Metric))
			for _, s := range slice.Sources(metric) {
				batch.Reset()
				h.stores[slice.Shard].Apply(slices.DeleteFunc(h.appendFacts(nil, &batch, s, stream, span), func(f model.Fact) bool {
					isLate := *mixLate && f.Seq%50 == 0
					if isLate {
						f.Times, f.Values = slices.Clone(f.Times), slices.Clone(f.Values)
						late = append(late, f)
					}
					return isLate
				}))
			}
		}
	}
	return late
}

// appendFacts appends what a source sends in a span. The facts use the batch's memory.
func (h *headline) appendFacts(
	facts []model.Fact, batch *sim.Batch, s catalog.Source, stream sim.Stream, span model.Span,
) []model.Fact {
	src, _ := h.Machine(s.Machine.Name).Source(stream)
	if src.Site.Index%10 == 9 {
		span.To = min(span.To, h.now-2*model.Hour)
	}
	if !span.Empty() {
		batch.Add(src, span.From/sim.Period, span.To/sim.Period)
	}
	for _, r := range batch.Runs {
		facts = append(facts, model.Fact{
			Source: s.ID, Period: s.Period, Step: s.Period, Epoch: cmp.Or(r.Epoch, s.Start),
			Seq: r.Seq, Time: sim.ReadingTime(&r, 0), Times: r.Times, Values: r.Values,
		})
	}
	return facts
}

// liveWrites returns the next writes of single machines, for so many milliseconds.
func (h *headline) liveWrites(length int64) (writes []func()) {
	const scatter = 7919 // a prime, so that each machine has one turn in each slot
	n := len(h.AllMachines)
	for end := h.ticks + int(length*int64(n)/sim.Period); h.ticks < end; h.ticks++ {
		m, from := h.AllMachines[h.ticks*scatter%n], h.now+int64(h.ticks/n)*sim.Period
		var facts []model.Fact
		for _, stream := range h.Streams {
			if s, ok := h.latest().Source(m.Name, string(stream.Metric)); ok {
				facts = h.appendFacts(facts, new(sim.Batch), s, stream, model.Span{From: from, To: from + sim.Period})
			}
		}
		if len(facts) > 0 {
			shard := h.stores[h.latest().MachineByID(facts[0].Source.Machine()).Shard]
			writes = append(writes, func() { shard.Apply(facts) })
		}
	}
	return writes
}

// askAll asks questions side by side, each at the next node, with some writes between them. It returns
// their processor time in milliseconds.
func (h *headline) askAll(b *testing.B, questions []wire.Query, writes ...func()) float64 {
	var asking errgroup.Group
	asking.SetLimit(runtime.GOMAXPROCS(0))
	began := processorTime()
	for i, q := range questions {
		for _, write := range writes[i*len(writes)/len(questions) : (i+1)*len(writes)/len(questions)] {
			write()
		}
		asking.Go(func() error {
			result, err := h.nodes[i%len(h.nodes)].Query(b.Context(), Request{Query: q, Asker: fmt.Sprint(i)}, JSON)
			if err != nil {
				return fmt.Errorf("%+v: %w", q, err)
			}
			defer result.Close()
			_, err = result.WriteTo(io.Discard)
			return err
		})
	}
	must(b, asking.Wait())
	return (processorTime() - began).Seconds() * 1000
}

// storeTotals has each shard's home store and load its totals. The other nodes have the same folder.
func (h *headline) storeTotals(b *testing.B) {
	var storing, filling sync.WaitGroup
	b.Cleanup(filling.Wait)
	stores := func(shard int) view.Shard { return h.stores[shard] }
	for _, n := range h.nodes {
		n.Now = func() time.Time { return time.UnixMilli(h.now) }
		filling.Go(func() { n.fillWishes(b.Context(), stores) })
		storing.Go(func() {
			for _, shard := range n.shardsAt(0) {
				n.settle(b.Context(), shard, new(settler))
			}
			n.preload(b.Context(), stores, n.shardsAt(0), false)
		})
	}
	storing.Wait()
}

// warmUp reads every page once, stores the totals of all slices, and asks some questions of the mix. It returns the processor time in milliseconds.
func (h *headline) warmUp(b *testing.B) (spent float64) {
	h.storeTotals(b)
	for _, s := range h.Streams {
		for from := s.Start; from < h.now; from += sim.Week {
			spent += h.askAll(b, []wire.Query{{
				Metric: string(s.Metric), From: from, To: min(from+sim.Week, h.now),
				Then: "avg", Detail: wire.DetailSummary,
			}})
		}
	}
	return spent + h.askAll(b, bench.Draw(h.Federation, bench.Mix(*mixKind), 2, h.now, *mixSettling))
}

// BenchmarkMix reports what each class of the headline run's questions costs, with means and
// peaks apart, and what that adds to the mean question. Each question is asked once, so run it with
// -benchtime 1x, and say -args -machines 40000 -days 90 -dir DIR.
func BenchmarkMix(b *testing.B) {
	h := newHeadline(b)
	b.Logf("warming took %.0f ms", h.warmUp(b))
	parts, inClass, mean := map[string][]wire.Query{}, map[string]int{}, 0.0
	for class, q := range bench.DrawClasses(h.Federation, bench.Mix(*mixKind), 1, h.now, *mixQuestions) {
		name := string(class) + "/" + strings.NewReplacer("min", "peak", "max", "peak").Replace(q.Then)
		parts[name] = append(parts[name], q)
		inClass[string(class)]++
	}
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		b.Run(name, func(b *testing.B) {
			// Each class sees all the writes that come while the mix is asked at 1,000 questions a second.
			writes := h.liveWrites(int64(*mixQuestions * len(parts[name]) / inClass[path.Dir(name)]))
			spent := h.profile(b, name, parts[name], writes)
			mean += spent / float64(*mixQuestions)
			b.ReportMetric(spent/float64(len(parts[name])), "cpu-ms")
			b.ReportMetric(spent/float64(*mixQuestions), "ms-of-mix")
		})
	}
	var bytes, derived, patched int64
	for _, n := range h.nodes {
		own, days, patches := n.totals.Stats()
		bytes, derived, patched = bytes+own, derived+days, patched+patches
	}
	b.Logf("the mean question took %.2f ms; running totals took %d MB, with %d days derived and %d patched", mean, bytes>>20, derived, patched)
}

// BenchmarkLabels is BenchmarkMix for the class labels alone. It tells apart the questions that are grouped by machine, those that
// cut slices, and those that take whole sites.
func BenchmarkLabels(b *testing.B) {
	h := newHeadline(b)
	b.Logf("warming took %.0f ms", h.warmUp(b))
	parts, asked, mean := map[string][]wire.Query{}, 0.0, 0.0
	for class, q := range bench.DrawClasses(h.Federation, bench.Mix(*mixKind), 1, h.now, *mixQuestions*100/8) {
		if class != bench.Labels {
			continue
		}
		name := "sites"
		if slices.Contains(q.By, "machine") {
			name = "machines"
		} else if regexp.MustCompile(`os=|gpu|arch|rack`).MatchString(fmt.Sprint(q.Match, q.By)) {
			name = "cut"
		}
		name += "/" + strings.NewReplacer("min", "peak", "max", "peak").Replace(q.Then)
		parts[name], asked = append(parts[name], q), asked+1
	}
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		b.Run(name, func(b *testing.B) {
			spent := h.profile(b, name, parts[name], h.liveWrites(int64(len(parts[name]))))
			mean += spent / asked
			b.ReportMetric(spent/float64(len(parts[name])), "cpu-ms")
			b.ReportMetric(spent/asked, "ms-of-class")
		})
	}
	b.Logf("the mean question took %.2f ms", mean)
}

// profile is askAll, and writes a profile with some name if those are wanted.
func (h *headline) profile(b *testing.B, name string, questions []wire.Query, writes []func()) float64 {
	if *mixProfiles != "" {
		file, err := os.Create(filepath.Join(*mixProfiles, strings.ReplaceAll(name, "/", "-")))
		must(b, err)
		defer file.Close()
		must(b, pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	b.ReportMetric(0, "ns/op")
	return h.askAll(b, questions, writes...)
}
