package cli

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lacuna-archive/lacuna/internal/lab/bench"
)

// byteSize is a flag such as 8GiB.
type byteSize uint64

func (b *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	*b = byteSize(size)
	return err
}

// RigFlags describe the headline's cluster. Embed them.
type RigFlags struct {
	Data      string   `required:"" type:"path" placeholder:"DIR" help:"Load the archive here, or use the one that is loaded. Runs work on copies, which take little disk."`
	Program   string   `type:"existingfile" placeholder:"FILE" help:"The lacuna program that the nodes run (default: this one)."`
	Nodes     uint8    `help:"6, or 3 with half the machines (default: as loaded; else 6 if the disk has room)."`
	Port      uint16   `default:"7800" help:"First of the ports that the nodes take, two each; 0 for any (default: ${default})."`
	Questions uint64   `default:"1" help:"Seed of the questions (default: ${default})."`
	Machines  uint32   `group:"For a trial" help:"Number of machines (default: as loaded; else 40000, or 20000 on three nodes)."`
	Days      uint16   `group:"For a trial" help:"Whole days of history before today (default: as loaded; else 90)."`
	Cores     uint8    `default:"4" group:"For a trial" help:"Each node's cores; 0 sets no limit (default: ${default})."`
	Memory    byteSize `default:"8GiB" group:"For a trial" help:"Each node's memory, with its file cache; 0 sets no limit (default: ${default})."`
}

func (r *RigFlags) rig(console *Console) bench.Rig {
	return bench.Rig{
		Dir: r.Data, Program: r.Program, Port: int(r.Port), Cores: int(r.Cores), Memory: uint64(r.Memory), Log: benchLog(console),
		Size: bench.Size{Nodes: int(r.Nodes), Machines: int(r.Machines), Days: int(r.Days)},
	}
}

type benchFullCmd struct {
	RigFlags
	Mix          []bench.Mix   `default:"levels,over" enum:"levels,over" help:"Kinds of question, each on a copy of its own (default: ${default})."`
	Steps        []bench.Step  `default:"costs,storm,other-data,cuts,standing" enum:"costs,storm,other-data,cuts,standing" help:"What to measure (default: ${default})."`
	LevelRate    uint16        `help:"Level questions a second in the storm (default: 1750, or 1400 on three nodes)."`
	OverRate     uint16        `help:"The same for over questions (default: 562, or 450)."`
	StandingRate uint16        `help:"Rules and panels a second in the standing mix (default: 2000, or 1000)."`
	LoseZone     bool          `help:"In the standing mix, kill all nodes of one of the three zones, and not just one node."`
	Schedulers   uint16        `help:"Programs that wait for the backlog during the storm, each with one question a minute."`
	LoadOnly     bool          `help:"Load what the steps need, and measure nothing."`
	Duration     time.Duration `default:"75s" group:"For a trial" help:"Length of the storm, and of the standing mix (default: ${default})."`
	Warmup       time.Duration `default:"10s" group:"For a trial" help:"How long questions are asked, unmeasured, before the storm. The standing mix takes three times that (default: ${default})."`
	Count        uint16        `default:"500" group:"For a trial" help:"Questions in each set whose cost is measured (default: ${default})."`
}

func (b *benchFullCmd) Validate() error {
	if b.Duration < time.Second || b.Warmup < 0 || b.Count == 0 || len(b.Mix) == 0 {
		return errors.New("--duration must be at least 1s, --warmup not negative, --count at least 1, and --mix not empty")
	}
	return nil
}

func (b *benchFullCmd) Run(ctx context.Context, console *Console) error {
	defer collectSeldom()()
	full := bench.Full{
		Rig: b.rig(console), Mixes: b.Mix, Steps: b.Steps, Warmup: b.Warmup, Duration: b.Duration, Count: int(b.Count),
		Rates: map[bench.Mix]float64{bench.LevelMix: float64(b.LevelRate), bench.OverMix: float64(b.OverRate), bench.StandingMix: float64(b.StandingRate)},
		Seed:  b.Questions, LoadOnly: b.LoadOnly, LoseZone: b.LoseZone, Schedulers: int(b.Schedulers),
	}
	wrong, err := full.Run(ctx, console.Out)
	return errors.Join(err, wrongCount(wrong))
}

type benchOverloadCmd struct {
	RigFlags
	Mix      bench.Mix          `default:"levels" enum:"levels,over" help:"Kind of question: ${enum} (default: ${default})."`
	Capacity uint16             `help:"Questions a second that count as the archive's capacity, to give two programs one load (default: measured)."`
	Loads    []float64          `default:"2,5,10" help:"The overloads, as multiples of the capacity (default: ${default})."`
	Clients  []bench.ClientKind `default:"go,released,plain" enum:"go,released,plain" help:"The kinds of client that ask, in equal parts (default: ${default})."`
	Duration time.Duration      `default:"10s" group:"For a trial" help:"Length of each overload. Twice as long follows for recovery (default: ${default})."`
}

func (b *benchOverloadCmd) Validate() error {
	if len(b.Clients) == 0 {
		return errors.New("--clients must name a kind")
	}
	if slices.ContainsFunc(b.Loads, func(times float64) bool { return !(times >= 1 && times <= 100) }) {
		return errors.New("each of --loads must be from 1 to 100")
	}
	if b.Duration < time.Second {
		return errors.New("--duration must be at least 1s")
	}
	return nil
}

func (b *benchOverloadCmd) Run(ctx context.Context, console *Console) error {
	defer collectSeldom()()
	overload := bench.Overload{Rig: b.rig(console), Mix: b.Mix, Capacity: float64(b.Capacity), Loads: b.Loads, Clients: b.Clients, Duration: b.Duration, Seed: b.Questions}
	wrong, err := overload.Run(ctx, console.Out)
	return errors.Join(err, wrongCount(wrong))
}

// collectSeldom lasts until what it returns is called. Decoded answers are large and short-lived, and
// collecting them often would show in the waits.
func collectSeldom() (restore func()) {
	before := debug.SetGCPercent(400)
	return func() { debug.SetGCPercent(before) }
}

func wrongCount(n int) error {
	if n > 0 {
		return fmt.Errorf("%d answers were wrong", n)
	}
	return nil
}
