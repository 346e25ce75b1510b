package store_test

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	benchMachines = 2000
	// ratios is a third of the load, whose values are no short decimals.
	ratios sim.Metric = "ratios"
)

// simulated returns one metric of a simulated federation, a slice of facts for each machine.
func simulated(b *testing.B, metric sim.Metric, days int64) (sources [][]model.Fact, readings int) {
	if metric == ratios {
		sources, readings = simulated(b, sim.LoadAverage, days)
		for _, f := range slices.Concat(sources...) {
			for i := range f.Values {
				f.Values[i] /= 3
			}
		}
		return sources, readings
	}
	stream := sim.Stream{Metric: metric, Start: origin}
	f, err := sim.New(sim.Config{Seed: 7, Machines: benchMachines, Streams: []sim.Stream{stream}})
	must(b, err)
	for i, m := range f.AllMachines {
		src, exists := m.Source(stream)
		if !exists {
			continue
		}
		var facts []model.Fact
		for _, s := range src.AppendSpans(nil, origin/sim.Period, (origin+days*model.Day)/sim.Period) {
			run := model.Fact{Source: model.SourceID(i), Period: sim.Period, Step: sim.Period, Epoch: s.Epoch, Seq: s.Seq, Time: src.Time(s.Slot)}
			for slot := s.Slot; m.Jitters && slot < s.End(); slot++ {
				run.Times = append(run.Times, src.Time(slot))
			}
			if !s.Lost {
				run.Values = src.AppendValues(nil, s.Slot, s.N)
				facts, readings = append(facts, run), readings+run.Len()
			}
		}
		sources = append(sources, facts)
	}
	return sources, readings
}

func loaded(b *testing.B, sources [][]model.Fact) *replica {
	r := newReplica(b)
	r.Close()
	r.open()
	for _, facts := range sources {
		r.Apply(facts)
	}
	must(b, r.Flush())
	return r
}

func perUnit(b *testing.B, units int, name string) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*units), name)
}

// BenchmarkWrite applies and flushes a week, and reports the size of the files.
func BenchmarkWrite(b *testing.B) {
	for _, metric := range sim.Metrics {
		b.Run(string(metric), func(b *testing.B) {
			sources, readings := simulated(b, metric, 7)
			var bytes int64
			for b.Loop() {
				_, bytes = loaded(b, sources).Usage()
			}
			perUnit(b, readings, "ns/reading")
			b.ReportMetric(float64(bytes)/float64(readings), "bytes/reading")
		})
	}
}

// BenchmarkFold scans a week from the files, on grids that fit no boundary.
func BenchmarkFold(b *testing.B) {
	for _, metric := range []sim.Metric{sim.RunningJobs, sim.LoadAverage, ratios} {
		sources, _ := simulated(b, metric, 7)
		r := loaded(b, sources)
		ids := r.Sources()
		b.Run(string(metric)+"/runs", func(b *testing.B) {
			for b.Loop() {
				reader, err := r.Read(ids, model.Always)
				must(b, err)
				for i := range ids {
					_, err := reader.Runs(i, model.Always)
					must(b, err)
				}
				reader.Close()
			}
			perUnit(b, len(ids)*7, "ns/source-day")
		})
		for _, c := range []struct {
			name string
			step int64
			stat tile.Stat
		}{
			{"sum-83s", 83_000, tile.Sum}, {"sum-5m", 300_000, tile.Sum}, {"sum-1h", model.Hour, tile.Sum}, {"sum-1d", model.Day, tile.Sum},
			{"max-83s", 83_000, tile.Max}, {"max-1h", model.Hour, tile.Max}, {"last-1h", model.Hour, tile.Last},
			{"last-1d", model.Day, tile.Last},
			{"count-1h", model.Hour, tile.Count}, {"count-7d", 7 * model.Day, tile.Count},
		} {
			b.Run(string(metric)+"/"+c.name, func(b *testing.B) {
				grid := facttest.Grid{From: origin + 1_234_567, To: origin + 7*model.Day - 765_432, Step: c.step}
				grid.To = min(grid.To, grid.From+1000*c.step)
				edges := grid.Edges()
				var table tile.Table
				for b.Loop() {
					reader, err := r.Read(ids, grid.Span())
					must(b, err)
					for i, to := 0, 0; i < len(ids); i = to {
						to = reader.Batch(i, len(ids), 192)
						must(b, reader.Fold(&table, i, to, edges, c.stat))
					}
					reader.Close()
				}
				perUnit(b, len(ids)*int(grid.To-grid.From)/model.Day, "ns/source-day")
			})
		}
	}
}

// BenchmarkOpen rebuilds the timelines of 90 days from the files.
func BenchmarkOpen(b *testing.B) {
	sources, _ := simulated(b, sim.RunningJobs, 90)
	r := loaded(b, sources)
	for b.Loop() {
		r.Close()
		r.open()
	}
	perUnit(b, len(sources)*90, "ns/source-day")
}

// BenchmarkPieces finds the groups of one slice after another, in each of 90 days.
func BenchmarkPieces(b *testing.B) {
	const slice, machines, days = 130, 1040, 90
	s, err := store.Open(memfs.New(), "shard", store.Options{
		Format: func() int { return 3 },
		Cohorts: func(ids []model.SourceID, dst []uint64) {
			for i, id := range ids {
				dst[i] = uint64(id.Machine() / slice)
			}
		},
	})
	must(b, err)
	for i := range int64(machines * days) {
		s.Apply([]model.Fact{hours(uint32(i%machines), i/machines, 0, hourly)})
	}
	must(b, s.Flush())
	ids := s.Sources()
	for b.Loop() {
		for some := range slices.Chunk(ids, slice) {
			reader, err := s.Read(some, model.Always)
			for day := int64(0); day < days && err == nil; day++ {
				_, _, _, err = reader.Pieces(0, slice, origin+day*model.Day)
			}
			must(b, err)
			reader.Close()
		}
	}
	perUnit(b, machines/slice*days, "ns/slice-day")
}
