package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
)

type machinesQuotaCmd struct {
	Names   []string `arg:"" optional:"" name:"machine" help:"The machines, by name."`
	Match   string   `placeholder:"MATCHERS" help:"Or those that match, such as '{site=\"ayr\"}'."`
	Target  string   `required:"" placeholder:"NAME" help:"Their target, such as node."`
	Samples int      `required:"" placeholder:"N" help:"The most samples in a scrape. It may have ten times as many series in a day."`
	Connection
}

func (c *machinesQuotaCmd) Run(ctx context.Context, console *Console) error {
	if (len(c.Names) == 0) == (c.Match == "") || c.Samples < client.DefaultQuota {
		return usageError(fmt.Errorf("give either names or --match, and --samples of at least %d", client.DefaultQuota))
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	terms, _, err := (&targetFlags{Names: c.Names, Match: c.Match}).choose(ctx, archive)
	if err != nil {
		return err
	}
	name := client.TargetPrefix + strings.TrimPrefix(c.Target, client.TargetPrefix)
	var entries []client.Machine
	for _, m := range terms { // all terms, since scrapes may wait in any
		if _, has := m.Streams[name]; has {
			streams := map[string]client.Stream{name: {Target: &client.Target{Quota: c.Samples}}}
			entries = append(entries, client.Machine{Name: m.Name, Term: m.Term, Streams: streams})
		}
	}
	if len(entries) == 0 {
		return fmt.Errorf("no selected machine has %s: see lacuna machines", name)
	}
	for some := range slices.Chunk(entries, namesAtOnce) {
		if _, err := archive.Declare(ctx, client.Declaration{Backdate: true, Machines: some}); err != nil {
			return err
		}
	}
	_, err = fmt.Fprintf(console.Out, "%s may now have at least %d samples in a scrape. Scrapes that wait for that follow within two minutes.\n",
		plural(len(entries), "source"), c.Samples)
	return err
}
