package peers

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// A reading is live only from two minutes ago to ten minutes ahead, and at the usual period that is
// under a second's work. So live readings belong to metrics of their own, with a short period.
const (
	livePeriod = 100
	liveTicks  = int(9 * sim.Minute / livePeriod)
	// liveValues is after how many ticks a source's values repeat.
	liveValues  = 256
	liveWriters = 16
	// liveBatch is the readings in a request, unless there are too few machines for that even with
	// mostLiveMetrics.
	liveBatch       = 1000
	mostLiveMetrics = 5
)

func (s setting) liveMetric(i int) string { return fmt.Sprint(s.metric, "_live", i) }

// liveMetrics returns how many it takes to give every writer sources of its own.
func (s setting) liveMetrics() int {
	return min((liveWriters*liveBatch-1)/len(s.liveMachines())+1, mostLiveMetrics)
}

// liveSource is a machine's live metric.
type liveSource struct {
	*sim.Machine
	metric string
}

func (s setting) liveSources() (sources []liveSource) {
	for i := range s.liveMetrics() {
		for _, m := range s.liveMachines() {
			sources = append(sources, liveSource{m, s.liveMetric(i)})
		}
	}
	return sources[:min(len(sources), liveWriters*liveBatch)]
}

// liveMachines returns the machines that are never retired.
func (s setting) liveMachines() []*sim.Machine {
	return slices.DeleteFunc(slices.Clone(s.f.AllMachines), func(m *sim.Machine) bool { return m.End != sim.Never })
}

// liveFigures is how fast a store took live readings, and at what cost.
type liveFigures struct {
	rate float64 // million readings a second
	cpu  float64 // microseconds a reading, in all the store's processes
}

// measureLive sends live readings as fast as a store takes them. The first third of the time, in
// which it meets the sources and warms its caches, is not measured.
func (c Comparison) measureLive(ctx context.Context, s setting, st store) (figures liveFigures, err error) {
	var readings atomic.Int64
	var stop atomic.Bool
	sources, first := s.liveSources(), time.Now().UnixMilli()/livePeriod
	var writers []*liveWriter
	for some := range slices.Chunk(sources, (len(sources)+liveWriters-1)/liveWriters) {
		writers = append(writers, newLiveWriter(s, some, first))
	}
	group, sending := errgroup.WithContext(ctx)
	// The clock stops early if a writer runs out of ticks.
	timing, ranOut := context.WithCancel(sending)
	defer ranOut()
	warm := make(chan struct{}, len(writers))
	for _, w := range writers {
		group.Go(func() error {
			defer ranOut()
			for tick := 0; tick < liveTicks && !stop.Load(); tick++ {
				if err := st.write(sending, w.next(tick)); err != nil {
					return fmt.Errorf("live readings: %w", err)
				}
				if readings.Add(int64(len(w.runs))); tick == liveTicks/3 {
					warm <- struct{}{}
				}
			}
			return nil
		})
	}
	select {
	case <-warm:
	case <-time.After(c.LiveFor / 2):
	case <-timing.Done():
	}
	began, before, used := time.Now(), readings.Load(), bench.CPUSeconds(st.processes())
	_ = sleep.For(timing, c.LiveFor)
	sent := sim.Sent{Readings: readings.Load() - before, Took: time.Since(began)}
	if used = bench.CPUSeconds(st.processes()) - used; sent.Readings > 0 {
		figures = liveFigures{sent.Rate(), 1e6 * used / float64(sent.Readings)}
	}
	stop.Store(true)
	return figures, group.Wait()
}

// liveWriter makes writes that hold one reading from each of some sources.
type liveWriter struct {
	runs   []client.Run // of the first tick
	values []float64    // by tick, then by source
	write  client.Write
}

func newLiveWriter(s setting, sources []liveSource, firstSlot int64) *liveWriter {
	w := &liveWriter{values: make([]float64, liveValues*len(sources))}
	var values []float64
	for i, m := range sources {
		src, _ := m.Source(s.f.Streams[0])
		values = src.AppendValues(values[:0], src.Start/sim.Period, liveValues)
		for tick, v := range values {
			w.values[tick*len(sources)+i] = v
		}
		// Sources differ in their numbers and their phases, as real ones do.
		w.runs = append(w.runs, client.Run{
			Machine: m.Name, Metric: m.metric, Seq: 1 + m.Phase, Time: firstSlot*livePeriod + m.Phase%livePeriod,
		})
	}
	return w
}

// next returns the write of a tick, which is valid until the next call.
func (w *liveWriter) next(tick int) *client.Write {
	w.write.Runs = append(w.write.Runs[:0], w.runs...)
	values := w.values[tick%liveValues*len(w.runs):]
	for i := range w.write.Runs {
		run := &w.write.Runs[i]
		run.Seq, run.Time, run.Values = run.Seq+int64(tick), run.Time+int64(tick)*livePeriod, values[i:i+1]
	}
	return &w.write
}
