package exporters

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/prompb"
	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// batch is how many scrapes of one target go in a request.
const batch = hour / 2

// Declare declares the targets as a relay with the presets would.
func (w *World) Declare(ctx context.Context, c *client.Client) error {
	zero, one := 0.0, 1.0
	profiles := map[string][]scrape.Rule{
		"node": {
			{Pattern: "(go|promhttp|node|process)_.+"},
			{Pattern: "(node|process)_.+_total|node_(memory|filesystem|procs)_.+", Min: &zero},
			{Pattern: "node_load[0-9]+|node_memory_(Mem|Swap)[A-Za-z]+_bytes", Min: &zero, MaxSeries: 1},
		},
		"dcgm":  {{Pattern: "DCGM_.+"}},
		"slurm": {{Pattern: "slurm_.+"}, {Pattern: "slurm_((account|user|partition)_)?(cpus|gpus|jobs|nodes|queue)(_.+)?", Min: &zero}},
	}
	var machines []client.Machine
	streams := map[string]map[string]client.Stream{}
	for _, t := range w.Targets {
		if streams[t.Machine] == nil {
			streams[t.Machine] = map[string]client.Stream{}
			machines = append(machines, client.Machine{Name: t.Machine, Site: t.Site, Start: &w.From, Streams: streams[t.Machine]})
		}
		declare := func(name string, profile []scrape.Rule) {
			target := &client.Target{Labels: map[string]string{"job": t.Job, "instance": t.Instance}, Profile: profile}
			streams[t.Machine][name] = client.Stream{Period: period, Hold: Hold, Interval: Interval, Start: &w.From, Target: target}
		}
		declare("target/"+t.Job, profiles[t.Job])
		declare("target/"+t.Job+"/up", []scrape.Rule{{Metric: "up", Min: &zero, Max: &one, MaxSeries: 1}})
	}
	for some := range slices.Chunk(machines, 1000) {
		_, err := c.Declare(ctx, client.Declaration{Machines: some, Backdate: true})
		if err != nil {
			return fmt.Errorf("declaring the simulated machines: %w", err)
		}
	}
	return nil
}

// sender sends a target's scrapes at some moments. It is called with all of them, in order.
type sender func(context.Context, []moment) error

// load sends the history in the order of time, and returns the number of its samples.
func (w *World) load(ctx context.Context, begin func(t *Target, samples *atomic.Int64) (sender, error)) (int64, error) {
	var samples atomic.Int64
	senders := make([]sender, len(w.Targets))
	for i, t := range w.Targets {
		var err error
		senders[i], err = begin(t, &samples)
		if err != nil {
			return 0, err
		}
	}
	scrapes := len(w.Targets[0].moments)
	for from := 0; from < scrapes; from += batch {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(3 * runtime.GOMAXPROCS(0))
		for i, t := range w.Targets {
			group.Go(func() error { return senders[i](ctx, t.moments[from:min(from+batch, scrapes)]) })
		}
		err := group.Wait()
		if err != nil {
			return 0, err
		}
	}
	return samples.Load(), nil
}

// stream numbers scrapes as a relay does: a silence begins a new epoch.
type stream struct {
	name             string
	last, epoch, seq int64
	runs             []client.Run
}

func (s *stream) add(machine string, at int64, whole scrape.Scrape) {
	if at-s.last > Hold {
		s.epoch, s.seq = at/period*period, 0
	}
	s.last, s.seq = at, s.seq+1
	if s.seq == 1 || len(s.runs) == 0 {
		s.runs = append(s.runs, client.Run{Machine: machine, Metric: s.name, Epoch: s.epoch, Seq: s.seq})
	}
	run := &s.runs[len(s.runs)-1]
	run.Times, run.Scrapes = append(run.Times, at), append(run.Scrapes, whole)
}

// Load sends the history as a relay would, and returns the number of its samples.
func (w *World) Load(ctx context.Context, write func(context.Context, *client.Write) error) (int64, error) {
	upSeries, err := scrape.NewSeries(upShape.metric)
	if err != nil {
		return 0, err
	}
	return w.load(ctx, func(t *Target, samples *atomic.Int64) (_ sender, err error) {
		players, names := make([]player, len(t.shapes)), make([]scrape.Series, len(t.shapes))
		for i, s := range t.shapes {
			players[i] = t.play(i)
			names[i], err = scrape.NewSeries(s.metric, slices.Clone(s.labels)...)
			if err != nil {
				return nil, err
			}
		}
		var builder, upBuilder scrape.Builder
		own, ups := stream{name: "target/" + t.Job, last: w.From}, stream{name: "target/" + t.Job + "/up", last: w.From}
		return func(ctx context.Context, moments []moment) error {
			given := make([]scrape.Sample, 0, len(players))
			for _, m := range moments {
				given = given[:0]
				for i := range players {
					v := players[i].next(&m)
					if m.fate == taken && !math.IsNaN(v) {
						given = append(given, scrape.Sample{Series: names[i], Value: v})
					}
				}
				if m.fate == lost {
					continue
				}
				report, err := upBuilder.Build([]scrape.Sample{{Series: upSeries, Value: (&player{shape: &upShape}).next(&m)}})
				if err != nil {
					return err
				}
				ups.add(t.Machine, m.at, report)
				samples.Add(int64(1 + len(given)))
				if m.fate == taken {
					whole, err := builder.Build(given)
					if err != nil {
						return err
					}
					own.add(t.Machine, m.at, whole)
				}
			}
			runs := append(own.runs, ups.runs...)
			own.runs, ups.runs = nil, nil
			if len(runs) == 0 {
				return nil
			}
			return write(ctx, &client.Write{Runs: runs})
		}, nil
	})
}

// RemoteWrite sends the same samples to another store, with the labels that they have in Lacuna's answers.
func (w *World) RemoteWrite(ctx context.Context, write func(context.Context, *prompb.WriteRequest) error) (int64, error) {
	return w.load(ctx, func(t *Target, samples *atomic.Int64) (sender, error) {
		tracks, names := make([]track, 1+len(t.shapes)), make([][]prompb.Label, 1+len(t.shapes))
		for i := range tracks {
			tracks[i], names[i] = t.track(i), prompb.FromLabels(t.labels(i), nil)
		}
		return func(ctx context.Context, moments []moment) error {
			request := prompb.WriteRequest{Timeseries: make([]prompb.TimeSeries, 0, len(tracks))}
			room, count := make([]prompb.Sample, len(tracks)*len(moments)), 0
			for i := range tracks {
				column := room[i*len(moments):][:0]
				for k := range moments {
					at, v, stored := tracks[i].sample(&moments[k])
					if stored {
						column = append(column, prompb.Sample{Timestamp: at, Value: v})
					}
					if stored && !math.IsNaN(v) {
						count++
					}
				}
				if len(column) > 0 {
					request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: names[i], Samples: column})
				}
			}
			samples.Add(int64(count))
			return write(ctx, &request)
		}, nil
	})
}
