package sim

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Wide is a federation with exporters in place of streams: one on each machine, and a batch system's at each site.
// They are declared and numbered as a relay does it.
type Wide struct {
	*Federation
	// Targets are in the order of their machines.
	Targets []*Target
}

// NewWide gives each machine of a federation so many series.
func NewWide(f *Federation, series int) (*Wide, error) {
	if series < 1 || series > mostSeries {
		return nil, fmt.Errorf("cannot simulate %d series on a machine; choose from 1 to %d", series, mostSeries)
	}
	w, node, batch := &Wide{Federation: f}, nodeExporter(series), batchExporter()
	for _, m := range f.AllMachines {
		clock := Source{Machine: m, Metric: RelayedJobs, Start: m.Start}
		w.Targets = append(w.Targets, &Target{clock, node})
		if m == m.Site.Machines[0] {
			w.Targets = append(w.Targets, &Target{clock, batch})
		}
	}
	return w, nil
}

// Declarations returns what is declared of each machine.
func (w *Wide) Declarations() (all []client.Machine) {
	for _, t := range w.Targets {
		if t.Index == len(all) {
			all = append(all, w.Declaration(t.Machine))
			clear(all[t.Index].Streams)
		}
		all[t.Index].Streams[t.stream()] = client.Stream{
			Period: client.Duration(relayPeriod), Hold: client.Duration(relayHold), Interval: client.Duration(Period), Start: &t.Start,
			Target: &client.Target{Labels: map[string]string{"job": t.job}, Profile: t.profile},
		}
	}
	return all
}

// Declare declares all machines, backdated to their start.
func (w *Wide) Declare(ctx context.Context, c *client.Client) error {
	for machines := range slices.Chunk(w.Declarations(), machinesPerDeclaration) {
		if _, err := c.Declare(ctx, client.Declaration{Machines: machines, Backdate: true}); err != nil {
			return fmt.Errorf("declaring the simulated machines: %w", err)
		}
	}
	return nil
}

// Load sends the scrapes from h.From to h.To, window by window. It counts each sample as a reading.
func (w *Wide) Load(ctx context.Context, h History, sink Sink) (Sent, error) {
	const mostSamples = 200_000 // in a write
	var samples, runs atomic.Int64
	began := time.Now()
	h.Window = cmp.Or(h.Window, Day)
	for _, window := range h.windows(w.Seed) {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(cmp.Or(h.Writers, 32))
		for _, t := range w.Targets {
			group.Go(func() (err error) {
				slots := int64(mostSamples / len(t.series))
				for from := window.from; from < window.to && err == nil; from += slots {
					write, n := t.write(from, min(from+slots, window.to))
					samples.Add(n)
					runs.Add(int64(len(write.Runs)))
					if len(write.Runs) > 0 {
						err = sink.Patiently(ctx, write)
					}
				}
				return err
			})
			if ctx.Err() != nil {
				return Sent{}, cmp.Or(group.Wait(), ctx.Err())
			}
		}
		if err := group.Wait(); err != nil {
			return Sent{}, err
		}
	}
	return Sent{samples.Load(), runs.Load(), time.Since(began)}, nil
}

// write returns the scrapes of some slots that are not lost, and the number of their samples.
func (t *Target) write(from, to int64) (_ *client.Write, total int64) {
	var b Batch
	var builder scrape.Builder
	var samples []scrape.Sample
	b.Add(t.Source, from, to)
	columns := make([][]float64, len(t.series))
	for i := range b.Runs {
		run := &b.Runs[i]
		for k := range columns {
			columns[k] = t.appendSamples(columns[k][:0], k, ReadingTime(run, 0)/Period, int64(run.Len()))
		}
		for row := range run.Len() {
			samples = samples[:0]
			for k, column := range columns {
				if !math.IsNaN(column[row]) {
					samples = append(samples, scrape.Sample{Series: t.series[k].name, Value: column[row]})
				}
			}
			whole, _ := builder.Build(samples) // they differ, and are not too many
			run.Scrapes, total = append(run.Scrapes, whole), total+int64(len(samples))
		}
		run.Metric, run.Values = t.stream(), nil
	}
	return &b.Write, total
}
