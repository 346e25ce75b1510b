package dayfile

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

var (
	machines     = flag.Int("machines", 4000, "the size of the benchmarks' federation")
	wholeDay     = model.Span{From: someDay, To: someDay + model.Day}
	benchMetrics = append(slices.Clone(sim.Metrics), sim.RelayedJobs, sim.Utilisation)
)

func perUnit(b *testing.B, units int, name string) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*units), name)
}

func benchmarkWrite(b *testing.B, cohorts []cohort, readings int) {
	var size int64
	b.ReportAllocs()
	for b.Loop() {
		size = writeTo(b, io.Discard, someDay, cohorts)
	}
	perUnit(b, readings, "ns/reading")
	b.ReportMetric(float64(size)/float64(readings), "bytes/reading")
}

func BenchmarkWrite(b *testing.B) {
	for _, metric := range benchMetrics {
		b.Run(string(metric), func(b *testing.B) {
			cohorts, readings := simulated(b, *machines, wholeDay, metric)
			benchmarkWrite(b, cohorts, readings)
		})
	}
	scrapedCounters(b, benchmarkWrite)
}

// scrapedCounters is a day of counters as a relay stores them: every reading has a time of its own.
func scrapedCounters(b *testing.B, run func(*testing.B, []cohort, int)) {
	b.Run("counters", func(b *testing.B) {
		r, readings := rand.New(rand.NewPCG(1, 2)), 0
		var first cohort
		for id := range model.SourceID(200) {
			first.add(id, inDay(scraped(r, id, 5000, 15_000, 40, someDay, 5760, 3000), someDay))
		}
		var cohorts []cohort
		for metric, rate := range []int64{0, 3, 1500, 100_000, 1 << 30} {
			c := first.twin(r, uint32(metric))
			for _, facts := range c.facts {
				count := r.Int64N(1+rate) << 16
				for _, f := range facts {
					for i := range f.Values {
						count, readings = count+rate-r.Int64N(1+rate/2), readings+1
						f.Values[i] = float64(count)
					}
				}
			}
			cohorts = append(cohorts, c)
		}
		run(b, cohorts, readings)
	})
}

// smallParts are what a flush writes of live readings, and of one machine that is late.
func smallParts(b *testing.B, run func(*testing.B, []cohort, int)) {
	for _, minutes := range []int64{1, 10, 60} {
		b.Run(fmt.Sprint(minutes, "m"), func(b *testing.B) {
			const from = someDay + 13*model.Hour + 25*sim.Minute
			cohorts, readings := simulated(b, 1000, model.Span{From: from, To: from + minutes*sim.Minute}, sim.Metrics...)
			run(b, cohorts, readings)
		})
	}
	b.Run("late", func(b *testing.B) {
		all, _ := simulated(b, 3, wholeDay, sim.Metrics...)
		cohorts, readings := slices.DeleteFunc(all, func(c cohort) bool { return c.ids[0].Machine() > 0 }), 0
		for _, c := range cohorts {
			readings += len(facttest.Readings(c.facts[0], model.Always))
		}
		run(b, cohorts, readings)
	})
}

func BenchmarkWriteSmall(b *testing.B) { smallParts(b, benchmarkWrite) }

// weigh reports the bytes that each sort of record takes for a reading.
func weigh(b *testing.B, cohorts []cohort, readings int) {
	var part []byte
	for b.Loop() {
		part = written(b, someDay, cohorts...)
	}
	sizes := map[string]int64{"all": int64(len(part))}
	must(b, eachGroup(part, someDay, func(g *Group) error {
		h, err := g.Head()
		must(b, err)
		sizes["heads"] += g.entry.head.size
		begins := []Record{HoursRecord, PresenceRecord, TotalsRecord, ChainsRecord, levelRecords, h.figures, h.readings, h.jitter, h.numbers, h.records}
		for i, name := range []string{"hours", "presence", "totals", "chains", "totals", "figures", "readings", "jitter", "numbers"} {
			if g.entry.Kind != Loose {
				sizes[name] += g.endOf(begins[i+1]-1) - g.endOf(begins[i]-1)
			}
		}
		return nil
	}))
	for name, size := range sizes {
		b.ReportMetric(float64(size)/float64(readings), name)
	}
}

func BenchmarkBytes(b *testing.B) {
	for _, metric := range benchMetrics {
		b.Run(string(metric), func(b *testing.B) {
			cohorts, readings := simulated(b, *machines, wholeDay, metric)
			weigh(b, cohorts, readings)
		})
	}
	b.Run("five", func(b *testing.B) {
		cohorts, readings := simulated(b, *machines, wholeDay, sim.Metrics...)
		weigh(b, cohorts, readings)
	})
	scrapedCounters(b, weigh)
	smallParts(b, weigh)
}

