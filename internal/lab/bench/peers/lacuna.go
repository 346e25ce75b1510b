package peers

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// Way is how Lacuna is asked.
type Way string

// The ways, by their columns' names. Writes are in JSON with JSON, and otherwise binary.
const (
	Binary Way = "lacuna"
	JSON   Way = "lacuna-json"
	PromQL Way = "lacuna-promql"
)

// Lacuna is three nodes of a lacuna program, which may be "" for this one.
func Lacuna(program string, way Way) Peer {
	return Peer{Name: string(way), copies: 3, open: func(ctx context.Context, s setting) (store, error) {
		local, err := bench.StartLocal(ctx, localcluster.Config{Program: program, Nodes: 3, Dir: s.dir, BasePort: s.port}, s.cpus, nil)
		if err != nil {
			return nil, err
		}
		l := &lacuna{setting: s, local: local, way: way}
		if l.client, err = bench.NewMeteredClient(client.Config{URLs: local.URLs(), JSON: way == JSON}); err != nil {
			return nil, errors.Join(err, local.Stop())
		}
		if err := l.declare(ctx); err != nil {
			return nil, errors.Join(err, l.close())
		}
		return l, nil
	}}
}

type lacuna struct {
	setting
	local  *bench.Local
	client *client.Client
	way    Way
	turn   atomic.Uint64 // among the nodes, for PromQL
}

func (l *lacuna) declare(ctx context.Context) error {
	if l.f == nil {
		return nil
	}
	if l.wide != nil {
		return l.wide.Declare(ctx, l.client)
	}
	if err := l.f.Declare(ctx, l.client, l.f.AllSites); err != nil || !l.live {
		return err
	}
	streams := map[string]client.Stream{}
	for i := range l.liveMetrics() {
		streams[l.liveMetric(i)] = client.Stream{Period: livePeriod, Start: &l.f.Start}
	}
	for machines := range slices.Chunk(l.liveMachines(), 10_000) {
		d := client.Declaration{Backdate: true}
		for _, m := range machines {
			d.Machines = append(d.Machines, client.Machine{Name: m.Name, Streams: streams})
		}
		if _, err := l.client.Declare(ctx, d); err != nil {
			return err
		}
	}
	return nil
}

func (l *lacuna) processes() []int { return l.local.PIDs() }

func (l *lacuna) write(ctx context.Context, w *client.Write) error {
	return sim.ClientSink(l.client)(ctx, w)
}

func (l *lacuna) settle(ctx context.Context) error { return bench.WaitQuiet(ctx, l.local.PIDs()...) }

func (l *lacuna) close() error {
	l.client.Close()
	return l.local.Stop()
}

func (l *lacuna) ask(ctx context.Context, ask question) (reply, error) {
	if l.way == PromQL || ask.promQL != "" {
		if ask.row == held { // it would give bounds on the readings taken, not the number stored
			return reply{}, errNoSuchThing
		}
		return l.api().ask(ctx, l.metric, ask)
	}
	q := ask.native()
	switch q.Metric = cmp.Or(ask.metric, l.metric); {
	case ask.row == rawDay:
		return l.readings(ctx, q.Selection())
	case ask.row == weekLevel && l.f.NoHolds:
		return reply{}, errNoSuchThing
	}
	var answer *client.Answer
	end, err := bench.Measure(ctx, time.Hour, func(ctx context.Context) (err error) {
		answer, err = l.client.Query(ctx, q)
		return err
	})
	return reply{end, func() (cells, error) { return l.cells(ask, q, answer), l.verify(ask, q, answer) }}, err
}

// verify checks an answer about series against the simulator's truth.
func (l *lacuna) verify(ask question, q client.Query, a *client.Answer) error {
	switch {
	case l.wide == nil:
		return nil
	case ask.machine != nil:
		return l.wide.Verify(q, []*sim.Site{ask.machine.Site}, a)
	}
	return l.wide.Verify(q, l.f.AllSites, a)
}

// cells returns the figures on which any store that holds the same readings must agree.
func (l *lacuna) cells(ask question, q client.Query, a *client.Answer) cells {
	found := cells{}
	if ask.row == gaps {
		for _, r := range a.Sources {
			for _, g := range r.Gaps {
				// Rows show a gap only if the range has a reading on either side of it.
				if after := l.f.Machine(r.Machine).Time(g.To / sim.Period); g.First > 1 && after < ask.to {
					found[cell{r.Machine, after}] = float64(g.Last - g.First + 1)
				}
			}
		}
		return found
	}
	for _, s := range a.Series {
		name := sim.GroupName(q.By, func(name string) string { return s.Labels[name] })
		for b, observed := range s.Observed {
			switch {
			case s.Stored[b] == 0 || math.IsNaN(observed) || ask.over == "" && observed == 0 && l.wide != nil:
			case ask.row == held:
				found[cell{name, 0}] = observed
			case s.Missing[b] == 0:
				found[cell{name, ask.from + int64(b)*ask.step}] = observed
			}
		}
	}
	return found
}

func (l *lacuna) readings(ctx context.Context, s client.Selection) (reply, error) {
	var readings *client.Readings
	end, err := bench.Measure(ctx, time.Hour, func(ctx context.Context) (err error) {
		readings, err = l.client.Readings(ctx, s)
		return err
	})
	return reply{end, func() (cells, error) {
		found := cells{}
		for _, src := range readings.Sources {
			for _, run := range src.Runs {
				for i, t := range run.Times {
					found[cell{src.Machine, t}] = run.Values[i]
				}
			}
		}
		return found, nil
	}}, err
}
