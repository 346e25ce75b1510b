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
	From string `placeholder:"TIME" help:"Vouch for all time since this one, also for days that no backup reached. 0 is all time."`
	Yes  bool   `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *machinesVouchCmd) Run(ctx context.Context, console *Console) error {
	var from int64
	if c.From != "" {
		var err error
		if from, err = parseTime(c.From, time.Now()); err != nil {
			return usageError(fmt.Errorf("--from: %w", err))
		}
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
		if c.From == "" && span.To == wire.MaxTime {
			return errors.New("a restore has yet to declare some of its machines: run it again. " +
				"If its backup is lost, give --from")
		}
		if span.From = max(span.From, from); c.From != "" && span.From < span.To {
			d.Restored = append(d.Restored, span)
			fmt.Fprintf(console.Out, "No backup knew the machines of %s.\n", describeSpan(span))
		}
	}
	for _, span := range cluster.Unconfirmed {
		if span.From = max(span.From, from); span.From < span.To {
			d.Confirmed = append(d.Confirmed, span)
			fmt.Fprintf(console.Out, "No backup has what was declared last about %s.\n", describeSpan(span))
		}
	}
	switch {
	case len(d.Restored)+len(d.Confirmed) == 0 && c.From == "" && len(cluster.Forgotten) > 0:
		_, err := fmt.Fprintln(console.Out, "Only days that no backup reached are unknown. To vouch for those, give --from.")
		return err
	case len(d.Restored)+len(d.Confirmed) == 0:
		_, err := fmt.Fprintln(console.Out, "Nothing to vouch for: no restore has left that time unknown.")
		return err
	case !c.Yes:
		return usageError(errors.New("nothing is changed yet. Answers will take the declared machines " +
			"for all that ran then, and all that is not retracted for true. This cannot be undone: add --yes to go ahead"))
	}
	if _, err := archive.Declare(ctx, d); err != nil {
		return err
	}
	if cluster, err = archive.CurrentCluster(ctx); err != nil {
		return err
	}
	fmt.Fprintln(console.Out, "Vouched for.")
	writeDoubts(console.Out, cluster)
	return nil
}

func describeSpan(s wire.Span) string {
	switch {
	case s.From == 0 && s.To == wire.MaxTime:
		return "any time"
	case s.From == 0:
		return "the time before " + clock(s.To)
	case s.To == wire.MaxTime:
		return "the time since " + clock(s.From)
	}
	return clock(s.From) + " to " + clock(s.To)
}
