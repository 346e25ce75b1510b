package store_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

var (
	yearsDir  = flag.String("dir", "", "keeps the shard of BenchmarkYears between runs; a day takes 3.4 MB")
	yearsDays = flag.Int64("days", 183, "the days that BenchmarkYears keeps")
)

// shardMachines is a 48th of a node's share of the headline.
const shardMachines = 417

// simulatedDay returns a day of all metrics: the facts that arrive, and those that are lost.
func simulatedDay(f *sim.Federation, day int64) (facts, lost []model.Fact) {
	first := (origin + day*model.Day) / sim.Period
	for metric, stream := range f.Streams {
		for i, m := range f.AllMachines {
			src, exists := m.Source(stream)
			if !exists {
				continue
			}
			for _, s := range src.AppendSpans(nil, first, first+model.Day/sim.Period) {
				run := model.Fact{Source: model.NewSourceID(uint32(metric), uint32(i)), Period: sim.Period, Step: sim.Period,
					Epoch: s.Epoch, Seq: s.Seq, Time: src.Time(s.Slot), Values: src.AppendValues(nil, s.Slot, s.N)}
				for slot := s.Slot; m.Jitters && slot < s.End(); slot++ {
					run.Times = append(run.Times, src.Time(slot))
				}
				if s.Lost {
					lost = append(lost, run)
				} else {
					facts = append(facts, run)
				}
			}
		}
	}
	return facts, lost
}

func openYears(b *testing.B, dir string) *replica {
	o := store.Options{Format: func() int { return store.NewestFormat }}
	o.SealBefore = func() int64 { return origin + (*yearsDays-92)*model.Day }
	s, err := store.Open(unsynced{vfs.OS}, dir, o)
	must(b, err)
	return &replica{Shard: s, t: b}
}

// fillYears adds the days that a shard lacks, each as one part.
func fillYears(b *testing.B, f *sim.Federation, dir string) {
	r := openYears(b, dir)
	defer r.Close()
	for day, _ := r.Usage(); int64(day) < *yearsDays; day++ {
		facts, _ := simulatedDay(f, int64(day))
		r.Apply(facts)
		must(b, r.Flush())
	}
	must(b, r.doChores())
}

// linked returns a copy of a shard's folder. Its files are never changed in place.
func linked(b *testing.B, dir string) string {
	other, err := os.MkdirTemp(filepath.Dir(dir), "copy")
	must(b, err)
	b.Cleanup(func() { must(b, os.RemoveAll(other)) })
	names, err := vfs.OS.List(dir)
	for _, name := range names {
		err = errors.Join(err, os.Link(filepath.Join(dir, name), filepath.Join(other, name)))
	}
	must(b, err)
	return other
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkYears reports what one shard of the headline costs with a long history. Times are the processor's. Use -benchtime 1x.
func BenchmarkYears(b *testing.B) {
	f, err := sim.New(sim.Config{Seed: 3, Machines: shardMachines, Streams: sim.AllStreams(origin)})
	must(b, err)
	dir := filepath.Join(cmp.Or(*yearsDir, b.TempDir()), fmt.Sprint(*yearsDays))
	fillYears(b, f, dir)
	dir, peer := linked(b, dir), openYears(b, linked(b, dir))
	defer peer.Close()
	measure := func(name string, do func()) {
		runtime.GC()
		before := processorTime(b)
		do()
		b.ReportMetric((processorTime(b)-before).Seconds()*1000, name+"-ms")
	}
	var r *replica
	without := liveHeap()
	measure("start", func() { r = openYears(b, dir) })
	defer r.Close()
	b.ReportMetric((liveHeap()-without)/1e6, "heap-MB")

	measure("holes", func() {
		for ids := range slices.Chunk(r.Sources(), 128) {
			reader, err := r.Read(ids, model.Always)
			must(b, err)
			reader.Close()
		}
	})

	// The replica has missed an hour, and then taken a live reading of each source.
	today, _ := simulatedDay(f, *yearsDays)
	back := origin + *yearsDays*model.Day + model.Hour
	within := func(span model.Span) (facts []model.Fact) {
		for _, run := range today {
			if part, ok := run.Within(span); ok {
				facts = append(facts, part)
			}
		}
		return facts
	}
	peer.Apply(within(model.Span{To: back + sim.Period}))
	r.Apply(within(model.Span{From: back, To: back + sim.Period}))
	measure("pull", func() { b.ReportMetric(float64(r.pull(peer))/1e6, "pull-MB") })

	_, lost := simulatedDay(f, *yearsDays/3)
	measure("late", func() {
		for some := range slices.Chunk(lost[:1000], 1) {
			_, err := r.Check(&some[0])
			must(b, err)
			r.Apply(some)
		}
	})
	measure("expiry", func() { must(b, r.Expire(origin+model.Day, nil)) })
}