// countedFile counts its reads.
type countedFile struct {
	io.ReaderAt
	reads, bytes int
}

func (f *countedFile) ReadAt(b []byte, at int64) (int, error) {
	f.reads, f.bytes = f.reads+1, f.bytes+len(b)
	return f.ReaderAt.ReadAt(b, at)
}

// uses returns the ways in which questions read a group with totals and slots of up to 30 s.
func uses() map[string]func(*Group) error {
	var (
		hours      [dayHours]Hour
		areas      [dayHours]exact.Sum
		slots      [dayHours]int
		levels     vector.Sums
		runs, none []model.Fact
	)
	for i := range slots {
		slots[i] = 120*i + 47
	}
	levels.Reset(make([]float64, 2880))
	facts := func(g *Group, lane int, span model.Span) (err error) {
		runs, none, err = g.Facts(runs[:0], none[:0], lane, span)
		return err
	}
	return map[string]func(*Group) error{
		"head":     func(g *Group) error { _, err := g.Head(); return err },
		"hours":    func(g *Group) error { return g.Hours(&hours) },
		"presence": func(g *Group) error { _, err := g.Presence(); return err },
		"slots":    func(g *Group) error { _, _, _, err := g.ChainSlots(); return err },
		"chains":   func(g *Group) error { return g.Chains(func(int, []model.Chain) {}) },
		"areas":    func(g *Group) error { return g.AreasBefore(areas[:], slots[:]) },
		"levels": func(g *Group) error {
			clear(levels.Units)
			levels.Reset(levels.Units)
			return g.AddLevels(&levels, 0)
		},
		"one-hour": func(g *Group) error {
			return facts(g, 0, model.Span{From: someDay + 9*model.Hour, To: someDay + 10*model.Hour})
		},
		"one-day": func(g *Group) error { return facts(g, 0, model.Always) },
		"all-lanes": func(g *Group) (err error) {
			for lane := 0; lane < g.Entry().Lanes() && err == nil; lane++ {
				err = facts(g, lane, model.Always)
			}
			return err
		},
	}
}

func BenchmarkRead(b *testing.B) {
	for _, metric := range benchMetrics {
		b.Run(string(metric), func(b *testing.B) {
			cohorts, _ := simulated(b, *machines, wholeDay, metric)
			file, err := os.Create(filepath.Join(b.TempDir(), "part"))
			must(b, err)
			defer file.Close()
			counted := &countedFile{ReaderAt: file}
			f, err := Open(counted, writeTo(b, file, someDay, cohorts), someDay)
			must(b, err)
			entries, err := f.Contents(0)
			must(b, err)
			entries = slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return !e.HasTotals })
			for _, name := range slices.Sorted(maps.Keys(uses())) {
				b.Run(name, func(b *testing.B) {
					var g Group
					use := uses()[name]
					counted.reads, counted.bytes = 0, 0
					for b.Loop() {
						for i := range entries {
							g.Open(f, &entries[i])
							must(b, use(&g))
						}
					}
					perUnit(b, len(entries), "ns/group")
					b.ReportMetric(float64(counted.reads)/float64(b.N*len(entries)), "reads/group")
					b.ReportMetric(float64(counted.bytes)/float64(b.N*len(entries)), "bytes/group")
				})
			}
		})
	}
}

func BenchmarkAudit(b *testing.B) {
	for _, metric := range benchMetrics {
		b.Run(string(metric), func(b *testing.B) {
			cohorts, readings := simulated(b, *machines/4, wholeDay, metric)
			part := written(b, someDay, cohorts...)
			for b.Loop() {
				must(b, eachGroup(part, someDay, func(g *Group) error { return g.Audit() }))
			}
			perUnit(b, readings, "ns/reading")
		})
	}
}

// BenchmarkContents reports the heap that the contents of many open parts keep.
func BenchmarkContents(b *testing.B) {
	cohorts, _ := simulated(b, *machines/4, wholeDay, sim.Metrics...)
	part := bytes.NewReader(written(b, someDay, cohorts...))
	live := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	var files []*File
	before, groups := live(), 0
	for b.Loop() {
		f, err := Open(part, part.Size(), someDay)
		must(b, err)
		for _, metric := range f.Metrics() {
			entries, err := f.Contents(metric)
			must(b, err)
			groups += len(entries)
		}
		files = append(files, f)
	}
	perUnit(b, groups/b.N, "ns/group")
	b.ReportMetric((live()-before)/float64(groups), "bytes/group")
	runtime.KeepAlive(files)
	runtime.KeepAlive(cohorts)
}
