package peers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// Lacuna is three nodes of a lacuna program, which may be "" for this one,
// reached through the Go client in JSON or in binary.
func Lacuna(program string, json bool) Peer {
	name := "lacuna"
	if json {
		name = "lacuna-json"
	}
	return Peer{Name: name, copies: 3, open: func(ctx context.Context, s setting) (store, error) {
		local, err := bench.StartLocal(ctx, localcluster.Config{Program: program, Nodes: 3, Dir: s.dir, BasePort: s.port}, s.cpus)
		if err != nil {
			return nil, err
		}
		l := &lacuna{setting: s, local: local}
		if l.client, err = bench.NewMeteredClient(client.Config{URLs: local.URLs(), JSON: json}); err != nil {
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
}

func (l *lacuna) declare(ctx context.Context) error {
	if err := l.f.Declare(ctx, l.client, l.f.AllSites); err != nil || !l.live {
		return err
	}
	streams := map[string]client.Stream{l.liveMetric(): {Period: livePeriod, Start: &l.f.Start}}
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
	q := client.Query{Over: "avg", Metric: l.metric, From: ask.from, To: ask.to, Step: client.Duration(ask.step), By: []string{"site"}, Detail: client.DetailSummary}
	switch ask.row {
	case rawDay:
		q.Match = fmt.Sprintf("{machine=%q}", ask.machine.Name)
		return l.readings(ctx, q.Selection())
	case weeklyReports:
		q.Detail = client.DetailSources
	case siteDay:
		q.Match = fmt.Sprintf("{site=%q}", ask.machine.Site.Name)
	case held:
		q.By, q.Over = []string{"machine"}, "count"
	case gaps:
		q.By, q.Over, q.Detail = nil, "count", client.DetailHoles
	}
	var answer *client.Answer
	end, err := bench.Measure(ctx, time.Hour, func(ctx context.Context) (err error) {
		answer, err = l.client.Query(ctx, q)
		return err
	})
	return reply{end, func() (cells, error) { return l.cells(ask, q, answer), nil }}, err
}

// cells returns the figures on which any store that holds the same readings must agree.
func (l *lacuna) cells(ask question, q client.Query, a *client.Answer) cells {
	found := cells{}
	if ask.row == gaps {
		for _, r := range a.Sources {
			for _, g := range r.Gaps {
				if g.First > 1 { // the others have no reading before them, so rows cannot show them
					found[cell{r.Machine, l.f.Machine(r.Machine).Time(g.To / sim.Period)}] = float64(g.Last - g.First + 1)
				}
			}
		}
		return found
	}
	for _, s := range a.Series {
		for b, observed := range s.Observed {
			switch name := s.Labels[q.By[0]]; {
			case s.Stored[b] == 0:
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
