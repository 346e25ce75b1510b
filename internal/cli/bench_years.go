package cli

import (
	"context"
	"errors"

	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

type benchYearsCmd struct {
	Data     string   `required:"" type:"path" placeholder:"DIR" help:"Load the archives here, or use those that are loaded. A source takes 10 MB for five years."`
	Program  string   `type:"existingfile" placeholder:"FILE" help:"The lacuna program that the three nodes run (default: this one)."`
	Port     uint16   `default:"7800" help:"First of the ports that the nodes take, two each; 0 for any (default: ${default})."`
	Machines uint32   `default:"2000" help:"Number of machines. A node's share of the headline is 20000, with five metrics (default: ${default})."`
	Metrics  int      `default:"1" enum:"1,2,3,4,5" help:"Number of metrics (default: ${default})."`
	Days     uint16   `default:"1826" help:"Whole days of history before today (default: ${default})."`
	Cores    uint8    `default:"4" help:"Each node's cores; 0 sets no limit (default: ${default})."`
	Memory   byteSize `default:"8GiB" help:"Each node's memory, with its file cache; 0 sets no limit (default: ${default})."`
}

func (b *benchYearsCmd) Validate() error {
	if b.Machines == 0 || b.Days <= 90 {
		return errors.New("--machines must be at least 1, and --days over 90")
	}
	return nil
}

func (b *benchYearsCmd) Run(ctx context.Context, console *Console) error {
	flags := RigFlags{Data: b.Data, Program: b.Program, Nodes: 3, Port: b.Port, Machines: b.Machines, Days: b.Days, Cores: b.Cores, Memory: b.Memory}
	years := bench.Years{Rig: flags.rig(console), Metrics: sim.Metrics[:b.Metrics]}
	wrong, err := years.Run(ctx, console.Out)
	return errors.Join(err, wrongCount(wrong))
}
