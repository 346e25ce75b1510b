package cli

import (
	"context"
	"errors"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/bench"
)

type benchAgentsCmd struct {
	RigFlags
	AgentProgram string        `type:"existingfile" placeholder:"FILE" help:"The lacuna program that runs the agents (default: this one)."`
	Rate         uint16        `default:"500" group:"For a trial" help:"Level questions a second beside the return (default: ${default})."`
	Ordinary     time.Duration `default:"90s" group:"For a trial" help:"How long the agents run before the cut, in whole periods of 30s. The first is not measured (default: ${default})."`
	Duration     time.Duration `default:"45s" group:"For a trial" help:"How long they run after it (default: ${default})."`
}

func (b *benchAgentsCmd) Validate() error {
	if b.Duration < time.Second || b.Ordinary <= 0 || b.Ordinary%(30*time.Second) != 0 {
		return errors.New("--duration must be at least 1s, and --ordinary a positive multiple of 30s")
	}
	return nil
}

func (b *benchAgentsCmd) Run(ctx context.Context, console *Console) error {
	defer collectSeldom()()
	crowd := bench.Crowd{
		Rig: b.rig(console), AgentProgram: b.AgentProgram, Rate: float64(b.Rate), Ordinary: b.Ordinary, Duration: b.Duration, Seed: b.Questions,
	}
	wrong, err := crowd.Run(ctx, console.Out)
	return errors.Join(err, wrongCount(wrong))
}
