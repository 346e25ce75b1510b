package cli

import (
	"context"
	"errors"
	"runtime/debug"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

type simAgentsCmd struct {
	Connection
	FederationFlags
	ShareFlags
	Duration  time.Duration `default:"2m" help:"How long they run (default: ${default})."`
	RoundTrip time.Duration `default:"40ms" help:"Added to each round trip (default: ${default})."`
	Begin     time.Time     `placeholder:"TIME" group:"Several hosts" help:"When they start, in RFC 3339 (default: now)."`
	Record    string        `type:"path" placeholder:"FILE" group:"Several hosts" help:"Write every wait here, as JSON, for lacuna bench merge."`
}

func (a *simAgentsCmd) Validate() error {
	if a.Duration < time.Second || a.RoundTrip < 0 {
		return errors.New("--duration must be at least 1s, and --round-trip must not be negative")
	}
	return nil
}

func (a *simAgentsCmd) Run(ctx context.Context, console *Console) error {
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // collecting often would show in the waits
	cfg, err := a.Config()
	if err != nil {
		return err
	}
	c, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	f, err := sim.Establish(ctx, c, a.federation())
	if err != nil {
		return err
	}
	sites, err := a.share(f)
	if err != nil {
		return err
	}
	if a.Begin.IsZero() {
		a.Begin = time.Now()
	}
	record, err := bench.RunAgents(ctx, cfg, f, sites, a.Begin, a.Duration, a.RoundTrip)
	if err != nil {
		return err
	}
	return errors.Join(saveRecord(a.Record, record), record.Print(console.Out))
}
