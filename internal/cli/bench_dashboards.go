package cli

import (
	"cmp"
	"context"
	"errors"
	"os"
	"regexp"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/bench/peers"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/internal/lab/sim/exporters"
)

// dashboardsFlags are the flags that only "bench peers --exporters" takes.
type dashboardsFlags struct {
	Exporters bool           `help:"Measure PromQL's panels, rules and look-ups, on about 1,000 series a machine."`
	Hours     int64          `default:"26" help:"Length of the history (default: ${default})."`
	Broad     bool           `xor:"set" help:"Ask the panels that have each kind of expression."`
	HeldOut   bool           `xor:"set" help:"Ask the set of panels that is not for tuning."`
	Only      *regexp.Regexp `placeholder:"PATTERN" help:"Ask only the trials whose names match, such as 'all 1h fresh: changes, observed'."`
	For       time.Duration  `help:"Ask each trial for at least so long, as for a profile."`
	Each      bool           `help:"Print a line for each trial too."`
	NoCheck   bool           `help:"Do not check the answers against the truth."`
}

func (b *benchPeersCmd) runDashboards(ctx context.Context, console *Console, stores []peers.Peer) error {
	flags := b.Dashboards
	others := b.JSON || b.PromQL || b.LiveOnly || b.Expressions || b.NoHolds || b.Wide != 0 || b.ClickHouse+b.DuckDB+b.Prometheus != ""
	switch {
	case others || peers.IsAddress(b.VictoriaMetrics):
		return errors.New("--exporters has questions of its own, and runs beside a program of VictoriaMetrics or alone; leave out the other peers and measures")
	case flags.Hours < 2 || flags.Hours > 90*24:
		return errors.New("--hours must be from 2 to 2160")
	}
	machines, end := cmp.Or(b.Machines, 200), time.Now().Truncate(10*time.Minute).UnixMilli()
	d := peers.Dashboards{
		World:  exporters.Config{Seed: b.Seed, Machines: machines, Sites: cmp.Or(b.Sites, min(10, machines)), From: end - flags.Hours*sim.Hour, To: end},
		Lacuna: stores[0], CPUs: b.CPUs, Dir: b.Data, Port: int(b.Port), Log: benchLog(console),
		Broad: flags.Broad, HeldOut: flags.HeldOut, Only: flags.Only, For: flags.For, NoCheck: flags.NoCheck, LoadOnly: b.LoadOnly,
	}
	if len(stores) > 1 {
		d.Peer = &stores[1]
	}
	if d.Dir == "" {
		var err error
		d.Dir, err = os.MkdirTemp("", "lacuna-peer-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(d.Dir)
	}
	ratios, err := d.Run(ctx)
	if err != nil {
		return err
	}
	return errors.Join(ratios.Print(console.Out, flags.Each), ratios.Err())
}
