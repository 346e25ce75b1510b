package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

type machinesVouchCmd struct {
	From string `required:"" placeholder:"TIME" help:"Every machine that ran since this time is declared. 0 is all time."`
	Yes  bool   `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *machinesVouchCmd) Run(ctx context.Context, console *Console) error {
	from, err := parseTime(c.From, time.Now())
	if err != nil {
		return usageError(fmt.Errorf("--from: %w", err))
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	cluster, err := archive.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	d := client.Declaration{Backdate: true, Machines: []client.Machine{}}
	for _, span := range cluster.Forgotten {
		if span.From = max(span.From, from); span.From < span.To {
			d.Restored = append(d.Restored, span)
			fmt.Fprintf(console.Out, "Questions about %s are refused.\n", describeSpan(span))
		}
	}
	switch {
	case len(d.Restored) == 0:
		_, err := fmt.Fprintln(console.Out, "Nothing to vouch for: no restore has left that time unknown.")
		return err
	case !c.Yes:
		return usageError(errors.New("nothing is changed yet. Answers will take the declared machines " +
			"for all that ran then. This cannot be undone: add --yes to go ahead"))
	}
	if _, err := archive.Declare(ctx, d); err != nil {
		return err
	}
	_, err = fmt.Fprintln(console.Out, "They will now be answered.")
	return err
}

func describeSpan(s wire.Span) string {
	if s.From == 0 {
		return "the time before " + clock(s.To)
	}
	return clock(s.From) + " to " + clock(s.To)
}
