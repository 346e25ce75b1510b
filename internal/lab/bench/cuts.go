package bench

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// scatteredMachines is how many machines a list names.
const scatteredMachines = 200

// measureCuts finds what a reading costs a level question whose selection has whole sites, whole racks, a few machines of
// every rack, or scattered machines.
func (f *Full) measureCuts(ctx context.Context, out io.Writer, a *archive) error {
	fmt.Fprintln(f.Log.Notes, "asking about selections that cut across sites")
	record, err := a.withCosting(ctx, LevelMix, f.Seed, func(k *costing) error {
		like := func(label string) func() string {
			return func() string {
				return fmt.Sprintf("{%s=%q}", label, oneOf(k.questions, a.federation.AllMachines...).Label(label))
			}
		}
		for _, kind := range []struct {
			key, about string
			match      func() string
		}{
			{"whole_sites", "whole sites", like("region")},
			{"racks", "some racks of each site", like("gpu")},
			{"within_racks", "some machines of each rack", like("os")},
			{"scattered", fmt.Sprintf("a list of %d machines", scatteredMachines), k.questions.scattered},
		} {
			var nanoseconds float64
			for range 2 { // the first set fills the caches
				var err error
				if nanoseconds, err = k.costOfReading(ctx, 1+f.Count/10, kind.match); err != nil {
					return err
				}
			}
			f.add(LevelMix, figure{key: kind.key + "_ns", about: "processor ns for a reading of " + kind.about, value: nanoseconds})
		}
		return nil
	})
	if err != nil {
		return err
	}
	return f.card.report(out, "selections that cut across sites", record)
}

// costOfReading asks n level questions about a day to a week, and returns the processor time for each slot of each source.
func (k *costing) costOfReading(ctx context.Context, n int, match func() string) (nanoseconds float64, err error) {
	g, questions, slots := k.questions, make([]drawn, n), int64(0)
	for i := range questions {
		q := client.Query{Metric: string(oneOf(g, g.f.Streams...).Metric), Match: match(), Then: "avg"}
		history := k.settled - g.f.Start
		g.place(&q, k.settled-g.rng.Int64N(sim.Hour), history-sim.Hour, g.between(sim.Day, sim.Week), g.between(50, 300), true)
		groups, err := g.f.Select(q)
		if err != nil {
			return 0, err
		}
		questions[i], slots = drawn{Labels, q}, slots+int64(len(groups[0].Sources))*(q.To-q.From)/sim.Period
	}
	return k.ask(ctx, questions).cpu * 1e6 * float64(n) / float64(slots), nil
}

// scattered returns a selector that lists machines of many sites.
func (g *questioner) scattered() string {
	names := make([]string, scatteredMachines)
	for i := range names {
		names[i] = regexp.QuoteMeta(oneOf(g, g.f.AllMachines...).Name)
	}
	return fmt.Sprintf("{machine=~%q}", strings.Join(names, "|"))
}
