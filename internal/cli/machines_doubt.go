package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/lacuna-archive/lacuna/client"
)

type machinesDoubtPausesCmd struct {
	Names  []string `arg:"" optional:"" name:"machine" help:"Machines, by name."`
	Match  string   `placeholder:"MATCHERS" help:"Machines, by label matchers."`
	Metric string   `help:"Doubt this metric's pauses alone."`
	Term   int      `help:"Doubt them in this term alone."`
	Yes    bool     `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *machinesDoubtPausesCmd) Run(ctx context.Context, console *Console) error {
	if len(c.Names) == 0 && c.Match == "" {
		return usageError(errors.New("name the machines, or give --match"))
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	targets := targetFlags{Names: c.Names, Match: c.Match, Yes: c.Yes}
	terms, _, err := targets.choose(ctx, archive)
	if err != nil {
		return err
	}
	d, sources := client.Declaration{Backdate: true}, 0
	for _, m := range terms {
		streams := map[string]client.Stream{}
		for metric, s := range m.Streams {
			if s.RequireHold != nil && (c.Metric == "" || c.Metric == metric) && (c.Term == 0 || c.Term == m.Term) {
				streams[metric] = client.Stream{RequireHold: new(false)}
			}
		}
		if sources += len(streams); len(streams) > 0 {
			d.Machines = append(d.Machines, client.Machine{Name: m.Name, Term: m.Term, Streams: streams})
		}
	}
	if sources == 0 {
		_, err := fmt.Fprintln(console.Out, "Nothing to do: no selected source requires writes to state their hold.")
		return err
	}
	what := plural(sources, "source")
	if err := targets.confirmed("The pauses of " + what + " would become unknown where the former hold bridges them, also in the past."); err != nil {
		return err
	}
	if _, err := archive.Declare(ctx, d); err != nil {
		return err
	}
	_, err = fmt.Fprintf(console.Out, "Doubted the pauses of %s. Writes that state no hold are now saved.\n", what)
	return err
}
