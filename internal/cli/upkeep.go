package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

type retentionCmd struct {
	Show retentionShowCmd `cmd:"" default:"withargs" help:"Show how long readings are kept (the default)."`
	Set  retentionSetCmd  `cmd:"" help:"Change how long readings are kept."`
}

type retentionShowCmd struct{ Connection }

func (c *retentionShowCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	return showRetention(ctx, archive, console.Out)
}

func showRetention(ctx context.Context, archive *client.Client, out io.Writer) error {
	cluster, err := archive.CurrentCluster(ctx)
	if err == nil {
		writeRetention(out, cluster)
	}
	return err
}

// writeRetention says what is kept, and adds the cluster's warnings.
func writeRetention(out io.Writer, cluster *client.Cluster) {
	if cluster.Retention != "" {
		fmt.Fprintf(out, "The retention is %s.\n", printable(cluster.Retention))
	}
	if cluster.Horizon != 0 {
		fmt.Fprintf(out, "Readings are kept from %s.\n", clock(cluster.Horizon))
	}
	for _, name := range slices.Sorted(maps.Keys(cluster.Retentions)) {
		fmt.Fprintf(out, "The retention of %s is %s.\n", printable(name), printable(cluster.Retentions[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(cluster.Horizons)) {
		fmt.Fprintf(out, "Readings of %s are kept from %s.\n", printable(name), clock(cluster.Horizons[name]))
	}
	for _, warning := range cluster.Warnings {
		fmt.Fprintf(out, "WARNING: %s.\n", printable(warning))
	}
}

type retentionSetCmd struct {
	Retention string  `arg:"" help:"A duration such as 90d, or forever."`
	Metric    *string `placeholder:"NAME" help:"Set it only for the streams of this name. With forever, they follow the cluster again."`
	Target    *string `placeholder:"NAME" help:"Set it only for the targets of this name, with all their series."`
	Yes       bool    `help:"Confirm a shorter retention. Without this, what it would delete is only shown."`
	Connection
}

func (c *retentionSetCmd) change() *wire.RetentionChange {
	return &wire.RetentionChange{Retention: c.Retention, Metric: c.Metric, Target: c.Target, Confirm: c.Yes}
}

func (c *retentionSetCmd) Validate() error {
	_, err := c.change().Stream()
	return errors.Join(new(retention).UnmarshalText([]byte(c.Retention)), err)
}

func (c *retentionSetCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	err = archive.SetRetention(ctx, *c.change())
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == wire.CodeUnconfirmed {
		return usageError(fmt.Errorf("nothing is changed yet: %s. Add --yes to go ahead", refusal.Message))
	} else if err != nil {
		return err
	}
	return showRetention(ctx, archive, console.Err)
}

type clockCmd struct {
	Confirm clockConfirmCmd `cmd:"" help:"Tell the cluster that its clocks are right, after they jumped or it was off for long."`
}

type clockConfirmCmd struct {
	Yes bool `help:"Confirm the time. Without this, it is only shown."`
	Connection
}

func (c *clockConfirmCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	if now := time.Now().UnixMilli(); !c.Yes {
		return usageError(fmt.Errorf("nothing is changed yet. This machine's clock says %s. If that is right, add --yes: "+
			"whatever is older than the retention by that time is then deleted for good", clock(now)))
	} else if err := archive.ConfirmClock(ctx, wire.ClockConfirmation{Now: now}); err != nil {
		return err
	}
	return showRetention(ctx, archive, console.Err)
}
