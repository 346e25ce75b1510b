package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
)

type machinesSummedCmd struct {
	Metric string   `required:"" help:"The metric."`
	Labels []string `required:"" placeholder:"NAME" help:"The labels in which its parts have differed, besides those that its streams list already, or none."`
	Match  string   `placeholder:"MATCHERS" help:"Only these machines."`
	Yes    bool     `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *machinesSummedCmd) Run(ctx context.Context, console *Console) error {
	summed := client.Summed{Labels: []string{}, Complete: true}
	if !slices.Equal(c.Labels, []string{"none"}) {
		summed.Labels, summed.Mixed = c.Labels, c.Labels
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	listing, err := listMachines(ctx, archive, c.Match)
	if err != nil {
		return err
	}
	var entries []client.Machine
	for _, m := range listing.Machines {
		if _, has := m.Streams[c.Metric]; has {
			entries = append(entries, client.Machine{Name: m.Name, Term: m.Term, Streams: map[string]client.Stream{c.Metric: {Summed: &summed}}})
		}
	}
	if len(entries) == 0 {
		return fmt.Errorf("no selected machine has the metric %s: see lacuna machines", c.Metric)
	}
	what := fmt.Sprintf("%s of %s, with these further labels summed away: %s", plural(len(entries), "source"), c.Metric, strings.Join(c.Labels, ", "))
	if err := (&targetFlags{Yes: c.Yes}).confirmed("This would complete the lists of " + what + "."); err != nil {
		return err
	}
	for some := range slices.Chunk(entries, namesAtOnce) {
		if _, err := archive.Declare(ctx, client.Declaration{Machines: some}); err != nil {
			return err
		}
	}
	_, err = fmt.Fprintf(console.Out, "Completed the lists of %s.\n", what)
	return err
}
