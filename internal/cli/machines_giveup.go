package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

type machinesGiveUpCmd struct {
	Names  []string `arg:"" optional:"" name:"machine" help:"Machines, by name."`
	Match  string   `placeholder:"MATCHERS" help:"Machines, by label matchers."`
	Metric string   `help:"Give up this metric's holes alone."`
	Before string   `required:"" placeholder:"TIME" help:"No more readings will come from before this time."`
	Yes    bool     `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *machinesGiveUpCmd) Run(ctx context.Context, console *Console) error {
	now := time.Now()
	before, err := parseTime(c.Before, now)
	switch {
	case err != nil:
		return usageError(fmt.Errorf("--before: %w", err))
	case before > now.UnixMilli():
		return usageError(fmt.Errorf("--before %s is in the future: to end a machine, retire it", c.Before))
	case len(c.Names) == 0 && c.Match == "":
		return usageError(errors.New("name the machines, or give --match"))
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	targets := targetFlags{Names: c.Names, Match: c.Match, Yes: c.Yes}
	machines, _, err := targets.choose(ctx, archive)
	if err != nil {
		return err
	}
	var d client.Declaration
	sources := 0
	for _, m := range machines {
		streams := map[string]client.Stream{}
		for metric := range m.Streams {
			if c.Metric == "" || c.Metric == metric {
				streams[metric] = client.Stream{GivenUp: &before}
			}
		}
		if sources += len(streams); len(streams) > 0 {
			d.Machines = append(d.Machines, client.Machine{Name: m.Name, Term: m.Term, Streams: streams})
		}
	}
	if sources == 0 {
		return fmt.Errorf("no selected machine has the metric %s: see lacuna machines", c.Metric)
	}
	what := fmt.Sprintf("the holes of %s before %s", plural(sources, "source"), clock(before))
	if err := targets.confirmed("Availability reports will count " + what + " as given up."); err != nil {
		return err
	}
	if _, err := archive.Declare(ctx, d); err != nil {
		return err
	}
	_, err = fmt.Fprintf(console.Out, "Gave up %s.\n", what)
	return err
}
