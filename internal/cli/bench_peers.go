package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/bench/peers"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

type benchPeersCmd struct {
	VictoriaMetrics string        `name:"victoriametrics" placeholder:"PROGRAM|URL" group:"Peers" help:"A single-node VictoriaMetrics."`
	Prometheus      string        `placeholder:"PROGRAM|URL" group:"Peers" help:"Prometheus. A running one must take remote write."`
	ClickHouse      string        `name:"clickhouse" placeholder:"PROGRAM|URL" group:"Peers" help:"A ClickHouse server. A running one gets tables named lacuna_*."`
	DuckDB          string        `name:"duckdb" placeholder:"PROGRAM" group:"Peers" help:"DuckDB's command-line program."`
	JSON            bool          `name:"json" group:"Peers" help:"Measure Lacuna through JSON too."`
	PromQL          bool          `name:"promql" group:"Peers" help:"Measure Lacuna through its Prometheus API too."`
	Seed            uint64        `default:"1" help:"Determines every reading and every loss (default: ${default})."`
	Machines        int           `help:"Number of machines (default: 4000; with --exporters, 200)."`
	Metrics         []sim.Metric  `default:"running_jobs" help:"Metrics to compare on, each in a table of its own (default: ${default})."`
	LoadOnly        bool          `xor:"only" help:"Measure only the backlog and the bytes."`
	LiveOnly        bool          `xor:"only" help:"Measure only the live readings."`
	Expressions     bool          `xor:"only" help:"Measure only PromQL expressions over the whole federation, of running_jobs and free_cpus."`
	Wide            int           `xor:"only" placeholder:"SERIES" help:"Measure series with labels: so many on each machine, and a batch system's at each site."`
	Sites           int           `help:"Number of sites (default: one for every 133 machines; with --exporters, ten at most)."`
	LiveFor         time.Duration `default:"10s" help:"How long live readings are timed, after half as long to warm up (default: ${default})."`
	MixFor          time.Duration `default:"20s" help:"How long the mix of questions is asked (default: ${default})."`
	CPUs            bench.CPUs    `name:"cpus" placeholder:"0-7" help:"Confine each store to these CPUs, and this program to the others."`
	Data            string        `type:"existingdir" placeholder:"DIR" help:"Where each store keeps its data while it is measured (default: the temporary folder). With --exporters, the data stays there for later runs."`
	Port            uint16        `default:"7800" help:"First of the seven ports that the stores take; 0 for any (default: ${default})."`
	Program         string        `type:"existingfile" placeholder:"FILE" help:"The lacuna program that the nodes run (default: this one)."`
	NoHolds         bool          `help:"Declare no holds, and ask for no level."`

	Dashboards dashboardsFlags `embed:"" group:"Exporters"`
}

func (b *benchPeersCmd) stores() ([]peers.Peer, error) {
	if b.Wide != 0 && (b.ClickHouse != "" || b.DuckDB != "" || len(b.Metrics) > 1) {
		return nil, errors.New("--wide has metrics of its own, and needs peers that take remote write; leave out --metrics, --clickhouse and --duckdb")
	}
	stores := []peers.Peer{peers.Lacuna(b.Program, peers.Binary)}
	if b.JSON {
		stores = append(stores, peers.Lacuna(b.Program, peers.JSON))
	}
	if b.PromQL {
		stores = append(stores, peers.Lacuna(b.Program, peers.PromQL))
	}
	for _, p := range []struct {
		target string
		peer   func(string) peers.Peer
	}{
		{b.VictoriaMetrics, peers.VictoriaMetrics}, {b.ClickHouse, peers.ClickHouse}, {b.DuckDB, peers.DuckDB}, {b.Prometheus, peers.Prometheus},
	} {
		switch {
		case p.target == "":
			continue
		case strings.Contains(p.target, "://") && len(b.Metrics) > 1:
			return nil, fmt.Errorf("%s would keep one metric while the next is measured; name one in --metrics", p.target)
		case !strings.Contains(p.target, "://"):
			found, err := exec.LookPath(p.target)
			if err != nil {
				return nil, fmt.Errorf("%w; name an installed program or a server's address", err)
			}
			if p.target, err = filepath.Abs(found); err != nil {
				return nil, err
			}
		}
		stores = append(stores, p.peer(p.target))
	}
	return stores, nil
}

func (b *benchPeersCmd) Run(ctx context.Context, console *Console) (differences error) {
	stores, err := b.stores()
	if err != nil {
		return err
	}
	if err := b.CPUs.Avoid(); err != nil {
		return err
	}
	if b.Dashboards.Exporters {
		return b.runDashboards(ctx, console, stores)
	}
	b.Machines = cmp.Or(b.Machines, 4000)
	start := time.Now().UnixMilli()/sim.Day*sim.Day - peers.History - sim.Day
	if b.Expressions {
		config := sim.Config{Seed: b.Seed, Machines: b.Machines, Sites: b.Sites}
		for _, metric := range peers.ExpressionMetrics {
			config.Streams = append(config.Streams, sim.Stream{Metric: metric, Start: start})
		}
		f, err := sim.New(config)
		if err != nil {
			return err
		}
		return peers.Comparison{
			Federation: f, Peers: stores, CPUs: b.CPUs, Dir: b.Data, Port: int(b.Port), Log: benchLog(console),
		}.Expressions(ctx, console.Out)
	}
	for _, metric := range b.Metrics {
		f, err := sim.New(sim.Config{
			Seed: b.Seed, Machines: b.Machines, Sites: b.Sites, NoHolds: b.NoHolds,
			Streams: []sim.Stream{{Metric: metric, Start: start}},
		})
		var wide *sim.Wide
		if err == nil && b.Wide != 0 {
			wide, err = sim.NewWide(f, b.Wide)
		}
		if err != nil {
			return err
		}
		table, err := peers.Comparison{
			Federation: f, Wide: wide, Peers: stores, CPUs: b.CPUs, Dir: b.Data, Port: int(b.Port), Log: benchLog(console),
			LoadOnly: b.LoadOnly, LiveOnly: b.LiveOnly, LiveFor: b.LiveFor, MixFor: b.MixFor,
		}.Run(ctx)
		if err != nil {
			return err
		}
		differences = errors.Join(differences, table.Print(console.Out), table.Err())
	}
	return differences
}
