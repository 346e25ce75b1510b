package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/bench"
)

type benchGrowthCmd struct {
	BenchTarget
	Mix       bench.Mix     `default:"over" enum:"over,levels" help:"Kind of question: ${enum} (default: ${default})."`
	Count     int           `default:"2000" help:"Questions in all, in the shares of the mix (default: ${default})."`
	Askers    int           `default:"16" help:"Requests in flight (default: ${default})."`
	Duration  time.Duration `default:"10s" help:"Length of the idle, live and churn steps (default: ${default})."`
	Steps     []string      `enum:"light,site-week,week-hourly,week-offset,labels,everything,mix,live,backlog,churn,light-in-churn" help:"Take only these steps: ${enum}."`
	Churn     float64       `help:"At the end, add and retire this many machines a second. Answers can no longer be verified afterwards."`
	Weights   []uint8       `name:"grid-weights" placeholder:"3,1,0" help:"How popular the first grids are. Each further one counts as 1."`
	Begin     time.Time     `placeholder:"TIME" help:"Only measure capacity: ask the mix without pause, and count for --duration from this time, in RFC 3339. Any --churn runs beside it."`
	Questions uint64        `help:"Seed of the questions (default: from the clock)."`
}

func (b *benchGrowthCmd) Validate() error {
	if b.Count < 1 || b.Askers < 1 || b.Duration < time.Second || !(b.Churn == 0 || b.Churn >= 0.01 && b.Churn <= 1000) {
		return errors.New("--count and --askers must be at least 1, --duration at least 1s, and --churn 0 or from 0.01 to 1000")
	}
	return nil
}

func (b *benchGrowthCmd) Run(ctx context.Context, console *Console) error {
	return b.with(ctx, console, time.Hour, func(a benchArchive) error {
		if err := a.canJudge(b.Mix); err != nil {
			return err
		}
		grids := a.federation.Grids
		if len(b.Weights) > grids || len(b.Weights) == grids && slices.Max(b.Weights) == 0 {
			return fmt.Errorf("--grid-weights must name at most the federation's %s, and leave one above 0",
				plural(grids, "grid"))
		}
		record, err := bench.Growth{
			Archive: a.config, Federation: a.federation, Questions: b.Count, Askers: b.Askers,
			Mix: b.Mix, Seed: questionSeed(b.Questions), Duration: b.Duration, Churn: b.Churn, Steps: b.Steps,
			GridWeights: b.Weights, Begin: b.Begin,
		}.Run(ctx, console.Out)
		if err != nil {
			return err
		}
		return wrongAnswers(record)
	})
}
